package scenario

import (
	"net/netip"

	"pollen/internal/protocol/wire"
)

// DescribeRoute returns the parts of a member's route that decide whom it can connect to.
func (p *Plan) DescribeRoute(m *Member) (route wire.Route) {
	if m.NAT == NATNone {
		return wire.Route{Reachability: wire.Public}
	}
	class := p.Scenario.NAT.ListClasses()[m.RouterClass]
	keepsTCPPort := class.PortAllocation == AllocationPreserving && class.Proxy == "" && !p.Scenario.NAT.RandomTCPPorts
	switch {
	case m.NAT == NATUDPBlocked && keepsTCPPort && p.Scenario.NAT.Punching:
		return wire.Route{Reachability: wire.TCPOnly}
	case m.NAT == NATUDPBlocked || !p.Scenario.NAT.Punching:
		return wire.Route{Reachability: wire.Restricted}
	case m.NAT == NATSymmetric:
		route.Reachability = wire.Symmetric
	case class.Filtering == AddressAndPortDependent:
		route.Reachability = wire.Punchable
	default:
		route.Reachability = wire.Permissive
	}
	if keepsTCPPort {
		route.Public = netip.AddrPortFrom(netip.IPv4Unspecified(), 1)
		route.Local = route.Public
	}
	if m.HasIPv6 {
		route.IPv6 = netip.AddrPortFrom(netip.IPv6Loopback(), 1)
	}
	return route
}
