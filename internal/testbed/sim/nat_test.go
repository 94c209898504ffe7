package sim

import (
	"testing"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/transport/nat/entries"
)

func TestPortSearchesSucceedAsFarAsTheEntryLimitAllows(t *testing.T) {
	const lifetimeCount = 400
	// One search of 192 sockets and probes finds a port of the whole range 44% of the time.
	for portCount, expected := range map[float64][2]float64{unprivilegedPortCount: {0.38, 0.54}, 1024: {4, 6}} {
		s := newSwarm(expandScenario(t), time.Second, 1, 1, 1)
		dialer, listener, foundCount := &s.members[0], &s.members[1], 0
		dialer.searchedPortCount = portCount
		for ; s.now < lifetimeCount*entries.Lifetime; s.now += time.Second {
			if _, isFound := s.searchPorts(dialer, listener); isFound {
				foundCount++
			}
		}
		assertBetween(t, "successful searches in each lifetime", statistics.Figure(foundCount)/lifetimeCount, expected[0], expected[1])
	}
}
