package nat

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"pollen/internal/protocol/wire"
)

// Observation is what a node that stands in for the coordinators has told a member.
type Observation struct {
	StandIn netip.AddrPort
	// Address is the source address of the member's connection to StandIn.
	Address netip.Addr
	// IsServer reports that StandIn answers requests for the address of the UDP socket.
	IsServer bool
}

// AdaptRoute moves the last route to the address of observation. Only a coordinator takes part in the tests of
// DiscoverRoute, so the class stays, except that a public member behind another router is no longer public.
// hasMoved reports that the public address has changed.
func (t *Traversal) AdaptRoute(ctx context.Context, observation Observation) (route wire.Route, hasMoved bool) {
	previous, port := t.location.Load(), t.config.Address.Port()
	// A member could otherwise have this one dial loopback and private addresses.
	_, isInScope := wire.Route{Public: netip.AddrPortFrom(observation.Address, port)}.RemoveInnerAddresses(previous.route)
	if !isInScope || observation.Address.BitLen() != previous.route.Public.Addr().BitLen() {
		return previous.route, false
	}
	next := &location{coordinator: observation.StandIn, source: t.findSourceAddress(observation.StandIn), ipv6Source: t.findIPv6Source()}
	next.discoveryTime, next.testedPort = time.Now(), t.forwarding.getPort()
	next.allocation, next.observers = previous.allocation, previous.observers
	next.route = moveRoute(previous.route, observation.Address, netip.AddrPortFrom(next.source, port))
	if next.route.Reachability != wire.Public && next.ipv6Source.IsValid() {
		next.route.IPv6 = netip.AddrPortFrom(next.ipv6Source, port)
	}
	if observation.IsServer && next.route.UDP.IsValid() {
		next.route.UDP = cmp.Or(t.requestObservation(ctx, kindObserve, observation.StandIn, unlikelyAnswerTimeout), next.route.UDP)
	}
	t.restoreLocation(next)
	return next.route, previous.route.Public.Addr() != observation.Address
}

// moveRoute returns previous, without IPv6, for a member that listens at local and is seen at public.
func moveRoute(previous wire.Route, public netip.Addr, local netip.AddrPort) wire.Route {
	route := wire.Route{Reachability: previous.Reachability}
	if local.Addr() != public {
		route.Local = local
	}
	isSameSocket := previous.Local == route.Local && cmp.Or(previous.Local, previous.Public).Port() == local.Port()
	moveAddress := func(address netip.AddrPort) netip.AddrPort {
		if isSameSocket && address.IsValid() {
			return netip.AddrPortFrom(public, address.Port())
		}
		return netip.AddrPortFrom(public, local.Port())
	}
	if previous.Reachability == wire.Public && route.Local.IsValid() && !isSameSocket {
		route.Reachability = wire.Punchable // It reaches public members whatever its class is, and most routers allow a punch.
	}
	route.Public, route.AcceptsPort443 = moveAddress(previous.Public), previous.AcceptsPort443 && route.Reachability == wire.Public
	if previous.UDP.IsValid() || route.Reachability != previous.Reachability {
		route.UDP = moveAddress(previous.UDP)
	}
	return route
}
