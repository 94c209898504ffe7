package transport

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/transport/dial"
	"pollen/internal/transport/portmap"
)

const (
	// observationTimeout ends the wait for a server's answer where UDP is blocked.
	observationTimeout = 2 * time.Second
	// maxObserverCount servers are asked, and two answers decide.
	maxObserverCount = 3
	// maxSequentialGap is the largest distance between two mappings of a NAT that counts as sequential.
	maxSequentialGap = 64
	// ipv6RouteProbe is a documentation address, used only to look up the default route.
	ipv6RouteProbe = "[2001:db8::1]:9"
)

// location is what a member knows about its own addresses.
type location struct {
	route         wire.Route
	coordinator   netip.AddrPort
	source        netip.Addr // the local address of packets to coordinator
	discoveryTime time.Time
	classification
	isFirst bool // of this process
}

// classification is what the tests of a route reveal beyond its class.
type classification struct {
	// isInconclusive reports that the class rests on a missing answer, which an outage could explain.
	isInconclusive bool
	// isSequential reports a symmetric NAT whose next port is predictable.
	isSequential bool
	// observers are the servers that were asked for the UDP address.
	observers []netip.AddrPort
}

// Route returns the result of the last DiscoverRoute or SetRoute.
func (e *Endpoint) Route() wire.Route { return e.location.Load().route }

// SetRoute restores a route from before a restart, for use until a coordinator answers.
func (e *Endpoint) SetRoute(route wire.Route) { e.location.Store(&location{route: route}) }

// DiscoverRoute determines how other members reach this one. observed is the
// source address that coordinator sees; the coordinator must be in Receive.
// Comparing its observation with those of otherServers, as HOST:PORT, reveals a
// symmetric NAT.
func (e *Endpoint) DiscoverRoute(ctx context.Context, coordinator *Conn, observed netip.AddrPort, otherServers ...string) wire.Route {
	port, source := e.address.Port(), e.findSourceAddress(coordinator.remoteAddress)
	route := wire.Route{Public: netip.AddrPortFrom(observed.Addr().Unmap(), port)}
	if source != route.Public.Addr() {
		route.Local = netip.AddrPortFrom(source, port)
	}
	var details classification
	// A member in the coordinator's own private network needs no test.
	if route.Local.IsValid() || isGlobal(source) {
		details = e.classifyRoute(ctx, coordinator, otherServers, &route)
	}
	if previous := e.Route(); previous.Public.IsValid() && (ctx.Err() != nil || coordinator.IsClosed()) {
		return previous // classifyRoute was interrupted, so route may be wrong.
	}
	previous := e.location.Swap(&location{route, coordinator.remoteAddress, source, time.Now(), details, !e.hasDiscovered.Swap(true)})
	// A reset from the coordinator can lead here before monitorNetwork has seen the new address.
	if previous.coordinator == coordinator.remoteAddress && previous.route.Public.Addr() != route.Public.Addr() {
		e.abortConnections(coordinator)
	}
	return route
}

func (e *Endpoint) classifyRoute(ctx context.Context, coordinator *Conn, otherServers []string, route *wire.Route) classification {
	isPermissive := sync.OnceValue(func() bool { return e.acceptsOtherPorts(ctx, coordinator.remoteAddress) })
	if route.Local.IsValid() {
		e.startTask(func() { isPermissive() }) // Its timeout overlaps that of the dial-back.
	}
	port, isReachable := e.findReachablePort(ctx, coordinator, route.Local.IsValid(), isPermissive)
	if isReachable {
		route.Public = netip.AddrPortFrom(route.Public.Addr(), port)
		return classification{}
	}
	if source := e.findSourceAddress(netip.MustParseAddrPort(ipv6RouteProbe)); source.Is6() && isGlobal(source) {
		route.IPv6 = netip.AddrPortFrom(source, e.address.Port())
	}
	observers := e.resolveObservers(ctx, coordinator.remoteAddress, otherServers)
	details := classifyMapping(e.collectObservedAddresses(ctx, observers), route)
	details.observers = observers
	if route.Reachability == wire.Punchable && isPermissive() {
		route.Reachability = wire.Permissive
	}
	// A firewall, perhaps waiting for the user's consent, or an outage may have stopped a dial-back without NAT or to a mapped port.
	details.isInconclusive = details.isInconclusive || !route.Local.IsValid() || e.mappedPort.Load() != 0
	return details
}

