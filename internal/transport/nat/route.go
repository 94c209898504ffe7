package nat

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/dial"
	"pollen/internal/transport/nat/entries"
)

const (
	// observationTimeout ends the wait for a server's answer where UDP is blocked.
	observationTimeout = 2 * time.Second
	// maxObserverCount servers are asked, and two answers decide.
	maxObserverCount = 3
	// DialBackTimeout ends a coordinator's attempt to connect to a member.
	DialBackTimeout = 2500 * time.Millisecond
	// unlikelyAnswerTimeout ends the wait for a packet that a NAT has probably
	// dropped. It is two intercontinental round trips.
	unlikelyAnswerTimeout = 600 * time.Millisecond
	// ipv6RouteProbe is a documentation address, used only to look up the default route.
	ipv6RouteProbe = "[2001:db8::1]:9"
)

// Registration is a member's TCP connection to a coordinator.
type Registration struct {
	Coordinator netip.AddrPort
	// LocalPort is the connection's source port, and Observed is its source as the coordinator sees it.
	LocalPort uint16
	Observed  netip.AddrPort
	// SharesPort reports that the system lets connections leave from the listening port.
	SharesPort bool
	// OtherServers, as HOST:PORT, give a second view of the NAT.
	OtherServers []string
	// RequestDialBack reports whether the coordinator reaches the member at port before ctx ends.
	RequestDialBack func(ctx context.Context, port uint16) bool
	// OpenPort443 is the same for an additional listener on port 443.
	OpenPort443 func(ctx context.Context) bool
	// IsProxied reports that Coordinator and Observed are the two sides of a proxy.
	IsProxied, IsProxyMandatory bool
	IsClosed                    func() bool
}

// location is what a member knows about its own addresses.
type location struct {
	route         wire.Route
	coordinator   netip.AddrPort
	source        netip.Addr // the local address of packets to coordinator
	ipv6Source    netip.Addr // the global address of IPv6 packets, if any
	discoveryTime time.Time
	classification
	isFirst bool // of this process
}

// classification is what the tests of a route reveal beyond its class.
type classification struct {
	// isInconclusive reports that the class rests on a missing answer, which an outage could explain.
	isInconclusive bool
	// testedPort is the external port of the last dial-back, or 0 if the NAT forwarded none.
	testedPort uint16
	allocation portAllocation // of a symmetric NAT
	// observers are the servers that were asked for the UDP address.
	observers []netip.AddrPort
}

// Route returns the result of the last DiscoverRoute or SetRoute.
func (t *Traversal) Route() wire.Route { return t.location.Load().route }

// SetRoute restores a route from before a restart, for use until a coordinator answers.
// If the member is public behind a router, it asks for the mapping again, which the earlier process has deleted.
func (t *Traversal) SetRoute(route wire.Route) { t.restoreLocation(&location{route: route}) }

// restoreLocation stores a location whose route no coordinator has tested.
func (t *Traversal) restoreLocation(next *location) {
	t.location.Store(next)
	if next.route.Reachability == wire.Public && next.route.Local.IsValid() && t.config.PortMapping {
		t.forwarding.requested.Notify()
	}
}

// DiscoverRoute determines how other members reach this one. hasMoved reports that the
// public address has changed, so that connections older than registration are dead.
func (t *Traversal) DiscoverRoute(ctx context.Context, registration Registration) (route wire.Route, hasMoved bool) {
	port := t.config.Address.Port()
	next := &location{coordinator: registration.Coordinator, source: t.findSourceAddress(registration.Coordinator), ipv6Source: t.findIPv6Source()}
	next.route.Public = netip.AddrPortFrom(registration.Observed.Addr().Unmap(), port)
	if next.source != next.route.Public.Addr() {
		next.route.Local = netip.AddrPortFrom(next.source, port)
	}
	switch {
	case registration.IsProxied:
		next.route, next.isInconclusive = wire.Route{Reachability: wire.Restricted, Public: next.route.Public}, !registration.IsProxyMandatory
	case next.route.Local.IsValid() || isGlobal(next.source): // A member in the coordinator's own private network needs no test.
		t.classifyRoute(ctx, registration, next)
	}
	if previous := t.Route(); previous.Public.IsValid() && (ctx.Err() != nil || registration.IsClosed()) {
		return previous, false // classifyRoute was interrupted, so its result may be wrong.
	}
	next.discoveryTime, next.isFirst = time.Now(), !t.hasDiscovered.Swap(true)
	previous := t.location.Swap(next)
	// A reset from the coordinator can lead here before monitorNetwork has seen the new address.
	return next.route, previous.coordinator == next.coordinator && previous.route.Public.Addr() != next.route.Public.Addr()
}

