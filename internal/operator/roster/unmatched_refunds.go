package roster

import (
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// applyMissedRefunds revokes the members that other has, or has had, under the address of an unmatched refund of source
// that it has missed. It keeps those that source itself has invited since.
func (e *Editor) applyMissedRefunds(source, other side) {
	isMissed := map[string]bool{}
	for hash, refund := range source.UnmatchedRefunds {
		if slices.ContainsFunc(refund.Revisions, source.isMissed) {
			isMissed[hash] = true
		}
	}
	if len(isMissed) == 0 {
		return
	}
	var revoked []identity.MemberID
	ownHolders, graph := e.listHolders(source, isMissed), e.newLinkGraph()
	for hash, holders := range e.listHolders(other, isMissed) {
		isKept := func(member identity.MemberID) bool { return ownHolders[hash] != nil && source.hasMember(member) }
		for _, holder := range holders {
			revoked = append(revoked, slices.DeleteFunc(e.listPersonMembers(graph, holder), isKept)...)
		}
	}
	e.removeMembers(state.ValidSet, revoked)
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

// keepUnmatchedRefunds adds each refund of lost that the winner has missed, with the revisions of both, for a third branch.
func (e *Editor) keepUnmatchedRefunds(lost side) {
	for hash, refund := range lost.UnmatchedRefunds {
		missed := slices.DeleteFunc(slices.Clone(refund.Revisions), func(revision changelog.ID) bool { return !lost.isMissed(revision) })
		if len(missed) > 0 {
			refund.Revisions = append(missed, e.transaction.Base.UnmatchedRefunds[hash].Revisions...)
			e.transaction.PutUnmatchedRefund(hash, refund)
		}
	}
}
