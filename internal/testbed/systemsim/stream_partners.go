package systemsim

import "slices"

// minUsablePairCount partners let a viewer pay each with the pieces of another.
const minUsablePairCount = 2

// lacksPartners reports whether the usable pairs cannot carry the stream to m and the viewers that compete with it.
func (s *swarm) lacksPartners(m *member) bool {
	ledgers, partners := s.copyLedgers(), map[*member][]*member{}
	for _, viewer := range s.members {
		if !viewer.isRevoked() {
			partners[viewer] = s.listUsablePartners(viewer, ledgers)
		}
	}
	dependentCount := 0
	isOutside := func(other *member) bool { return !slices.Contains(partners[m], other) }
	for _, usable := range partners {
		if len(usable) > 0 && !slices.ContainsFunc(usable, isOutside) {
			dependentCount++
		}
	}
	return len(partners[m]) < max(minUsablePairCount, dependentCount) || isInDeficientSet(m, partners)
}

// isInDeficientSet reports whether viewer is one of a minimal set of viewers that outnumber all their partners. Each partner
// swaps only for pieces that it lacks, so it supplies one stream in all, and by Hall's theorem such a set cannot be supplied.
// That is so exactly if a maximum matching of the other viewers to suppliers leaves no augmenting path for viewer.
func isInDeficientSet[T comparable](viewer T, partners map[T][]T) bool {
	recipients := map[T]T{} // by supplier
	var assignSupplier func(recipient T, isVisited map[T]bool) bool
	assignSupplier = func(recipient T, isVisited map[T]bool) bool {
		for _, supplier := range partners[recipient] {
			if isVisited[supplier] {
				continue
			}
			isVisited[supplier] = true
			if former, isTaken := recipients[supplier]; !isTaken || assignSupplier(former, isVisited) {
				recipients[supplier] = recipient
				return true
			}
		}
		return false
	}
	for other := range partners {
		if other != viewer {
			assignSupplier(other, map[T]bool{})
		}
	}
	return !assignSupplier(viewer, map[T]bool{})
}

// listUsablePartners does not rely on a logged refusal alone. That may concern an outdated Handshake,
// a second device, the larger pieces of a pack, or a ledger that has been replaced since.
func (s *swarm) listUsablePartners(m *member, ledgers ledgerCopies) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(other *member) bool {
		_, isRefused := s.evidence.refusedPairs.Load(pair{m.name, other.invitation.Member})
		return other == m || isRefused && ledgers.forbidsLiveSwaps(m, other) || other.isRevoked()
	})
}