// classifyRoute completes next, whose route has the public and the local address.
func (t *Traversal) classifyRoute(ctx context.Context, registration Registration, next *location) {
	route := &next.route
	var filterTest sync.WaitGroup
	defer filterTest.Wait()
	var acceptsOtherPorts bool
	// Its timeout overlaps that of the dial-back.
	startFilterTest := sync.OnceFunc(func() { filterTest.Go(func() { acceptsOtherPorts = t.acceptsOtherPorts(ctx, next.coordinator) }) })
	isPermissive := func() bool {
		startFilterTest()
		filterTest.Wait()
		return acceptsOtherPorts
	}
	if route.Local.IsValid() {
		startFilterTest()
	}
	var isReachable bool
	if next.testedPort, isReachable = t.findReachablePort(ctx, registration, route.Local.IsValid(), isPermissive); isReachable {
		route.Public = netip.AddrPortFrom(route.Public.Addr(), next.testedPort)
		// A router's mapping serves only its own port, and a server on this machine may need port 443.
		if t.forwarding.getPort() == 0 && route.Public.Addr() != next.coordinator.Addr() && registration.OpenPort443 != nil {
			ctx, cancel := context.WithTimeout(ctx, unlikelyAnswerTimeout)
			defer cancel()
			route.AcceptsPort443 = registration.OpenPort443(ctx)
		}
		return
	}
	if next.ipv6Source.IsValid() {
		route.IPv6 = netip.AddrPortFrom(next.ipv6Source, t.config.Address.Port())
	}
	next.observers = t.resolveObservers(ctx, next.coordinator, registration.OtherServers)
	isConclusive := classifyMapping(t.collectObservedAddresses(ctx, next.observers), route)
	switch {
	case route.Reachability == wire.Punchable && isPermissive():
		route.Reachability = wire.Permissive
	case route.Reachability == wire.Symmetric:
		next.allocation = estimateAllocation(t.samplePorts(ctx, next.observers, portSampleCount))
	}
	if registration.Observed.Port() != registration.LocalPort || !registration.SharesPort {
		// TCP leaves from other ports. This tells partners not to spend an entry on a TCP punch.
		route.Public = netip.AddrPortFrom(route.Public.Addr(), registration.Observed.Port())
	} else if route.Reachability == wire.Restricted && !t.tcpPunches.isFiltered(route.Public.Addr()) {
		route.Reachability = wire.TCPOnly
	}
	// A firewall, perhaps waiting for the user's consent, or an outage may have stopped a dial-back without NAT or to a mapped port.
	next.isInconclusive = !isConclusive || !route.Local.IsValid() || t.forwarding.getPort() != 0
}

// classifyMapping sets the class and the UDP address of route, whose Public has the listening port.
func classifyMapping(observations []netip.AddrPort, route *wire.Route) (isConclusive bool) {
	route.Reachability = wire.Restricted
	if len(observations) == 0 {
		return false
	}
	first, last := observations[0], observations[len(observations)-1]
	route.UDP = first
	switch {
	case len(observations) == 1 && first.Port() != route.Public.Port():
		return false // Only a preserved port would be evidence of a stable mapping.
	case first == last:
		route.Reachability = wire.Punchable
	case first.Addr() == route.Public.Addr() && last.Addr() == first.Addr(): // Probes go to that address only.
		route.Reachability = wire.Symmetric
	}
	return true
}

