package roster

import (
	"fmt"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// side is one of the two branches of a fork.
type side struct {
	*state.State
	// isMissed reports whether the other branch lacks the entry with a revision.
	isMissed func(revision changelog.ID) bool
	// replacements has every direct replacement of each member. A joined fork can leave several.
	replacements map[identity.MemberID][]identity.MemberID
}

func newSide(branch *state.State, isMissed func(revision changelog.ID) bool) side {
	replacements := map[identity.MemberID][]identity.MemberID{}
	for _, link := range branch.Links {
		if link.IsReplacement {
			replacements[link.Predecessor] = append(replacements[link.Predecessor], link.Member)
		}
	}
	return side{branch, isMissed, replacements}
}

// listCurrentMembers returns member if it is valid, and otherwise the valid members that have replaced it, directly or not.
func (s side) listCurrentMembers(member identity.MemberID) []identity.MemberID {
	return slices.DeleteFunc(listReachable(member, func(replaced identity.MemberID) []identity.MemberID { return s.replacements[replaced] }), s.Catalog.IsRevoked)
}

// ReplayFork appends again the invitations, revocations, removals from groups and erasures of fork.Lost. The
// transaction must still equal its Base. It returns a sentence for each change that it drops, and for revocations that it extends.
func (e *Editor) ReplayFork(fork state.Fork) (notes []string) {
	winner, lost := newSide(e.transaction.Base, fork.IsMissedByLost), newSide(fork.Lost, fork.IsMissedByWinner)
	if lost.Revisions == nil {
		e.recordOrphanMembers(lost.Catalog)
	}
	includeRanges(e.catalog, lost.Catalog)
	for _, link := range lost.Links {
		if _, exists := winner.FindLink(link.Member); !exists {
			e.transaction.AddLink(link)
		}
	}
	e.transaction.AddMissingRequests(lost.Requests)
	notes = e.replayLabels(winner, lost)
	e.replaySets(winner, lost)
	e.removeMembers(state.ValidSet, lost.Catalog.Revoked)
	e.applyMissedExclusions(winner, true)
	e.applyMissedExclusions(lost, false)
	e.renumberDevices(winner, lost)
	return slices.Concat(notes, e.listDroppedAdditions(lost), e.describeExtendedRevocations(winner, lost))
}

func (e *Editor) replayLabels(winner, lost side) (notes []string) {
	for _, label := range lost.Labels {
		own, exists := winner.FindLabel(label.Member)
		switch {
		case !lost.isMissed(label.Revision):
		case !exists || !winner.isMissed(own.Revision) || label.Text == "":
			e.transaction.PutLabel(label)
			e.index = nil
		case own.Text != "" && own.Text != label.Text:
			notes = append(notes, fmt.Sprintf(`both branches changed member %d; "pollen lookup" shows its address, and "pollen address" changes it`, label.Member))
		}
	}
	for hash, address := range lost.FormerAddresses {
		switch own, exists := winner.FormerAddresses[hash]; {
		case !lost.isMissed(address.Revision):
		case exists && winner.isMissed(own.Revision):
			e.transaction.AddFormerAddress(hash, address.Member) // Its new revision stands for both.
		default:
			e.transaction.PutFormerAddress(hash, address)
		}
	}
	e.followAddressChanges(winner, lost)
	e.followAddressChanges(lost, winner)
	e.followPredecessors(winner, lost)
	return notes
}

// followAddressChanges corrects each label that writer set without knowledge of a change or an erasure of its address by changer.
func (e *Editor) followAddressChanges(writer, changer side) {
	hashAddress := e.newAddressHasher()
	for _, label := range writer.Labels {
		if len(changer.FormerAddresses) == 0 || !writer.isMissed(label.Revision) || label.Text == "" || e.getLabel(label.Member) != label.Text {
			continue
		}
		if former, isFormer := changer.FormerAddresses[hashAddress(ExtractLabelAddress(label.Text))]; isFormer && changer.isMissed(former.Revision) {
			if owner, exists := changer.FindLabel(former.Member); exists {
				e.setAddress(label.Member, ExtractLabelAddress(owner.Text))
			}
		}
	}
}

// followPredecessors gives each successor the address of its predecessor, unless a branch has them under different ones.
// One person thus keeps one address, whichever branch has issued an invitation.
func (e *Editor) followPredecessors(sides ...side) {
	links, predecessors := e.transaction.ListLinks(), map[identity.MemberID]identity.MemberID{}
	for _, link := range links {
		hasOtherAddress := func(s side) bool {
			label, hasLabel := s.FindLabel(link.Member)
			former, _ := s.FindLabel(link.Predecessor)
			return hasLabel && NormalizeAddress(label.Text) != NormalizeAddress(former.Text)
		}
		if _, hasLabel := e.transaction.FindLabel(link.Predecessor); hasLabel && !slices.ContainsFunc(sides, hasOtherAddress) {
			predecessors[link.Member] = link.Predecessor
		}
	}
	for member, root := range predecessors {
		for depth := 0; predecessors[root] != 0 && depth < len(links); depth++ {
			root = predecessors[root]
		}
		if address := e.getAddress(member); address != "" && NormalizeLabel(address) != NormalizeLabel(e.getAddress(root)) {
			e.setAddress(member, e.getAddress(root))
		}
	}
}

// listReachable returns first, and every member to which listNeighbors leads from it.
func listReachable(first identity.MemberID, listNeighbors func(identity.MemberID) []identity.MemberID) []identity.MemberID {
	members, isListed := []identity.MemberID{first}, map[identity.MemberID]bool{first: true}
	for index := 0; index < len(members); index++ {
		for _, neighbor := range listNeighbors(members[index]) {
			if !isListed[neighbor] {
				members, isListed[neighbor] = append(members, neighbor), true
			}
		}
	}
	return members
}

// renumberDevices makes a valid member of the lost branch a further device if the winner has a valid one with its label.
func (e *Editor) renumberDevices(winner, lost side) {
	var renumbered []state.Label
	isTaken := map[string]bool{}
	for _, label := range lost.Labels {
		label, _ = e.transaction.FindLabel(label.Member)
		winnerLabel, isShared := winner.FindLabel(label.Member)
		_, isLinked := winner.FindLink(label.Member)
		if _, isSuccessor := lost.FindLink(label.Member); isShared && winnerLabel.Text == label.Text && isLinked == isSuccessor || e.catalog.IsRevoked(label.Member) {
			continue
		}
		isOther := func(member identity.MemberID) bool { return member != label.Member && !e.catalog.IsRevoked(member) }
		if slices.ContainsFunc(e.findByLabel(label.Text), isOther) {
			label.Text = e.findFreeDeviceLabel(e.getAddress(label.Member), isTaken)
			renumbered, isTaken[label.Text] = append(renumbered, label), true
		}
	}
	for _, label := range renumbered {
		e.setLabel(label)
	}
}
