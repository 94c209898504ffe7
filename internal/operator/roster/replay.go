package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// side is one of the two branches of a fork.
type side struct {
	*state.State
	// isMissed reports whether the other branch lacks the entry with a revision.
	isMissed func(revision changelog.ID) bool
}

// ReplayFork appends again the invitations, revocations, removals from groups and erasures of fork.Lost. The
// transaction must still equal its Base. It returns a sentence for each change that it drops.
func (e *Editor) ReplayFork(fork state.Fork) (notes []string) {
	winner, lost := side{e.transaction.Base, fork.IsMissedByLost}, side{fork.Lost, fork.IsMissedByWinner}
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
	for name, members := range lost.Catalog.ListSets() {
		e.replayInheritance(name, members, winner, lost)
	}
	e.removeMembers(state.ValidSet, lost.Catalog.Revoked)
	e.applyMissedExclusions(winner, true)
	e.applyMissedExclusions(lost, false)
	e.renumberDevices(winner, lost)
	return append(notes, e.listDroppedAdditions(lost)...)
}

func (e *Editor) replayLabels(winner, lost side) (notes []string) {
	for _, label := range lost.Labels {
		own, exists := winner.FindLabel(label.Member)
		switch {
		case !lost.isMissed(label.Revision):
		case !exists || !winner.isMissed(own.Revision) || label.Text == "":
			e.setLabel(label)
		case own.Text != "" && own.Text != label.Text:
			notes = append(notes, fmt.Sprintf(`both branches changed member %d; "pollen lookup" shows its address, and "pollen address" changes it`, label.Member))
		}
	}
	for hash, address := range lost.FormerAddresses {
		if lost.isMissed(address.Revision) {
			e.transaction.AddFormerAddress(hash, address.Member)
		}
	}
	e.followAddressChanges(winner, lost)
	e.followAddressChanges(lost, winner)
	return notes
}

// followAddressChanges corrects each label that writer set without knowledge of a change or an erasure of its address by changer.
func (e *Editor) followAddressChanges(writer, changer side) {
	hashAddress := e.newAddressHasher()
	var findAddress func(member identity.MemberID, depth int) string
	findAddress = func(member identity.MemberID, depth int) string {
		_, isShared := changer.FindLabel(member)
		link, isLinked := writer.FindLink(member)
		if _, hasLabel := writer.FindLabel(link.Predecessor); isLinked && hasLabel && !isShared && depth < len(writer.Links) {
			return findAddress(link.Predecessor, depth+1)
		}
		address := e.getAddress(member)
		if former, isFormer := changer.FormerAddresses[hashAddress(address)]; address != "" && isFormer && changer.isMissed(former.Revision) {
			if owner, exists := changer.FindLabel(former.Member); exists {
				address, _ = splitLabel(owner.Text)
			}
		}
		return address
	}
	for _, label := range writer.Labels {
		if len(changer.FormerAddresses) > 0 && writer.isMissed(label.Revision) && e.getLabel(label.Member) == label.Text {
			e.setAddress(label.Member, findAddress(label.Member, 0))
		}
	}
}

// replayInheritance takes a group that the winner lacks, and otherwise those of members that have inherited their membership.
func (e *Editor) replayInheritance(name string, members catalog.MemberSet, winner, lost side) {
	own, exists := winner.Catalog.ListSets()[name]
	lacksInheritance := func(member identity.MemberID) bool {
		for range lost.Links {
			link, isLinked := lost.FindLink(member)
			if _, isKnown := winner.FindLink(member); isKnown || !isLinked {
				break
			}
			if member = link.Predecessor; own.Contains(member) {
				return false
			}
		}
		return exists
	}
	e.catalog.ChangeSet(name, catalog.SetChange{Added: slices.DeleteFunc(slices.Clone(members), lacksInheritance)})
}

// applyMissedExclusions applies each exclusion of source that the other branch lacks, also to the members that only that branch has issued.
func (e *Editor) applyMissedExclusions(source side, isWinner bool) {
	successors, predecessors := map[identity.MemberID][]identity.MemberID{}, map[identity.MemberID]identity.MemberID{}
	for _, link := range e.transaction.ListLinks() {
		successors[link.Predecessor], predecessors[link.Member] = append(successors[link.Predecessor], link.Member), link.Predecessor
	}
	removed, sets := map[string][]identity.MemberID{}, source.Catalog.ListSets()
	for key, exclusion := range source.Exclusions {
		isOrdered := isWinner || key.Scope != state.ScopeEarlierInvitations // Only the winner's entries count as the later ones.
		if !source.isMissed(exclusion.Revision) || !isOrdered {
			continue
		}
		isKept := func(member identity.MemberID) bool { // source has added or readmitted it since.
			_, hasLabel := source.FindLabel(member)
			_, hasLink := source.FindLink(member)
			return (hasLabel || hasLink) && (key.Set == state.ValidSet || sets[key.Set].Contains(member))
		}
		meant := listReachable(key.Member, func(member identity.MemberID) []identity.MemberID {
			if key.Scope == state.ScopeNumber {
				return slices.DeleteFunc(slices.Clone(successors[member]), isKept)
			}
			// The links still connect the members of an erased address.
			return slices.Concat(successors[member], []identity.MemberID{cmp.Or(predecessors[member], member)}, e.listAddressMembers(e.getAddress(member)))
		})
		if removed[key.Set] = append(append(removed[key.Set], slices.DeleteFunc(meant, isKept)...), key.Member); !isWinner {
			e.transaction.PutExclusion(exclusion)
		}
	}
	for set, members := range removed {
		e.removeMembers(set, members)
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
		_, isShared := winner.FindLabel(label.Member)
		_, isLinked := winner.FindLink(label.Member)
		if _, isSuccessor := lost.FindLink(label.Member); isShared && isLinked == isSuccessor || e.catalog.IsRevoked(label.Member) {
			continue
		}
		label, _ = e.transaction.FindLabel(label.Member)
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

func (e *Editor) listDroppedAdditions(lost side) (notes []string) {
	sets, lostSets := e.catalog.ListSets(), lost.Catalog.ListSets()
	for _, name := range slices.Sorted(maps.Keys(lostSets)) {
		isKept := func(member identity.MemberID) bool { return sets[name].Contains(member) || e.catalog.IsRevoked(member) }
		dropped := slices.DeleteFunc(slices.Clone(lostSets[name]), isKept)
		switch {
		case len(dropped) == 0 || !lost.isMissed(lost.Revisions[state.FormatSetRevision(name)]):
		case name == catalog.PrioritySet:
			notes = append(notes, fmt.Sprintf(`%d members that had priority in the other branch lack it, such as #%d; "pollen assist" adds them`, len(dropped), dropped[0]))
		default:
			notes = append(notes, fmt.Sprintf(`group %q lacks %d members that the other branch listed, such as #%d; "pollen group" adds them`, name, len(dropped), dropped[0]))
		}
	}
	return notes
}
