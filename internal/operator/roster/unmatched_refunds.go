package roster

import (
	"fmt"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// replayUnmatchedRefunds revokes each member of lost whose address an export of a later epoch has refunded. Unlike a revocation, such
// a refund does not concern a later sale. So any other that one branch has missed only gives a note, and the next export decides.
func (e *Editor) replayUnmatchedRefunds(winner, lost side) (notes []string) {
	isLater := func(refund state.UnmatchedRefund) bool { return refund.Epoch > lost.Catalog.Entry.Position.Epoch }
	e.removeMembers(state.ValidSet, e.listRefundedMembers(winner, lost, isLater))
	isAny := func(state.UnmatchedRefund) bool { return true }
	unordered := slices.Concat(e.listRefundedMembers(winner, lost, isAny), e.listRefundedMembers(lost, winner, isAny))
	if unordered = slices.DeleteFunc(unordered, e.catalog.IsRevoked); len(unordered) > 0 {
		notes = append(notes, fmt.Sprintf(`invitations such as #%d stay valid, although an export of the other branch had a refund of their address, which may have been earlier; run "pollen invite" on a current export`,
			slices.Min(unordered)))
	}
	for hash, refund := range lost.UnmatchedRefunds {
		if !winner.hasUnmatchedRefund(hash, refund) {
			e.transaction.PutUnmatchedRefund(hash, refund)
		}
	}
	return notes
}

// hasUnmatchedRefund reports whether the branch has refund, or a later one of the address with hash.
func (s side) hasUnmatchedRefund(hash string, refund state.UnmatchedRefund) bool {
	own, exists := s.UnmatchedRefunds[hash]
	return exists && own.Epoch >= refund.Epoch
}

// listRefundedMembers returns the members of each person that a branch has, or has had, under the address of an unmatched refund
// of source that other lacks and that satisfies isSelected. It omits those of source if that knows the address.
func (e *Editor) listRefundedMembers(source, other side, isSelected func(state.UnmatchedRefund) bool) (members []identity.MemberID) {
	isMissed := map[string]bool{}
	for hash, refund := range source.UnmatchedRefunds {
		if !other.hasUnmatchedRefund(hash, refund) && isSelected(refund) {
			isMissed[hash] = true
		}
	}
	if len(isMissed) == 0 {
		return nil
	}
	ownHolders, graph := e.listHolders(source, isMissed), e.newLinkGraph()
	otherHolders := e.listHolders(other, isMissed)
	for hash := range isMissed {
		isKept := func(member identity.MemberID) bool { return ownHolders[hash] != nil && source.hasMember(member) }
		for _, holder := range slices.Concat(ownHolders[hash], otherHolders[hash]) {
			members = append(members, slices.DeleteFunc(e.listPersonMembers(graph, holder), isKept)...)
		}
	}
	return members
}

// listHolders returns, for each hash in isSelected, the members of branch that have or have had that address.
func (e *Editor) listHolders(branch side, isSelected map[string]bool) map[string][]identity.MemberID {
	holders, hashAddress := map[string][]identity.MemberID{}, e.newAddressHasher()
	for _, label := range branch.Labels {
		if hash := hashAddress(ExtractLabelAddress(label.Text)); isSelected[hash] {
			holders[hash] = append(holders[hash], label.Member)
		}
	}
	for hash, former := range branch.FormerAddresses {
		if isSelected[hash] && former.Member != 0 {
			holders[hash] = append(holders[hash], former.Member)
		}
	}
	return holders
}
