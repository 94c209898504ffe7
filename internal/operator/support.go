package operator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// FindMembers returns the unrevoked member of each entry of selection. It writes nothing.
func (d *Directory) FindMembers(selection Selection) ([]identity.MemberID, error) {
	if _, err := d.LoadAuthority(); err != nil { // A machine without the key has no roster either.
		return nil, err
	}
	roster, rosterErr := d.LoadRoster()
	successors, err := d.loadSuccessors()
	if err := errors.Join(rosterErr, err); err != nil {
		return nil, err
	}
	var members []identity.MemberID
	known := d.newSelectionIndex(d.Catalog(), roster)
	err = selection.visitDevices(known, func(matches []identity.MemberID) error {
		if member := known.findUnrevoked(matches); member != 0 {
			members = append(members, member)
			return nil
		}
		return cmp.Or(successors.checkNotReplaced(known, matches), newRevokedError(roster, matches[0]))
	})
	return members, err
}

// Revoke is RevokeMembers for one Reference.
func (d *Directory) Revoke(reference string) ([]identity.MemberID, error) {
	return d.RevokeMembers(Reference(reference))
}

// RevokeMembers excludes every member that matches selection from the swarm, or
// none if it fails. The result includes those that were already revoked.
func (d *Directory) RevokeMembers(selection Selection) ([]identity.MemberID, error) {
	return d.updateSelected(selection, func(known *memberIndex, members []identity.MemberID) error {
		addRevocations(known.catalog, members)
		if errors.Is(d.checkLimits(known.catalog), catalog.ErrTooLarge) {
			removeRevokedFromGroups(known.catalog)
		}
		return cmp.Or(d.checkLimits(known.catalog), d.recordRevokedAddresses(known, selection))
	})
}

// updateSelected is updateCatalog with every member that matches selection, which it returns.
func (d *Directory) updateSelected(selection Selection, change func(*memberIndex, []identity.MemberID) error) (members []identity.MemberID, err error) {
	err = d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		successors, err := d.loadSuccessors()
		if err != nil {
			return err
		}
		known := d.newSelectionIndex(next, roster)
		err = selection.visitDevices(known, func(matches []identity.MemberID) error {
			members = append(members, matches...)
			return successors.checkNotReplaced(known, matches)
		})
		if err != nil {
			return err
		}
		return change(known, members)
	})
	return members, err
}

// ReplaceMembers returns a new member for each entry of selection, under the same
// label. One catalog adds it and revokes the label's other members, so after an
// interruption the call can be repeated. The number of a member that was already
// replaced gives its successor. Any other revoked member is an error unless mayReadmit.
func (d *Directory) ReplaceMembers(selection Selection, mayReadmit bool) ([]identity.MemberID, error) {
	var successors, replaced []identity.MemberID
	var recorded successorMap
	err := d.updateMembers(func(next *catalog.Catalog, roster Roster) (err error) {
		if recorded, err = d.loadSuccessors(); err != nil {
			return err
		}
		known, predecessors := d.newSelectionIndex(next, roster), make(map[identity.MemberID][]identity.MemberID)
		err = selection.visitDevices(known, func(matches []identity.MemberID) error {
			label := roster[matches[0]]
			labelled := known.findByLabel(label)
			successor := recorded.findReplacement(known, matches[0])
			switch {
			case known.findUnrevoked(matches) != 0, successor == 0 && mayReadmit:
				replaced = append(append(replaced, matches...), labelled...)
				successor = known.addMember(label)
				predecessors[successor] = slices.DeleteFunc(slices.Clone(matches), next.IsRevoked)
				for _, member := range matches {
					recorded[member] = successor
				}
			case successor == 0:
				return newRevokedError(roster, matches[0])
			}
			successors = append(successors, successor)
			return nil
		})
		if err != nil {
			return err
		}
		addRevocations(next, replaced)
		inheritMemberships(next, predecessors)
		return cmp.Or(d.recordRevokedAddresses(known, selection), d.sealLabels(next, roster, predecessors), d.commitRoster(next, roster))
	})
	if err == nil { // Before the catalog, it could name a number that somebody else then gets.
		err = d.runLocked(func(*identity.Authority) error { return d.writeSuccessors(recorded) })
	}
	return successors, err
}

func addRevocations(next *catalog.Catalog, members []identity.MemberID) {
	revoked := slices.Concat(next.Revoked, members)
	slices.Sort(revoked)
	next.Revoked = slices.Compact(revoked)
}

func newRevokedError(roster Roster, member identity.MemberID) error {
	return fmt.Errorf(`%s is revoked; "pollen replace --readmit" issues a new invitation`, roster.DescribeMember(member))
}