// findReachablePort returns an external port at which inbound TCP arrives.
func (t *Traversal) findReachablePort(ctx context.Context, registration Registration, isTranslated bool, isPermissive func() bool) (uint16, bool) {
	testPort := func(port uint16, timeout time.Duration) (uint16, bool) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return port, registration.RequestDialBack(ctx, port)
	}
	if mappedPort := t.forwarding.getPort(); mappedPort != 0 || !isTranslated {
		return testPort(cmp.Or(mappedPort, t.config.Address.Port()), DialBackTimeout)
	}
	// The connection to the coordinator left from the listening port, so a NAT that
	// filters by address alone admits the dial-back, but no member.
	if port, isReached := testPort(t.config.Address.Port(), unlikelyAnswerTimeout); isReached && !isPermissive() {
		if t.config.PortMapping {
			t.forwarding.requested.Notify() // The mapping of a killed process would expire unless it is renewed.
		}
		return port, true
	}
	if t.config.PortMapping {
		if mappedPort := t.forwarding.requestPort(ctx); mappedPort != 0 {
			return testPort(mappedPort, DialBackTimeout)
		}
	}
	return 0, false
}

// resolveObservers returns distinct servers of the coordinator's address family. Of
// a host's addresses it prefers the coordinator's, which is known to work.
func (t *Traversal) resolveObservers(ctx context.Context, coordinator netip.AddrPort, otherServers []string) []netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	network := "ip6"
	if coordinator.Addr().Is4() {
		network = "ip4"
	}
	observers := []netip.AddrPort{coordinator}
	for _, server := range otherServers {
		if len(observers) == maxObserverCount {
			break
		}
		addresses, err := dial.Dialer{LookupIP: t.config.Host.Network.LookupNetIP}.ResolveAddress(ctx, network, server)
		if err != nil {
			continue
		}
		index := slices.IndexFunc(addresses, func(address netip.AddrPort) bool { return address.Addr() == coordinator.Addr() })
		if observer := addresses[max(index, 0)]; !slices.Contains(observers, observer) {
			observers = append(observers, observer)
		}
	}
	return observers
}

// collectObservedAddresses returns the UDP socket's address as the first two observers to answer see it.
func (t *Traversal) collectObservedAddresses(ctx context.Context, observers []netip.AddrPort) (observations []netip.AddrPort) {
	// A mapping of the device's previous address may occupy its port towards the first
	// observer. The NAT then assigns another, which it reuses only for later destinations.
	_ = t.sendDatagram(entries.Server, datagramID{kind: kindOpen}, observers[0])
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan netip.AddrPort, len(observers))
	for _, observer := range observers {
		requests.Go(func() { results <- t.observeAddress(ctx, observer) })
	}
	for pending := len(observers); pending > 0 && len(observations) < 2; pending-- {
		if observation := <-results; observation.IsValid() {
			observations = append(observations, observation)
		}
	}
	return observations
}

// observeAddress returns the UDP socket's address as observer sees it, or zero without an answer.
func (t *Traversal) observeAddress(ctx context.Context, observer netip.AddrPort) netip.AddrPort {
	return t.requestObservation(ctx, kindObserve, observer, observationTimeout)
}

// acceptsOtherPorts reports whether the NAT passes a datagram from a port of observer that was never contacted.
func (t *Traversal) acceptsOtherPorts(ctx context.Context, observer netip.AddrPort) bool {
	return t.requestObservation(ctx, kindTestFilter, observer, unlikelyAnswerTimeout).IsValid()
}

func (t *Traversal) requestObservation(ctx context.Context, kind datagramKind, observer netip.AddrPort, timeout time.Duration) netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answerID := datagramID{kindObserved, rand.Uint64()}
	answer, _ := t.datagrams.AddWaiter(answerID)
	defer t.datagrams.RemoveWaiter(answerID)
	observation, _ := wait.RepeatUntilDelivery(ctx, answer, func(int) error {
		return t.sendDatagram(entries.Server, datagramID{kind, answerID.key}, observer)
	})
	return observation
}

// findSourceAddress returns the local address for packets to target, or zero
// without a route. It sends nothing.
func (t *Traversal) findSourceAddress(target netip.AddrPort) netip.Addr {
	if !t.config.Address.Addr().IsUnspecified() {
		return t.config.Address.Addr()
	}
	return t.config.Host.Network.FindSourceAddress(target)
}

// findIPv6Source returns the global address from which IPv6 packets leave, or zero.
func (t *Traversal) findIPv6Source() netip.Addr {
	if source := t.findSourceAddress(netip.MustParseAddrPort(ipv6RouteProbe)); source.Is6() && isGlobal(source) {
		return source
	}
	return netip.Addr{}
}

func isGlobal(address netip.Addr) bool { return address.IsGlobalUnicast() && !address.IsPrivate() }
