package nat

import (
	"net/netip"
	"testing"

	"pollen/internal/protocol/wire"
)

func TestMovedRouteKeepsWhatStillHolds(t *testing.T) {
	address := netip.MustParseAddrPort
	home, moved, otherHome := address("192.168.1.2:7400"), address("203.0.113.9:7400"), address("10.0.0.5:7400")
	for name, test := range map[string]struct {
		previous, expected wire.Route
		local              netip.AddrPort
	}{
		"public without NAT": {previous: wire.Route{Public: publicAddress}, local: moved, expected: wire.Route{Public: moved}},
		"forwarded port": {
			previous: wire.Route{Public: address("198.51.100.1:9000"), Local: home}, local: home, expected: wire.Route{Public: address("203.0.113.9:9000"), Local: home},
		},
		"public behind another router": {
			previous: wire.Route{Public: address("198.51.100.1:9000"), Local: home}, local: otherHome,
			expected: wire.Route{Reachability: wire.Punchable, Public: moved, UDP: moved, Local: otherHome},
		},
		"another listening port": {
			previous: wire.Route{Reachability: wire.Symmetric, Public: address("198.51.100.1:1"), UDP: address("198.51.100.1:2"), Local: address("192.168.1.2:7300")}, local: home,
			expected: wire.Route{Reachability: wire.Symmetric, Public: moved, UDP: moved, Local: home},
		},
	} {
		if actual := moveRoute(test.previous, moved.Addr(), test.local); actual != test.expected {
			t.Errorf("%s: actual %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestStandInCannotNarrowTheScopeOfTheAddress(t *testing.T) {
	for address, isAccepted := range map[string]bool{"203.0.113.9": true, "192.168.1.2": false, "127.0.0.1": false, "2001:db8::2": false, "": false} {
		m := newMember(t)
		m.SetRoute(wire.Route{Reachability: wire.Punchable, Public: publicAddress, UDP: publicAddress, Local: localAddress})
		observed, _ := netip.ParseAddr(address)
		route, hasMoved := m.AdaptRoute(t.Context(), Observation{StandIn: originAddress, Address: observed})
		if hasMoved != isAccepted || (route.Public != publicAddress) != isAccepted {
			t.Errorf("address %q: actual route %+v and hasMoved %t, expected a change: %t", address, route, hasMoved, isAccepted)
		}
	}
}

func TestRestoredRouteThatWasMappedRequestsItsMapping(t *testing.T) {
	for reachability, expected := range map[wire.Reachability]int{wire.Public: 1, wire.Punchable: 0} {
		m := newMember(t) // It does not run, so the request reaches no router.
		m.config.PortMapping = true
		m.SetRoute(wire.Route{Reachability: reachability, Public: publicAddress, Local: localAddress})
		if actual := len(m.forwarding.requested); actual != expected {
			t.Errorf("%v: actual %d requests, expected %d", reachability, actual, expected)
		}
	}
}
