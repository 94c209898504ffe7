package sim

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/scenario"
)

// portSearchDuration is the mean through the kernel's NAT. The budget of router entries is not modelled.
const portSearchDuration = 500 * time.Millisecond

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
	pair := rand.NewPCG(s.plan.Scenario.Seed, uint64(min(dialer.Router, listener.Router))<<32|uint64(max(dialer.Router, listener.Router)))
	return from.route.CanConnect(to.route) && rand.New(pair).Float64() < s.plan.Scenario.NAT.PunchSuccess
}
