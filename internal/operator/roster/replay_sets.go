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

// replaySets takes each set from the winner, or from lost if only that has it. The successors that only the other branch has issued inherit it.
func (e *Editor) replaySets(winner, lost side) {
	winnerSets := winner.Catalog.ListSets()
	for name := range winnerSets {
		e.catalog.ChangeSet(name, catalog.SetChange{Added: listHeirs(name, winner, lost)})
	}
	for name, members := range lost.Catalog.ListSets() {
		if _, exists := winnerSets[name]; !exists {
			e.catalog.ChangeSet(name, catalog.SetChange{Added: slices.Concat(members, listHeirs(name, lost, winner))})
		}
	}
}

// listHeirs returns the valid successors that only issuer has, and that inherit the set called name of source.
func listHeirs(name string, source, issuer side) (heirs []identity.MemberID) {
	sourceSet, issuerSet := source.Catalog.ListSets()[name], issuer.Catalog.ListSets()[name]
	inherits := func(successor identity.MemberID) bool {
		ancestor := successor
		for range issuer.Links {
			link, isLinked := issuer.FindLink(ancestor)
			if _, isKnown := source.FindLink(ancestor); isKnown || !isLinked {
				break
			}
			if issuer.isReadmission(link) {
				return false
			}
			if ancestor = link.Predecessor; sourceSet.Contains(ancestor) && !source.Catalog.IsRevoked(ancestor) {
				break
			}
		}
		if ancestor == successor {
			return false
		}
		if current := source.listCurrentMembers(ancestor); len(current) > 0 {
			return slices.ContainsFunc(current, sourceSet.Contains)
		}
		return issuerSet.Contains(successor) // A set drops its revoked members, so source no longer shows what ancestor had.
	}
	for _, link := range issuer.Links {
		if !issuer.Catalog.IsRevoked(link.Member) && inherits(link.Member) {
			heirs = append(heirs, link.Member)
		}
	}
	return heirs
}

// isReadmission reports whether the predecessor of link was revoked before. In a log of 0.5.0 only a revocation by address shows that.
func (s side) isReadmission(link state.Link) bool {
	_, isRecorded := s.Exclusions[state.ExclusionKey{Set: state.HeirSet, Member: link.Member}]
	_, wasRevoked := s.Exclusions[state.ExclusionKey{Set: state.ValidSet, Member: link.Predecessor, Scope: state.ScopeAddress}]
	return isRecorded || wasRevoked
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
		if !slices.ContainsFunc(exclusion.ListRevisions(), source.isMissed) || !isOrdered {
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
			e.keepExclusion(exclusion)
		}
	}
	delete(removed, state.HeirSet) // listHeirs has applied it.
	for set, members := range removed {
		e.removeMembers(set, members)
	}
}

// keepExclusion adds an exclusion of the lost branch with its revisions and the winner's, so that a third branch has missed it only if it has missed one of those commands.
func (e *Editor) keepExclusion(lost state.Exclusion) {
	if own, exists := e.transaction.Base.Exclusions[lost.Key]; exists {
		isListed := func(revision changelog.ID) bool { return slices.Contains(lost.ListRevisions(), revision) }
		lost.ConcurrentRevisions = slices.Concat(lost.ConcurrentRevisions, slices.DeleteFunc(own.ListRevisions(), isListed))
	}
	e.transaction.PutExclusion(lost)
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

// describeExtendedRevocations returns a sentence if the join revokes members that neither branch has revoked.
func (e *Editor) describeExtendedRevocations(winner, lost side) []string {
	members := catalog.SubtractMembers(catalog.SubtractMembers(e.catalog.Revoked, winner.Catalog.Revoked), lost.Catalog.Revoked)
	if len(members) == 0 {
		return nil
	}
	return []string{fmt.Sprintf(`%d invitations of one branch are revoked, such as #%d, because the other has revoked or replaced their address; "pollen lookup" shows it, and "pollen replace --readmit" issues a new one`,
		len(members), members[0])}
}
