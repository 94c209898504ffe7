package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"pollen/internal/protocol/identity"
)

// IsSame reports whether c and other are the same signed catalog.
func (c *Catalog) IsSame(other *Catalog) bool { return bytes.Equal(c.signed, other.signed) }

// Supersedes reports whether c replaces other, which may be nil: it has a higher
// sequence number, no lower version of any pack, all of other's members, takedowns, embargoes and
// revocations, and every change in its History. Two catalogs of which neither supersedes the other conflict, which
// means that a stale copy of the operator directory signed one of them.
func (c *Catalog) Supersedes(other *Catalog) bool {
	if other == nil {
		return true
	}
	if slices.ContainsFunc(other.Takedowns, c.lacksTakedown) || len(c.listMissingEmbargoes(other)) > 0 || c.Entry.Position.Epoch == 0 && c.lacksChange(other) {
		return false
	}
	lacksRange := func(numbers MemberRange) bool {
		if numbers.Count == 0 { // Releases without a History dropped empty ranges.
			return c.Entry.Position.Epoch == 0 && other.History.Start > 0 && !c.hasRange(numbers)
		}
		return !c.HasMember(numbers.First + identity.MemberID(numbers.Count-1))
	}
	lacksVersion := func(pack Pack) bool { return !c.hasVersion(pack) }
	lacksRevocation := func(member identity.MemberID) bool { return !c.IsRevoked(member) }
	lacksKey := func(key identity.DeviceKey) bool { return !c.IsKeyRevoked(key) }
	return c.Sequence > other.Sequence && !slices.ContainsFunc(other.RevokedKeys, lacksKey) && !slices.ContainsFunc(other.ListPacks(), lacksVersion) &&
		!slices.ContainsFunc(other.ListMemberRanges(), lacksRange) && !slices.ContainsFunc(other.Revoked, lacksRevocation)
}

// hasRange reports whether one of the ranges of c starts where numbers does.
func (c *Catalog) hasRange(numbers MemberRange) bool {
	return slices.ContainsFunc(c.ListMemberRanges(), func(own MemberRange) bool { return own.First == numbers.First })
}

// compareLastSignedFirst is a total order, so that nodes that know the same conflicting catalogs merge them alike.
func compareLastSignedFirst(left, right *Catalog) int {
	return cmp.Or(cmp.Compare(right.Sequence, left.Sequence), bytes.Compare(right.signed, left.signed))
}
