package operator

import (
	"fmt"
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Every member receives the groups and the list of members with priority.
const (
	MaxPriorityCount = 1000
	maxGroupNameSize = 64
)

// The catalog has room to revoke any subset of maxRevocableCount members. A random half,
// which compresses worst, takes just over one bit for each member that there is.
const (
	maxRevocableCount        = 250_000
	revocationBytesPerMember = 1.02 / 8
	// maxUnreservedCount is how many members a command can add to a group from that room, as it can invite some.
	maxUnreservedCount = 100
)

// SetPriority adds the members that match selection to those that assist serves first, or removes
// them, and returns the new list. If it fails, nothing changes.
func (d *Directory) SetPriority(selection Selection, hasPriority bool) (members []identity.MemberID, err error) {
	_, err = d.updateSelected(selection, func(known *memberIndex, selected []identity.MemberID) error {
		next := known.catalog
		next.PriorityMembers = changeMembership(next, next.PriorityMembers, selected, hasPriority)
		if members = next.PriorityMembers; len(members) > MaxPriorityCount {
			return fmt.Errorf("%d members would have priority, more than the limit of %d", len(members), MaxPriorityCount)
		}
		return nil
	})
	return members, err
}

// SetGroup adds the members that match selection to a group, which it creates if needed, or
// removes them. It returns those members. If it fails, nothing changes.
func (d *Directory) SetGroup(name string, selection Selection, isIncluded bool) ([]identity.MemberID, error) {
	if name = NormalizeLabel(name); name == "" || name == Everybody || len(name) > maxGroupNameSize {
		return nil, fmt.Errorf("the group's name is %.80q, expected 1 to %d bytes other than %q", name, maxGroupNameSize, Everybody)
	}
	return d.updateSelected(selection, func(known *memberIndex, selected []identity.MemberID) error {
		next := known.catalog
		if err := checkGroupExists(next, name); err != nil && !isIncluded {
			return err
		}
		formerCount := len(next.Groups[name])
		if setGroup(next, name, changeMembership(next, next.Groups[name], selected, isIncluded)); len(next.Groups[name]) <= formerCount+maxUnreservedCount {
			return nil
		}
		return d.checkRevocationRoom(*next)
	})
}

// checkRevocationRoom refuses a catalog in which some subset of the members could no longer be revoked.
func (d *Directory) checkRevocationRoom(next catalog.Catalog) error {
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	next.Revoked, next.SealedLabels, next.DeadlineAudiences = nil, nil, nil
	omitEmbargoDigests(&next)
	reservedSize := int(float64(min(next.MemberCount, maxRevocableCount)) * revocationBytesPerMember)
	signed, err := catalog.Sign(authority, d.applyConfig(next))
	if err == nil && len(signed.Signed())+reservedSize > catalog.MaxSize {
		err = fmt.Errorf("the catalog would have %d of %d bytes, and %d are reserved for revocations", len(signed.Signed()), catalog.MaxSize, reservedSize)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed; use fewer or smaller groups: %w", err)
	}
	return nil
}

func checkGroupExists(current *catalog.Catalog, name string) error {
	if _, exists := current.Groups[name]; !exists {
		return fmt.Errorf(`there is no group %q, only %q; "pollen group" creates one`, name, slices.Sorted(maps.Keys(current.Groups)))
	}
	return nil
}

func setGroup(next *catalog.Catalog, name string, members catalog.MemberSet) {
	next.Groups = maps.Collect(maps.All(next.Groups)) // Unlike Clone, this never gives nil.
	next.Groups[name] = members
}

func removeRevokedFromGroups(next *catalog.Catalog) {
	for name, members := range next.Groups {
		setGroup(next, name, changeMembership(next, members, nil, false))
	}
}

// changeMembership returns a copy of set with or without members. It drops revoked members.
func changeMembership(current *catalog.Catalog, set, members []identity.MemberID, isIncluded bool) []identity.MemberID {
	isListed := make(map[identity.MemberID]bool)
	for _, member := range set {
		isListed[member] = true
	}
	for _, member := range members {
		isListed[member] = isIncluded
	}
	maps.DeleteFunc(isListed, func(member identity.MemberID, isKept bool) bool { return !isKept || current.IsRevoked(member) })
	return slices.Sorted(maps.Keys(isListed))
}

// inheritMemberships gives each new member the priority and the groups of its predecessors.
func inheritMemberships(next *catalog.Catalog, predecessors map[identity.MemberID][]identity.MemberID) {
	addSuccessors := func(set catalog.MemberSet) []identity.MemberID {
		var successors []identity.MemberID
		for successor, members := range predecessors {
			if slices.ContainsFunc(members, set.Contains) {
				successors = append(successors, successor)
			}
		}
		return changeMembership(next, set, successors, true)
	}
	next.PriorityMembers = addSuccessors(next.PriorityMembers)
	for name, members := range next.Groups {
		setGroup(next, name, addSuccessors(members))
	}
}
