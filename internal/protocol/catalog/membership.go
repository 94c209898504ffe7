package catalog

import (
	"maps"
	"slices"

	"pollen/internal/protocol/identity"
)

// PrioritySet stands for Catalog.PriorityMembers where a group's name is expected. No such name has a leading space.
const PrioritySet = " priority"

// Membership is a change of the issued numbers, the revocations and the sets of a catalog. Applying it twice equals applying it once.
type Membership struct {
	// Ranges replaces the result of ListMemberRanges, unless it is empty.
	Ranges []MemberRange `cbor:"1,keyasint,omitempty"`
	// GrownRanges raises the count of each range with the same first number, and appends the others.
	GrownRanges []MemberRange `cbor:"4,keyasint,omitempty"`
	Revoked     MemberSet     `cbor:"2,keyasint,omitzero"`
	// Sets is indexed by a group's name or PrioritySet.
	Sets map[string]SetChange `cbor:"3,keyasint,omitempty"`
}

// SetChange is a change of one set of members. It creates a group that does not exist.
type SetChange struct {
	Added   MemberSet `cbor:"1,keyasint,omitzero"`
	Removed MemberSet `cbor:"2,keyasint,omitzero"`
}

// ListSets returns the groups and PrioritySet.
func (c *Catalog) ListSets() map[string]MemberSet {
	sets := map[string]MemberSet{PrioritySet: c.PriorityMembers}
	maps.Copy(sets, c.Groups)
	return sets
}

// ChangeSet applies change to the group called name, or to PrioritySet. c must be a shallow copy that has yet to be signed.
func (c *Catalog) ChangeSet(name string, change SetChange) {
	members := SubtractMembers(UniteMembers(c.ListSets()[name], change.Added), UniteMembers(change.Removed, nil))
	if name == PrioritySet {
		c.PriorityMembers = members
		return
	}
	c.Groups = maps.Collect(maps.All(c.Groups)) // Unlike Clone, this never gives nil.
	c.Groups[name] = members
}

// UniteMembers returns the ascending union, or nil if it is empty. It takes linear time for ascending arguments.
func UniteMembers(left, right []identity.MemberID) (members MemberSet) {
	members = slices.Grow(members, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if right[0] < left[0] {
			left, right = right, left
		}
		members, left = append(members, left[0]), left[1:]
	}
	members = append(append(members, left...), right...)
	slices.Sort(members)
	return slices.Compact(members)
}

// SubtractMembers returns nil for an empty result, as a decoded catalog has. It searches only where the two differ.
func SubtractMembers(members, removed MemberSet) (kept MemberSet) {
	index := 0
	for _, member := range members {
		if index > 0 && removed[index-1] >= member || index < len(removed) && removed[index] < member {
			index, _ = slices.BinarySearch(removed, member)
		}
		if index < len(removed) && removed[index] == member {
			index++
		} else {
			kept = append(kept, member)
		}
	}
	return kept
}

// DiffMembership returns the Membership that turns that of former into that of next.
func DiffMembership(former, next *Catalog) (change Membership) {
	formerRanges, ranges := former.ListMemberRanges(), next.ListMemberRanges()
	hasOnlyGrown := func(earlier, later MemberRange) bool {
		return earlier.First == later.First && earlier.Count <= later.Count
	}
	if len(ranges) < len(formerRanges) || former.UnlistedCount > 0 || !slices.EqualFunc(formerRanges, ranges[:len(formerRanges)], hasOnlyGrown) {
		change.Ranges = ranges
	} else {
		for index, numbers := range ranges {
			if index >= len(formerRanges) || numbers != formerRanges[index] {
				change.GrownRanges = append(change.GrownRanges, numbers)
			}
		}
	}
	if !slices.Equal(next.Revoked, former.Revoked) {
		change.Revoked = SubtractMembers(next.Revoked, former.Revoked)
	}
	formerSets := former.ListSets()
	for name, members := range next.ListSets() {
		if formerMembers, existed := formerSets[name]; !existed || !slices.Equal(formerMembers, members) {
			if change.Sets == nil {
				change.Sets = map[string]SetChange{}
			}
			change.Sets[name] = SetChange{SubtractMembers(members, formerMembers), SubtractMembers(formerMembers, members)}
		}
	}
	return change
}

// IsEmpty reports whether m changes nothing.
func (m Membership) IsEmpty() bool {
	return len(m.Ranges)+len(m.GrownRanges)+len(m.Revoked)+len(m.Sets) == 0
}

// ApplyTo returns current with m. Its Published stays that of current.
func (m Membership) ApplyTo(current *Catalog) *Catalog {
	if m.IsEmpty() {
		return current
	}
	next := *current
	next.published = current.Published()
	if len(m.Ranges) > 0 {
		next.SetMemberRanges(m.Ranges)
	}
	if len(m.GrownRanges) > 0 {
		next.SetMemberRanges(GrowRanges(next.ListMemberRanges(), m.GrownRanges))
	}
	if len(m.Revoked) > 0 {
		next.Revoked = UniteMembers(next.Revoked, m.Revoked)
	}
	for name, change := range m.Sets {
		next.ChangeSet(name, change)
	}
	return &next
}

// GrowRanges returns ranges, which it modifies, with Membership.GrownRanges grown.
func GrowRanges(ranges, grown []MemberRange) []MemberRange {
	indexes := make(map[identity.MemberID]int, len(ranges))
	for index, numbers := range ranges {
		indexes[numbers.First] = index
	}
	for _, numbers := range grown {
		if index, exists := indexes[numbers.First]; exists {
			ranges[index].Count = max(ranges[index].Count, numbers.Count)
		} else {
			indexes[numbers.First], ranges = len(ranges), append(ranges, numbers)
		}
	}
	return ranges
}
