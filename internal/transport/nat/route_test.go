package nat

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/wire"
)

func TestDiscoverRouteComparesTwoViews(t *testing.T) {
	for name, test := range map[string]struct {
		secondView string
		expected   wire.Reachability
	}{
		"same":            {"198.51.100.1:7400", wire.Permissive},
		"another port":    {"198.51.100.1:7401", wire.Symmetric},
		"another address": {"198.51.100.2:7400", wire.Restricted},
	} {
		synctest.Test(t, func(t *testing.T) {
			member := startMember(t)
			member.views.Store(originAddress, netip.MustParseAddrPort(test.secondView))
			if route := member.register(t); route.Reachability != test.expected || route.Local != localAddress || route != member.Route() {
				t.Errorf("%s: route = %+v, expected a %s one with the local address", name, route, test.expected)
			}
		})
	}
}

func TestChangedAddressClosesTheConnectionsThatUsedIt(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testMember)
		expected []string
	}{
		"external port": {func(m *testMember) { m.views.Store(coordinatorAddress, netip.MustParseAddrPort("198.51.100.1:9")) }, []string{"all"}},
		"temporary IPv6 address while trading": {func(m *testMember) {
			m.isTrading.Store(true)
			m.ipv6Source.Store(netip.MustParseAddr("2001:db8::3"))
		}, []string{"IPv6"}},
		"late port mapping": {func(m *testMember) { m.forwarding.externalPort.Store(7400) }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			member := startMember(t)
			member.register(t)
			if member.waitForChange(time.Second) {
				t.Fatalf("%s: a change was announced before there was one", name)
			}
			test.change(member)
			if !member.waitForChange(3 * time.Second) {
				t.Fatalf("%s: the change was not announced", name)
			}
			if route := member.register(t); route.IPv6.Addr() != member.ipv6Source.Load() || member.waitForChange(20*time.Second) {
				t.Errorf("%s: the route %+v is outdated after a discovery", name, route)
			}
			var actual []string
			for len(member.aborts) > 0 {
				actual = append(actual, <-member.aborts)
			}
			if !slices.Equal(actual, test.expected) {
				t.Errorf("%s: actual closed connections %q, expected %q", name, actual, test.expected)
			}
		})
	}
}

// The port is open because the mapping of a killed process has not expired yet.
func TestMemberThatIsReachedThroughNATStillRequestsAMapping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := newMember(t)
		member.config.PortMapping, member.isForwarded = true, true
		if route := member.register(t); route.Reachability != wire.Public || len(member.forwarding.requested) == 0 {
			t.Errorf("actual class %s and %d requests, expected public and 1", route.Reachability, len(member.forwarding.requested))
		}
	})
}

func TestChangeDetector(t *testing.T) {
	const alive, silence, long, resumed = activityReceiving, activityIdle, activityLongIdle, activityResumed
	for name, test := range map[string]struct {
		jump        time.Duration // before the second check
		writeCounts []uint64
		expected    []activity
	}{
		"suspend":                    {10 * time.Minute, []uint64{1, 1, 1}, []activity{alive, resumed, long}},
		"suspend with buffered data": {10 * time.Minute, []uint64{1, 2, 2}, []activity{alive, alive, resumed}},
		"clock step while trading":   {time.Hour, []uint64{1, 2, 3, 4, 4}, []activity{alive, alive, alive, alive, silence}},
		"backward clock step":        {-time.Hour, []uint64{1, 1, 1, 1, 1}, []activity{alive, silence, long, silence, long}},
	} {
		var detector changeDetector
		var actual []activity
		now := time.Now()
		for index, writeCount := range test.writeCounts {
			now = now.Add(monitorInterval)
			if index == 1 {
				now = now.Add(test.jump)
			}
			actual = append(actual, detector.classifyActivity(now, writeCount))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: results = %v, expected %v", name, actual, test.expected)
		}
	}
}

func FuzzDecodeDatagram(f *testing.F) {
	f.Add(datagram{makePunchID(kindReady, 1, 2), netip.MustParseAddrPort("192.0.2.1:7400")}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, ok := decodeDatagram(data); ok && !bytes.Equal(decoded.encode(), data) {
			t.Errorf("%x encodes again as %x", data, decoded.encode())
		}
	})
}
