package nat

import (
	"net/netip"
	"sync"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// After maxTCPPunchFailures without any success, a member without UDP counts as restricted for
	// filteredDuration. Where 70% of all pairs of routers allow a punch, chance does that to 1 member in 1,400.
	maxTCPPunchFailures = 6
	filteredDuration    = 10 * time.Minute
)

// tcpPunchRecord holds the outcomes of the TCP punches from one public address. No server can
// test whether a firewall allows other members' ports, or a simultaneous open.
type tcpPunchRecord struct {
	mutex         sync.Mutex
	address       netip.Addr
	hasSucceeded  bool
	failureCount  int
	filteredUntil time.Time
}

// addOutcome reports whether it has found the network to filter punches.
func (r *tcpPunchRecord) addOutcome(address netip.Addr, hasSucceeded bool) (isFiltered bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if address != r.address {
		r.address, r.hasSucceeded, r.failureCount, r.filteredUntil = address, false, 0, time.Time{}
	}
	if r.hasSucceeded = r.hasSucceeded || hasSucceeded; r.hasSucceeded {
		r.filteredUntil = time.Time{}
		return false
	}
	if r.failureCount++; r.failureCount < maxTCPPunchFailures {
		return false
	}
	r.failureCount, r.filteredUntil = 0, time.Now().Add(filteredDuration)
	return true
}

func (r *tcpPunchRecord) isFiltered(address netip.Addr) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return address == r.address && time.Now().Before(r.filteredUntil)
}

// RecordTCPPunch takes the outcome of a punch that had no alternative over UDP. Repeated
// failures request a discovery, which then finds the member restricted.
func (t *Traversal) RecordTCPPunch(hasSucceeded bool) {
	if route := t.Route(); route.Reachability == wire.TCPOnly && t.tcpPunches.addOutcome(route.Public.Addr(), hasSucceeded) {
		t.networkChanged.Notify()
	}
}
