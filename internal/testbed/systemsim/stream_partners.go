package systemsim

import "slices"

// minUsablePairCount partners let a viewer pay each with the pieces of another.
const minUsablePairCount = 2

// lacksPartners also holds if more viewers depend on the partners of m alone than there are such
// partners. A viewer swaps only for pieces that it lacks, so it supplies one stream in all.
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
	return len(partners[m]) < max(minUsablePairCount, dependentCount)
}

// listUsablePartners does not rely on a logged refusal alone. That may concern an outdated Handshake,
// a second device, the larger pieces of a pack, or a ledger that has been replaced since.
func (s *swarm) listUsablePartners(m *member, ledgers ledgerCopies) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(other *member) bool {
		_, isRefused := s.evidence.refusedPairs.Load(pair{m.name, other.invitation.Member})
		return other == m || isRefused && ledgers.forbidsLiveSwaps(m, other) || other.isRevoked()
	})
}
