package transport

import (
	"fmt"
	"math/bits"
	"net"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	monitorInterval = time.Second
	// resumeCheckCount is the number of checks after a jump of the clock in which
	// no traffic confirms a suspend. The first may count writes buffered before the suspend.
	resumeCheckCount = 3
	// firstObservationCheck is the number of silent checks after which a member
	// verifies its external address. It does so again at each doubling.
	firstObservationCheck = 2
	// staleMappingLifetime is how long a router may keep the mappings of a device's
	// previous address. They occupy its port, which makes the NAT look symmetric.
	staleMappingLifetime = 150 * time.Second
	// A provisional route is discovered again after firstRecheckDelay. The delay grows
	// quickly, because behind a firewall every attempt costs a registration and fails.
	firstRecheckDelay  = 30 * time.Second
	recheckDelayFactor = 4
	// consentDelay after its first discovery, a member that is not public tests once more:
	// a firewall prompt may have hidden a port that the user had forwarded.
	consentDelay = 10 * time.Minute
)

// ErrNetworkChanged is returned by a connection that the endpoint closed after a
// suspend or a change of address. The remote node is not at fault.
var ErrNetworkChanged = fmt.Errorf("the local network changed: %w", net.ErrClosed)

// NetworkChanged returns a channel that is closed when the route must be
// discovered again: after a suspend, a change of address or the loss of a port
// mapping, and while it is provisional. Call it again for the change after that.
func (e *Endpoint) NetworkChanged() <-chan struct{} { return e.networkChanged.Changed() }

// monitorNetwork closes all of a member's connections when they are known to be
// dead, long before they would time out.
func (e *Endpoint) monitorNetwork() {
	var detector changeDetector
	var resetTime time.Time
	retestOnce := sync.OnceFunc(e.networkChanged.Notify)
	for recheckDelay := firstRecheckDelay; wait.Sleep(e.ctx, monitorInterval); {
		current := e.location.Load()
		traffic := detector.classifyActivity(e.config.Host.WallTime(), e.partnerWriteCount.Load())
		switch {
		case traffic == activityResumed || (traffic != activityReceiving && e.hasAddressChanged(current, traffic == activityLongIdle)):
			e.resetNetwork(current)
			resetTime, recheckDelay = time.Now(), firstRecheckDelay
		case current.isFirst && current.route.Reachability != wire.Public && time.Since(current.discoveryTime) > consentDelay:
			retestOnce()
		case !current.isProvisional(resetTime):
			recheckDelay = firstRecheckDelay
		case time.Since(current.discoveryTime) > recheckDelay:
			recheckDelay *= recheckDelayFactor
			e.networkChanged.Notify()
		}
	}
}

// isProvisional reports whether a temporary condition may have made the route worse than it is.
func (l *location) isProvisional(resetTime time.Time) bool {
	sinceReset := l.discoveryTime.Sub(resetTime)
	return l.isInconclusive || (l.route.Reachability != wire.Public && !l.route.Reachability.IsCone() && sinceReset > 0 && sinceReset < staleMappingLifetime)
}

func (e *Endpoint) resetNetwork(stale *location) {
	e.location.CompareAndSwap(stale, &location{route: stale.route})
	e.abortConnections(nil)
	e.networkChanged.Notify()
}

// abortConnections closes every connection except kept, which may be nil, without
// delivering its unsent data, and resets the pacer.
func (e *Endpoint) abortConnections(kept *Conn) {
	for _, conn := range e.listConns() {
		if conn == kept {
			continue
		}
		if tcp, ok := conn.stream.(*tcpStream); ok {
			// Retransmissions would block the address pair for minutes. It fails only on a closed socket.
			_ = tcp.socket.SetLinger(0)
		}
		conn.abortWithCause(ErrNetworkChanged)
	}
	e.pacer.Reset()
}

// hasAddressChanged compares the local address, and if shouldObserve the external one, with previous.
func (e *Endpoint) hasAddressChanged(previous *location, shouldObserve bool) bool {
	if !previous.coordinator.IsValid() {
		return false
	}
	if source := e.findSourceAddress(previous.coordinator); source != previous.source {
		return source.IsValid() // Connections survive an outage that ends with the same address.
	}
	if !shouldObserve || !previous.route.Local.IsValid() {
		return false
	}
	observation := e.observeAddress(e.ctx, previous.coordinator)
	if !observation.IsValid() {
		return false
	}
	if previous.route.Reachability == wire.Public {
		return observation.Addr() != previous.route.Public.Addr()
	}
	return observation.Addr() != previous.route.UDP.Addr() || (previous.route.Reachability.IsCone() && observation != previous.route.UDP)
}

// activity is the result of one check of the traffic from partners.
type activity int

const (
	activityReceiving activity = iota
	activityIdle
	activityLongIdle
	activityResumed
)

// changeDetector suspects the network only while nothing arrives from partners,
// so a step of the wall clock does not disturb a member that is trading.
type changeDetector struct {
	lastCheck         time.Time
	lastWriteCount    uint64
	silentCheckCount  uint
	resumeChecksToRun int
}

// classifyActivity takes the number of writes received from partners so far.
func (d *changeDetector) classifyActivity(now time.Time, writeCount uint64) activity {
	now = now.Round(0) // The monotonic clock stops during a suspend.
	d.resumeChecksToRun = max(d.resumeChecksToRun-1, 0)
	if !d.lastCheck.IsZero() && now.Sub(d.lastCheck) > quicIdleTimeout {
		d.resumeChecksToRun = resumeCheckCount
	}
	d.silentCheckCount++
	if writeCount != d.lastWriteCount {
		d.silentCheckCount = 0
	}
	d.lastCheck, d.lastWriteCount = now, writeCount
	switch {
	case d.silentCheckCount == 0:
		return activityReceiving
	case d.resumeChecksToRun > 0:
		d.resumeChecksToRun = 0
		return activityResumed
	case d.silentCheckCount >= firstObservationCheck && bits.OnesCount(d.silentCheckCount) == 1:
		return activityLongIdle
	default:
		return activityIdle
	}
}
