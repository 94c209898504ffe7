package scenario

import (
	"net/netip"

	"pollen/internal/protocol/wire"
)

// DescribeRoute returns the parts of a member's route that decide whom it can connect to.
func (p *Plan) DescribeRoute(m *Member) (route wire.Route) {
	switch {
	case m.NAT == NATNone:
		return wire.Route{Reachability: wire.Public}
	case m.NAT == NATUDPBlocked || !p.Scenario.NAT.Punching:
		return wire.Route{Reachability: wire.Restricted}
	case m.NAT == NATSymmetric:
		route.Reachability = wire.Symmetric
	case p.Scenario.NAT.ListClasses()[m.RouterClass].Filtering == AddressAndPortDependent:
		route.Reachability = wire.Punchable
	default:
		route.Reachability = wire.Permissive
	}
	if m.HasIPv6 {
		route.IPv6 = netip.AddrPortFrom(netip.IPv6Loopback(), 1)
	}
	return route
}
