package simnet

import (
	"slices"
	"time"
)

// flowTimeout is the idle time after which a packet of a flow needs a new router entry (RFC 4787).
const flowTimeout = 2 * time.Minute

// flowTracker observes the flows of a machine as any stateful router does, whether or not that translates them.
type flowTracker struct {
	lastUseTimes map[flow]time.Time
	startTimes   []time.Time // of the flows that the machine started
}

func (t *flowTracker) recordPacket(key flow, isOutbound bool) {
	now := time.Now()
	if isOutbound && now.Sub(t.lastUseTimes[key]) > flowTimeout {
		t.startTimes = append(t.startTimes, now)
	}
	t.lastUseTimes[key] = now
}

// ListFlowTimes returns, in order, when the machine sent a packet whose protocol, local port
// and remote address had been unused for flowTimeout.
func (h *Host) ListFlowTimes() (times []time.Time) {
	h.network.runWithMutex(func() { times = slices.Clone(h.flows.startTimes) })
	return times
}
