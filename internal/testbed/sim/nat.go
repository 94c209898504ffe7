package sim

import (
	"net/netip"

	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/scenario"
)

// describeRoute returns the parts of a member's route that decide whom it can connect to.
func (s *swarm) describeRoute(m *scenario.Member) (route wire.Route) {
	switch {
	case m.NAT == scenario.NATNone:
		return wire.Route{Reachability: wire.Public}
	case m.NAT == scenario.NATUDPBlocked || !s.plan.Scenario.NAT.Punching:
		return wire.Route{Reachability: wire.Restricted}
	case m.NAT == scenario.NATSymmetric:
		route.Reachability = wire.Symmetric
	case s.plan.Scenario.NAT.ListClasses()[m.RouterClass].Filtering == scenario.AddressAndPortDependent:
		route.Reachability = wire.Punchable
	default:
		route.Reachability = wire.Permissive
	}
	if m.HasIPv6 {
		route.IPv6 = netip.AddrPortFrom(netip.IPv6Loopback(), 1)
	}
	return route
}

// canTraverse reports whether the routers allow a connection from one member to another. Whether a
// hole punch works is a fixed property of the pair.
func (s *swarm) canTraverse(from, to *member) bool {
	dialer, listener := from.plan, to.plan
	if dialer.NAT == scenario.NATNone || listener.NAT == scenario.NATNone || dialer.Router == listener.Router {
		return true
	}
	return from.route.CanConnect(to.route) && s.plan.CanPunch(dialer.Router, listener.Router)
}
