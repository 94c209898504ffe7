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
// sequence number, no lower version of any pack, and all of other's members, takedowns, embargoes and
// revocations. Two catalogs of which neither supersedes the other conflict, which
// means that a stale copy of the operator directory signed one of them.
func (c *Catalog) Supersedes(other *Catalog) bool {
	if other == nil {
		return true
	}
	if _, lacksTakedown := mergeTakedowns(c.Takedowns, other.Takedowns); lacksTakedown || len(c.listMissingEmbargoes(other)) > 0 {
		return false
	}
	lacksRange := func(numbers MemberRange) bool {
		return numbers.Count > 0 && !c.HasMember(numbers.First+identity.MemberID(numbers.Count-1))
	}
	lacksVersion := func(pack Pack) bool { return !c.hasVersion(pack) }
	lacksRevocation := func(member identity.MemberID) bool { return !c.IsRevoked(member) }
	lacksKey := func(key identity.DeviceKey) bool { return !c.IsKeyRevoked(key) }
	return c.Sequence > other.Sequence && !slices.ContainsFunc(other.RevokedKeys, lacksKey) && !slices.ContainsFunc(other.ListPacks(), lacksVersion) &&
		!slices.ContainsFunc(other.ListMemberRanges(), lacksRange) && !slices.ContainsFunc(other.Revoked, lacksRevocation)
}

// compareCatalogs extends Supersedes to a total order, so that nodes that know
// the same conflicting catalogs choose the same one.
func compareCatalogs(left, right *Catalog) int {
	return cmp.Or(cmp.Compare(left.NewestVersion(), right.NewestVersion()), cmp.Compare(left.Sequence, right.Sequence), bytes.Compare(left.signed, right.signed))
}

// Merge returns a catalog that supersedes all of catalogs once it is signed with
// a higher Sequence. The settings and the groups are those of the first.
func Merge(catalogs []*Catalog) Catalog {
	merged := *catalogs[0]
	merged.Revoked, merged.MemberCount = nil, 0
	ranges := []MemberRange{{First: 1}}
	for _, other := range catalogs {
		merged.Takedowns, _ = mergeTakedowns(merged.Takedowns, other.Takedowns)
		merged.Embargoes = slices.Concat(merged.Embargoes, merged.listMissingEmbargoes(other))
		merged.Sequence = max(merged.Sequence, other.Sequence)
		merged.MinPackVersion = max(merged.MinPackVersion, other.MinPackVersion)
		for _, pack := range other.ListPacks() {
			if !merged.hasVersion(pack) {
				merged.SetPack(pack)
			}
		}
		merged.Revoked = append(merged.Revoked, other.Revoked...)
		merged.RevokedKeys = slices.Concat(merged.RevokedKeys, slices.DeleteFunc(slices.Clone(other.RevokedKeys), merged.IsKeyRevoked))
		for _, numbers := range other.ListMemberRanges() {
			index := slices.IndexFunc(ranges, func(known MemberRange) bool { return known.First == numbers.First })
			if index >= 0 {
				ranges[index].Count = max(ranges[index].Count, numbers.Count)
			} else if numbers.Count > 0 {
				ranges = append(ranges, numbers)
			}
		}
	}
	slices.Sort(merged.Revoked)
	merged.Revoked, merged.LaterRanges = slices.Compact(merged.Revoked), ranges[1:]
	for _, numbers := range ranges {
		merged.MemberCount += numbers.Count
	}
	return merged
}