// classifyMapping sets the class and the UDP address of route, whose Public has the listening port.
func classifyMapping(observations []netip.AddrPort, route *wire.Route) (details classification) {
	route.Reachability = wire.Restricted
	if len(observations) == 0 {
		return classification{isInconclusive: true}
	}
	first, last := observations[0], observations[len(observations)-1]
	route.UDP = first
	switch {
	case len(observations) == 1 && first.Port() != route.Public.Port():
		details.isInconclusive = true // Only a preserved port would be evidence of a stable mapping.
	case first == last:
		route.Reachability = wire.Punchable
	case first.Addr() == route.Public.Addr() && last.Addr() == first.Addr(): // Probes go to that address only.
		route.Reachability = wire.Symmetric
		details.isSequential = min(first.Port()-last.Port(), last.Port()-first.Port()) <= maxSequentialGap
	}
	return details
}

// findReachablePort returns an external port at which inbound TCP arrives.
func (e *Endpoint) findReachablePort(ctx context.Context, coordinator *Conn, isTranslated bool, isPermissive func() bool) (uint16, bool) {
	mappedPort := uint16(e.mappedPort.Load())
	port, isUnmapped := cmp.Or(mappedPort, e.address.Port()), isTranslated && mappedPort == 0
	// If the connection to the coordinator left from the listening port, a NAT that
	// filters by address alone admits the dial-back, but no member.
	mayBeMisleading := isUnmapped && canSharePort
	if e.requestDialBack(ctx, coordinator, port, isUnmapped) && (!mayBeMisleading || !isPermissive()) {
		return port, true
	}
	if !e.config.PortMapping || !isTranslated || mappedPort != 0 {
		return 0, false
	}
	mapping, err := portmap.Add(ctx, e.address.Port())
	if err != nil {
		return 0, false // Most routers have port mapping switched off.
	}
	e.mappedPort.Store(uint32(mapping.ExternalPort()))
	e.startTask(func() { e.maintainMapping(mapping) })
	return mapping.ExternalPort(), e.requestDialBack(ctx, coordinator, mapping.ExternalPort(), false)
}

func (e *Endpoint) maintainMapping(mapping *portmap.Mapping) {
	_ = mapping.Maintain(e.ctx) // A mapping that cannot be deleted expires.
	e.mappedPort.Store(0)
	e.networkChanged.Notify()
}

// resolveObservers returns distinct servers of the coordinator's address family. Of
// a host's addresses it prefers the coordinator's, which is known to work.
func (e *Endpoint) resolveObservers(ctx context.Context, coordinator netip.AddrPort, otherServers []string) []netip.AddrPort {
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
		addresses, err := dial.Dialer{LookupIP: e.config.Host.Network.LookupNetIP}.ResolveAddress(ctx, network, server)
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
func (e *Endpoint) collectObservedAddresses(ctx context.Context, observers []netip.AddrPort) (observations []netip.AddrPort) {
	if e.startQUIC() != nil {
		return nil
	}
	// A mapping of the device's previous address may occupy its port towards the first
	// observer. The NAT then assigns another, which it reuses only for later destinations.
	e.sendDatagram(datagramID{kind: kindOpen}, observers[0])
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan netip.AddrPort, len(observers))
	for _, observer := range observers {
		requests.Go(func() { results <- e.observeAddress(ctx, observer) })
	}
	for pending := len(observers); pending > 0 && len(observations) < 2; pending-- {
		if observation := <-results; observation.IsValid() {
			observations = append(observations, observation)
		}
	}
	return observations
}

// observeAddress returns the UDP socket's address as observer sees it, or zero without an answer.
func (e *Endpoint) observeAddress(ctx context.Context, observer netip.AddrPort) netip.AddrPort {
	return e.requestObservation(ctx, kindObserve, observer, observationTimeout)
}

// acceptsOtherPorts reports whether the NAT passes a datagram from a port of observer that was never contacted.
func (e *Endpoint) acceptsOtherPorts(ctx context.Context, observer netip.AddrPort) bool {
	return e.requestObservation(ctx, kindTestFilter, observer, unlikelyAnswerTimeout).IsValid()
}

func (e *Endpoint) requestObservation(ctx context.Context, kind datagramKind, observer netip.AddrPort, timeout time.Duration) netip.AddrPort {
	if e.startQUIC() != nil {
		return netip.AddrPort{}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answerID := datagramID{kindObserved, rand.Uint64()}
	answer, _ := e.datagrams.addWaiter(answerID)
	defer e.datagrams.removeWaiter(answerID)
	observation, _ := repeatUntilDelivery(ctx, answer, func(int) error {
		e.sendDatagram(datagramID{kind, answerID.key}, observer)
		return nil
	})
	return observation
}

// findSourceAddress returns the local address for packets to target, or zero
// without a route. It sends nothing.
func (e *Endpoint) findSourceAddress(target netip.AddrPort) netip.Addr {
	if !e.address.Addr().IsUnspecified() {
		return e.address.Addr()
	}
	return e.config.Host.Network.FindSourceAddress(target)
}

func isGlobal(address netip.Addr) bool { return address.IsGlobalUnicast() && !address.IsPrivate() }
