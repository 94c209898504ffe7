package sim

import (
	"cmp"
	"math"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/transport/nat/entries"
)

// The model of a port search. The limit on router entries is the product's own entries.Table.
const (
	// portSearchDuration is the mean through the kernel's NAT.
	portSearchDuration = 500 * time.Millisecond
	// A search covers the ports of the NAT's range, or a few after a sequential NAT's last one.
	unprivilegedPortCount, predictedPortCount = 64512, 32
	// A whole search tries pairsPerPort pairs of socket and probe for each port. It starts only if each
	// side has the entries for that, or minSearchEntries.
	pairsPerPort     = 4.6
	minSearchEntries = 128
)

// canTraverse reports whether the routers allow a connection from one member to another. Whether a
// hole punch works is a fixed property of the pair.
func (s *swarm) canTraverse(from, to *member) bool {
	dialer, listener := from.plan, to.plan
	if dialer.NAT == scenario.NATNone || listener.NAT == scenario.NATNone || dialer.Router == listener.Router {
		return true
	}
	return from.route.CanConnect(to.route) && s.plan.CanPunch(dialer.Router, listener.Router)
}

// createEntries reports whether the limit of m admits entryCount new flows.
func (s *swarm) createEntries(m *member, purpose entries.Purpose, entryCount int) (isAdmitted bool) {
	for range entryCount {
		if _, isAdmitted := m.entries.AdmitFlow(s.now, purpose, entries.UniqueFlow); !isAdmitted {
			m.refusedFlowCount++
			return false
		}
	}
	return true
}

// admitAttempt applies the limit of m to its part in a connection that needs no search.
func (s *swarm) admitAttempt(m, dialer, listener *member) bool {
	switch {
	case listener.plan.NAT == scenario.NATNone:
		return m == listener || s.createEntries(m, entries.Dial, 1)
	case dialer.plan.NAT == scenario.NATNone:
		return m == dialer || s.createEntries(m, entries.Answer, 1)
	}
	purpose, entryCount := entries.Dial, 1
	if m == listener {
		purpose = entries.Answer
	}
	if dialer.route.SharesIPv6(listener.route) {
		entryCount++
	}
	if !s.plan.Scenario.NAT.RandomTCPPorts && !s.canTraverse(dialer, listener) {
		entryCount++ // Both TCP and UDP are tried.
	}
	return s.createEntries(m, purpose, entryCount)
}

func (s *swarm) countSearchedPorts(m *scenario.Member) float64 {
	class := s.plan.Scenario.NAT.ListClasses()[m.RouterClass]
	if class.PortAllocation == scenario.AllocationSequential {
		return predictedPortCount
	}
	return float64(cmp.Or(class.PortBlock, unprivilegedPortCount))
}

// countSearchEntries returns how many entries m can spend on a search of portCount ports, or zero.
func (s *swarm) countSearchEntries(m *member, portCount float64) int {
	wholeCount := int(math.Ceil(math.Sqrt(pairsPerPort * portCount)))
	if freeCount := m.entries.CountFree(s.now, entries.Search); freeCount >= min(wholeCount, minSearchEntries) {
		return min(wholeCount, freeCount)
	}
	return 0
}

// searchPorts spends both members' entries up to the first hit, and reports whether there is one.
func (s *swarm) searchPorts(dialer, listener *member) (duration time.Duration, isFound bool) {
	socketCount, probeCount := s.countSearchEntries(dialer, dialer.searchedPortCount), s.countSearchEntries(listener, dialer.searchedPortCount)
	if socketCount == 0 || probeCount == 0 {
		return 0, false
	}
	usedShare := math.Inf(1)
	if s.canTraverse(dialer, listener) {
		usedShare = math.Sqrt(s.random.ExpFloat64() * dialer.searchedPortCount / float64(socketCount*probeCount))
	}
	s.createEntries(dialer, entries.Search, int(math.Ceil(min(usedShare, 1)*float64(socketCount))))
	s.createEntries(listener, entries.Search, int(math.Ceil(min(usedShare, 1)*float64(probeCount))))
	s.counters.portSearches++
	return portSearchDuration, usedShare <= 1
}
