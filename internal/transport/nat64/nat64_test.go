package nat64

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"pollen/internal/platform/host"
)

// fakeNetwork has an IPv6 route, and answers every lookup with answer.
type fakeNetwork struct {
	host.Network
	hasIPv4     bool
	answer      []netip.Addr
	err         error
	lookupCount int
}

func (n *fakeNetwork) FindSourceAddress(target netip.AddrPort) netip.Addr {
	if target.Addr().Is4() && !n.hasIPv4 {
		return netip.Addr{}
	}
	return target.Addr()
}

func (n *fakeNetwork) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	n.lookupCount++
	return n.answer, n.err
}

func TestAddressesAreEmbeddedInEachLengthOfPrefix(t *testing.T) {
	target := netip.MustParseAddrPort("198.51.100.7:9")
	for answer, expected := range map[string]string{
		"2001:db8:c000:aa::":       "2001:db8:c633:6407::",
		"2001:db8:1c0:0:aa::":      "2001:db8:1c6:3364:7::",
		"2001:db8:1:c000:0:ab00::": "2001:db8:1:c633:64:700::",
		"2001:db8:1:2c0:0:aa::":    "2001:db8:1:2c6:33:6407::",
		"2001:db8:1:2:c0:0:aa00:0": "2001:db8:1:2:c6:3364:700:0",
		"64:ff9b::192.0.0.171":     "64:ff9b::198.51.100.7",
		"2001:db8::1":              "198.51.100.7",
		"::ffff:192.0.0.170":       "198.51.100.7",
	} {
		network := &Network{Network: &fakeNetwork{answer: []netip.Addr{netip.MustParseAddr(answer)}}}
		network.DiscoverPrefix(t.Context())
		mapped := network.MapAddress(target)
		if mapped.Addr() != netip.MustParseAddr(expected) || network.UnmapAddress(mapped) != target {
			t.Errorf("answer %s: actual %v and back %v, expected %s", answer, mapped, network.UnmapAddress(mapped), expected)
		}
	}
}

func TestPrefixFollowsTheNetwork(t *testing.T) {
	system := &fakeNetwork{}
	network := &Network{Network: system}
	answer := []netip.Addr{netip.MustParseAddr("64:ff9b::192.0.0.170")}
	for index, step := range []struct {
		system   fakeNetwork
		expected bool
	}{
		{fakeNetwork{answer: answer}, true},
		{fakeNetwork{err: &net.DNSError{IsTimeout: true}}, true},
		{fakeNetwork{err: &net.DNSError{IsNotFound: true}}, false},
		{fakeNetwork{answer: answer}, true},
		{fakeNetwork{answer: answer, hasIPv4: true}, false},
	} {
		*system = step.system
		if network.DiscoverPrefix(t.Context()); network.IsActive() != step.expected || (system.lookupCount == 0) != system.hasIPv4 {
			t.Errorf("step %d: active = %t after %d lookups, expected %t", index, network.IsActive(), system.lookupCount, step.expected)
		}
	}
}
