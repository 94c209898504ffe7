package nat

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	monitorInterval = time.Second
	// minSuspendDuration is the time after which partners close an idle connection.
	minSuspendDuration = 25 * time.Second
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

// NetworkChanged returns a channel that is closed when the route must be
// discovered again: after a suspend, a change of address or the loss of a port
// mapping, and while it is provisional. Call it again for the change after that.
func (t *Traversal) NetworkChanged() <-chan struct{} { return t.networkChanged.Changed() }

// PostponeRetest sets how long after consentDelay the member tests its reachability once more.
func (t *Traversal) PostponeRetest(delay time.Duration) { t.retestDelay.Store(int64(delay)) }

// monitorNetwork closes all of a member's connections when they are known to be
// dead, long before they would time out.
func (t *Traversal) monitorNetwork(ctx context.Context) {
	var detector changeDetector
	var resetTime time.Time
	retestOnce := sync.OnceFunc(t.networkChanged.Notify)
	for recheckDelay := firstRecheckDelay; wait.Sleep(ctx, wait.UntilTick(monitorInterval)); {
		current := t.location.Load()
		traffic := detector.classifyActivity(t.config.Host.WallTime(), t.config.Endpoint.CountPartnerWrites())
		switch {
		case traffic == activityResumed || (traffic != activityReceiving && t.hasAddressChanged(ctx, current, traffic == activityLongIdle)):
			t.config.Endpoint.AbortConnections()
			t.invalidateLocation(current)
			resetTime, recheckDelay = time.Now(), firstRecheckDelay
		case t.hasIPv6Changed(current):
			t.config.Endpoint.AbortIPv6Paths()
			t.invalidateLocation(current)
		case current.coordinator.IsValid() && current.route.Local.IsValid() && current.testedPort == 0 && t.forwarding.getPort() != 0:
			t.invalidateLocation(current) // The router granted the mapping after the discovery.
		case current.isFirst && current.route.Reachability != wire.Public && time.Since(current.discoveryTime) > consentDelay+time.Duration(t.retestDelay.Load()):
			retestOnce()
		case !current.isProvisional(resetTime):
			recheckDelay = firstRecheckDelay
		case time.Since(current.discoveryTime) > recheckDelay:
			recheckDelay *= recheckDelayFactor
			t.networkChanged.Notify()
		}
	}
}

// isProvisional reports whether a temporary condition may have made the route worse than it is.
func (l *location) isProvisional(resetTime time.Time) bool {
	sinceReset := l.discoveryTime.Sub(resetTime)
	return l.isInconclusive || (l.route.Reachability != wire.Public && !l.route.Reachability.IsCone() && sinceReset > 0 && sinceReset < staleMappingLifetime)
}

// invalidateLocation keeps only the route of stale, and requests a discovery.
func (t *Traversal) invalidateLocation(stale *location) {
	t.location.CompareAndSwap(stale, &location{route: stale.route})
	t.networkChanged.Notify()
}

// hasIPv6Changed reports a new source address, which a device takes about once a day (RFC 8981).
// Datagrams then leave from that one, and partners' firewalls drop them.
func (t *Traversal) hasIPv6Changed(previous *location) bool {
	if !previous.coordinator.IsValid() || (previous.route.Reachability == wire.Public && previous.route.Public.Addr().Is4()) {
		return false
	}
	source := t.findIPv6Source()
	return source.IsValid() && source != previous.ipv6Source
}

// hasAddressChanged compares the local address, and if shouldObserve the external one, with previous.
func (t *Traversal) hasAddressChanged(ctx context.Context, previous *location, shouldObserve bool) bool {
	if !previous.coordinator.IsValid() {
		return false
	}
	if source := t.findSourceAddress(previous.coordinator); source != previous.source {
		return source.IsValid() // Connections survive an outage that ends with the same address.
	}
	if !shouldObserve || !previous.route.Local.IsValid() {
		return false
	}
	observation := t.observeAddress(ctx, previous.coordinator)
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
	if !d.lastCheck.IsZero() && now.Sub(d.lastCheck) > minSuspendDuration {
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
