package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"pollen/internal/protocol/identity"
)

// IsSame reports whether c and other are the same signed catalog.
func (c *Catalog) IsSame(other *Catalog) bool { return bytes.Equal(c.signed, other.signed) }

// Supersedes reports whether a member replaces other, which may be nil, with c. c must have the higher (epoch, index), which
// Sequence encodes. It must also take back no member, revocation, takedown, embargo or version, as one branch of a fork can.
// The member then keeps other, which may be the only copy, and offers it to the servers until a recovery has included it.
func (c *Catalog) Supersedes(other *Catalog) bool {
	if other == nil {
		return true
	}
	other = other.removeAmendmentRevokedBy(c)
	if c.Sequence <= other.Sequence || c.Base().Sequence < other.Base().Sequence || slices.ContainsFunc(other.Takedowns, c.lacksTakedown) || len(c.listMissingEmbargoes(other)) > 0 {
		return false
	}
	lacksVersion := func(pack Pack) bool { return !c.hasVersion(pack) }
	lacksRevocation := func(member identity.MemberID) bool { return !c.IsRevoked(member) }
	lacksKey := func(key identity.DeviceKey) bool { return !c.IsKeyRevoked(key) }
	return !slices.ContainsFunc(other.RevokedKeys, lacksKey) && !slices.ContainsFunc(other.ListPacks(), lacksVersion) &&
		!c.lacksMembers(other) && !slices.ContainsFunc(other.Revoked, lacksRevocation)
}

// compareHighestFirst is a total order, so that all servers follow the same one of two branches that are equally long.
// The operator's catalog decides first, so that no amendment of an earlier one can undo a hold.
// Of one signed catalog, the form that the log has completed with the unlisted members comes first.
func compareHighestFirst(left, right *Catalog) int {
	return cmp.Or(cmp.Compare(right.Base().Sequence, left.Base().Sequence), cmp.Compare(right.Sequence, left.Sequence),
		bytes.Compare(right.signed, left.signed), cmp.Compare(left.UnlistedCount, right.UnlistedCount))
}
