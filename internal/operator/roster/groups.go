package roster

import (
	"fmt"
	"maps"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Everybody is the audience of a pack that is for all members. No group has that name.
const Everybody = "everybody"

// Every member receives the groups and the list of members with priority.
const (
	MaxPriorityCount = 1000
	maxGroupNameSize = 64
)

// reservedSize is the part of the catalog that groups cannot use. It holds the revocation of any subset of state.MaxMemberCount
// members, in the operator's catalog and again in the shop's amendment, and the most takedowns and embargoes.
const reservedSize = 3 << 19

// SetPriority adds the members that match selection to those that assist serves first, or removes them, and returns the new list.
func (e *Editor) SetPriority(selection Selection, hasPriority bool) ([]identity.MemberID, error) {
	_, err := e.changeSet(catalog.PrioritySet, selection, hasPriority)
	if count := len(e.catalog.PriorityMembers); err == nil && count > MaxPriorityCount {
		err = fmt.Errorf("%d members would have priority, more than the limit of %d", count, MaxPriorityCount)
	}
	return e.catalog.PriorityMembers, err
}

// SetGroup adds the members that match selection to a group, which it creates if needed, or removes them. It returns those members.
func (e *Editor) SetGroup(name string, selection Selection, isIncluded bool) ([]identity.MemberID, error) {
	if name = NormalizeLabel(name); name == "" || name == Everybody || len(name) > maxGroupNameSize {
		return nil, fmt.Errorf("the group's name is %.80q, expected 1 to %d bytes other than %q", name, maxGroupNameSize, Everybody)
	}
	if err := CheckGroupExists(e.catalog, name); err != nil && !isIncluded {
		return nil, err
	}
	formerCount := len(e.catalog.Groups[name])
	members, err := e.changeSet(name, selection, isIncluded)
	if err == nil && len(e.catalog.Groups[name]) > formerCount {
		err = e.checkRevocationRoom()
	}
	return members, err
}

func (e *Editor) changeSet(name string, selection Selection, isIncluded bool) (members []identity.MemberID, err error) {
	if isIncluded {
		members, err = e.selectMembers(selection, "")
		e.addToSet(name, members)
		e.endRevokedExclusions(name, members)
	} else {
		members, err = e.selectMembers(selection, name)
		e.removeMembers(name, members)
	}
	return members, err
}

// endRevokedExclusions ends the exclusions from the set called name of the revoked members that added stand for: those of
// their address, and those that they have replaced. A join would otherwise apply them to that person's new invitations.
func (e *Editor) endRevokedExclusions(name string, added []identity.MemberID) {
	base := e.transaction.Base
	for _, member := range added {
		for _, former := range slices.Concat(base.ListPredecessors(member, len(base.Links)), e.listAddressMembers(e.getAddress(member))) {
			if e.catalog.IsRevoked(former) {
				e.transaction.EndExclusions(name, former)
			}
		}
	}
}

// addToSet also drops the revoked members of the set.
func (e *Editor) addToSet(name string, members []identity.MemberID) {
	e.catalog.ChangeSet(name, catalog.SetChange{Added: members, Removed: e.catalog.Revoked})
}

// removeMembers removes members from a set, or revokes them if that is state.ValidSet.
func (e *Editor) removeMembers(set string, members []identity.MemberID) {
	if set == state.ValidSet {
		e.catalog.Revoked = catalog.UniteMembers(e.catalog.Revoked, members)
	} else {
		e.catalog.ChangeSet(set, catalog.SetChange{Removed: slices.Concat(members, e.catalog.Revoked)})
	}
}

// checkRevocationRoom refuses a catalog in which some subset of the members could no longer be revoked.
func (e *Editor) checkRevocationRoom() error {
	signed, err := catalog.Sign(e.authority, *e.catalog)
	if err == nil {
		err = CheckRevocationRoom(signed)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed; use fewer or smaller groups: %w", err)
	}
	return nil
}

// CheckRevocationRoom returns an error that wraps catalog.ErrTooLarge unless signed leaves room to revoke any subset of its members.
func CheckRevocationRoom(signed *catalog.Catalog) error {
	if size := len(signed.Signed()); size+reservedSize > catalog.MaxSize {
		return fmt.Errorf("the catalog would have %d bytes, and %d are reserved for revocations and takedowns, which is %w", size, reservedSize, catalog.ErrTooLarge)
	}
	return nil
}

// CheckGroupExists returns an error unless current has the group called name.
func CheckGroupExists(current *catalog.Catalog, name string) error {
	if _, exists := current.Groups[name]; !exists {
		return fmt.Errorf(`there is no group %q, only %q; "pollen group" creates one`, name, slices.Sorted(maps.Keys(current.Groups)))
	}
	return nil
}

// inheritMemberships gives each new member the priority and the groups of its predecessors.
func (e *Editor) inheritMemberships(predecessors map[identity.MemberID][]identity.MemberID) {
	for name, set := range e.catalog.ListSets() {
		var successors []identity.MemberID
		for successor, members := range predecessors {
			if slices.ContainsFunc(members, set.Contains) {
				successors = append(successors, successor)
			}
		}
		e.addToSet(name, successors)
	}
}
