package operator

import (
	"fmt"
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// MaxPriorityCount limits the members with priority, since every member receives the list.
const MaxPriorityCount = 1000

// SetPriority adds the members that match selection to those that assist serves first, or removes
// them, and returns the new list. If it fails, nothing changes.
func (d *Directory) SetPriority(selection Selection, hasPriority bool) (members []identity.MemberID, err error) {
	err = d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		err := selection.visitDevices(newMemberIndex(next, roster), func(matches []identity.MemberID) error {
			members = append(members, matches...)
			return nil
		})
		if err != nil {
			return err
		}
		changePriority(next, members, hasPriority)
		members = next.PriorityMembers
		if len(members) > MaxPriorityCount {
			return fmt.Errorf("%d members would have priority, more than the limit of %d", len(members), MaxPriorityCount)
		}
		return nil
	})
	return members, err
}

// changePriority also drops revoked members from the list.
func changePriority(next *catalog.Catalog, members []identity.MemberID, hasPriority bool) {
	isListed := make(map[identity.MemberID]bool)
	for _, member := range next.PriorityMembers {
		isListed[member] = true
	}
	for _, member := range members {
		isListed[member] = hasPriority
	}
	maps.DeleteFunc(isListed, func(member identity.MemberID, isKept bool) bool { return !isKept || next.IsRevoked(member) })
	next.PriorityMembers = slices.Sorted(maps.Keys(isListed))
}

// transferPriority gives successor the priority that one of its predecessors has.
func transferPriority(next *catalog.Catalog, predecessors []identity.MemberID, successor identity.MemberID) {
	if slices.ContainsFunc(predecessors, next.HasPriority) {
		changePriority(next, predecessors, false)
		changePriority(next, []identity.MemberID{successor}, true)
	}
}
