package roster

import (
	"cmp"
	"fmt"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// FindMembers returns the unrevoked member of each entry of selection. It changes nothing.
func (e *Editor) FindMembers(selection Selection) (members []identity.MemberID, err error) {
	replacements := e.transaction.ListReplacements()
	err = selection.visitDevices(e, func(matches []identity.MemberID, _ state.Scope) error {
		if member := e.findUnrevoked(matches); member != 0 {
			members = append(members, member)
			return nil
		}
		return cmp.Or(e.checkNotReplaced(replacements, matches), e.newRevokedError(matches[0]))
	})
	return members, err
}

// RevokeMembers excludes every member that matches selection from the swarm. The result includes those that were already revoked.
func (e *Editor) RevokeMembers(selection Selection) ([]identity.MemberID, error) {
	members, err := e.selectMembers(selection, state.ValidSet)
	if err != nil {
		return nil, err
	}
	e.removeMembers(state.ValidSet, members)
	return members, nil
}

// excludeAddress records the revocation of an address whose members are all revoked already. A branch of
// the log that is still missing may have a later invitation of it.
func (e *Editor) excludeAddress(members []identity.MemberID) {
	for _, member := range members {
		e.transaction.AddExclusion(state.ValidSet, member, state.ScopeAddress)
	}
}

// selectMembers returns every member that matches selection. Unless excludingSet is empty, it records their exclusion from that.
func (e *Editor) selectMembers(selection Selection, excludingSet string) (members []identity.MemberID, err error) {
	replacements := e.transaction.ListReplacements()
	err = selection.visitDevices(e, func(matches []identity.MemberID, scope state.Scope) error {
		members = append(members, matches...)
		if excludingSet != "" && (excludingSet != state.ValidSet || scope != state.ScopeNumber) { // The catalog records a revoked number.
			for _, member := range matches {
				e.transaction.AddExclusion(excludingSet, member, scope)
			}
		}
		return e.checkNotReplaced(replacements, matches)
	})
	return members, err
}

// ReplaceMembers returns a new member for each entry of selection, under the same label, and revokes the label's other
// members. The number of a member that was already replaced gives its successor. Any other revoked member is an error unless mayReadmit.
func (e *Editor) ReplaceMembers(selection Selection, mayReadmit bool) (successors []identity.MemberID, err error) {
	var replaced []identity.MemberID
	replacements, predecessors := e.transaction.ListReplacements(), map[identity.MemberID][]identity.MemberID{}
	err = selection.visitDevices(e, func(matches []identity.MemberID, scope state.Scope) (err error) {
		label, valid, successor := e.getLabel(matches[0]), e.findUnrevoked(matches), e.findReplacement(replacements, matches[0])
		switch {
		case valid != 0, successor == 0 && mayReadmit:
			replaced = append(append(replaced, matches...), e.findByLabel(label)...)
			predecessor := cmp.Or(valid, matches[0])
			if chain := listSuccessors(replacements, matches[0]); valid == 0 && len(chain) > 0 {
				predecessor = chain[len(chain)-1]
			}
			if successor, err = e.addSuccessor(predecessor, label, true); err != nil {
				return err
			}
			replacements[predecessor], predecessors[successor] = successor, slices.DeleteFunc(slices.Clone(matches), e.catalog.IsRevoked)
			if valid == 0 {
				e.transaction.AddExclusion(state.HeirSet, successor, state.ScopeNumber)
			}
			if scope == state.ScopeAddress {
				e.transaction.AddExclusion(state.ValidSet, predecessor, state.ScopeEarlierInvitations)
			}
		case successor == 0:
			return e.newRevokedError(matches[0])
		}
		successors = append(successors, successor)
		return nil
	})
	e.removeMembers(state.ValidSet, replaced)
	e.inheritMemberships(predecessors)
	return successors, err
}

// listSuccessors returns the replacement of member, the replacement of that, and so on.
func listSuccessors(replacements map[identity.MemberID]identity.MemberID, member identity.MemberID) (chain []identity.MemberID) {
	for successor := replacements[member]; successor != 0 && !slices.Contains(chain, successor); successor = replacements[successor] {
		chain = append(chain, successor)
	}
	return chain
}

// findReplacement returns the unrevoked member that has replaced the revoked member, or 0.
func (e *Editor) findReplacement(replacements map[identity.MemberID]identity.MemberID, member identity.MemberID) identity.MemberID {
	return cmp.Or(e.findUnrevoked(e.findByLabel(e.getLabel(member))), e.findUnrevoked(listSuccessors(replacements, member)))
}

// checkNotReplaced refuses revoked members that stand for a valid one. A command would change
// nothing for that person, and the operator may instead have meant a leaked invitation.
func (e *Editor) checkNotReplaced(replacements map[identity.MemberID]identity.MemberID, matches []identity.MemberID) error {
	if e.findUnrevoked(matches) != 0 {
		return nil
	}
	if replacement := e.findReplacement(replacements, matches[0]); replacement != 0 {
		return fmt.Errorf(`%s was replaced by member %d; write "#%[2]d" if you mean that person`, e.describeMember(matches[0]), replacement)
	}
	return nil
}

func (e *Editor) newRevokedError(member identity.MemberID) error {
	return fmt.Errorf(`%s is revoked; "pollen replace --readmit" issues a new invitation`, e.describeMember(member))
}
