package state

import (
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// ListSets returns the groups of current and its PrioritySet.
func ListSets(current *catalog.Catalog) map[string]catalog.MemberSet {
	sets := map[string]catalog.MemberSet{PrioritySet: current.PriorityMembers}
	maps.Copy(sets, current.Groups)
	return sets
}

// ChangeSet applies change to the group called name, or to PrioritySet. next must be a shallow copy that has yet to be signed.
func ChangeSet(next *catalog.Catalog, name string, change SetChange) {
	members := subtractMembers(UniteMembers(ListSets(next)[name], change.Added), UniteMembers(change.Removed, nil))
	if name == PrioritySet {
		next.PriorityMembers = members
		return
	}
	next.Groups = maps.Collect(maps.All(next.Groups)) // Unlike Clone, this never gives nil.
	next.Groups[name] = members
}

// UniteMembers returns the ascending union, or nil if it is empty.
func UniteMembers(left, right []identity.MemberID) catalog.MemberSet {
	members := slices.Concat(left, right)
	slices.Sort(members)
	return slices.Compact(members)
}

// subtractMembers returns nil for an empty result, as a decoded catalog has.
func subtractMembers(members, removed catalog.MemberSet) (kept catalog.MemberSet) {
	for _, member := range members {
		if !removed.Contains(member) {
			kept = append(kept, member)
		}
	}
	return kept
}

// diffMembership returns the Membership that turns that of former into that of next.
func diffMembership(former, next *catalog.Catalog) (change Membership) {
	if !slices.Equal(former.ListMemberRanges(), next.ListMemberRanges()) {
		change.Ranges = next.ListMemberRanges()
	}
	change.Revoked = subtractMembers(next.Revoked, former.Revoked)
	formerSets := ListSets(former)
	for name, members := range ListSets(next) {
		if formerMembers, existed := formerSets[name]; !existed || !slices.Equal(formerMembers, members) {
			change.Sets = putValue(change.Sets, name, SetChange{subtractMembers(members, formerMembers), subtractMembers(formerMembers, members)})
		}
	}
	return change
}

// applyTo returns a copy of current with m. Its Signed stays that of current.
func (m Membership) applyTo(current *catalog.Catalog) *catalog.Catalog {
	next := *current
	if len(m.Ranges) > 0 {
		next.SetMemberRanges(m.Ranges)
	}
	if len(m.Revoked) > 0 {
		next.Revoked = UniteMembers(next.Revoked, m.Revoked)
	}
	for name, change := range m.Sets {
		ChangeSet(&next, name, change)
	}
	return &next
}

// putValue sets key in values, which may be nil, and returns the map.
func putValue[Key comparable, Value any](values map[Key]Value, key Key, value Value) map[Key]Value {
	if values == nil {
		values = map[Key]Value{}
	}
	values[key] = value
	return values
}
