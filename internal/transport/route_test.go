package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// connectToCoordinator returns both ends of a member's connection to a coordinator.
func connectToCoordinator(t *testing.T) (initiated, accepted *Conn) {
	t.Helper()
	authority := identitytest.NewAuthority(t)
	coordinator := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator)})
	return dialEndpoint(t, startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)}), coordinator)
}

// startShiftedObserver sees every source port increased by portShift, as through a symmetric NAT.
func startShiftedObserver(t *testing.T, portShift uint16) string {
	t.Helper()
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, socket.Close()) })
	go func() {
		buffer := make([]byte, datagramBytes)
		for {
			_, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			answer, _ := decodeDatagram(buffer)
			answer.kind, answer.address = kindObserved, netip.AddrPortFrom(source.Addr(), source.Port()+portShift)
			_, _ = socket.WriteToUDPAddrPort(answer.encode(), source)
		}
	}()
	return socket.LocalAddr().String()
}

func TestDialBackReachesOnlyTheRequester(t *testing.T) {
	initiated, accepted := connectToCoordinator(t)
	result := make(chan error, 1)
	go func() {
		_, err := accepted.Receive()
		result <- err
	}()
	member, otherMember := initiated.endpoint, startMembers(t, wire.Public)[0]
	if !member.requestDialBack(t.Context(), initiated, member.Address().Port(), false) {
		t.Error("the listening port was not reached")
	}
	if member.requestDialBack(t.Context(), initiated, otherMember.Address().Port(), true) {
		t.Error("another member's port counted as reachable")
	}
	requireNoError(t, initiated.Send(&wire.DialBack{Port: member.Address().Port()}))
	if err := <-result; !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("third request: error = %v, expected ErrMalformed", err)
	}
}

func TestDiscoverRouteComparesTwoViews(t *testing.T) {
	for portShift, expected := range []wire.Reachability{wire.Permissive, wire.Restricted} {
		// The coordinator is not in Receive, so no dial-back arrives.
		initiated, _ := connectToCoordinator(t)
		member := initiated.endpoint
		route := member.DiscoverRoute(t.Context(), initiated, netip.MustParseAddrPort("127.9.9.9:1"), startShiftedObserver(t, uint16(portShift)))
		if route.Reachability != expected || route.Local != member.Address() || route != member.Route() {
			t.Errorf("port shift %d: route = %+v, expected a %s one with the local address", portShift, route, expected)
		}
	}
}

func TestChangedExternalAddressClosesConnections(t *testing.T) {
	t.Parallel()
	initiated, _ := connectToCoordinator(t)
	member := initiated.endpoint
	changed := member.NetworkChanged()
	member.location.Store(&location{
		route:       wire.Route{Reachability: wire.Punchable, UDP: netip.MustParseAddrPort("127.9.9.9:1"), Local: member.Address()},
		coordinator: initiated.RemoteAddress(),
		source:      member.Address().Addr(),
	})
	select {
	case <-changed:
	case <-time.After(testTimeout):
		t.Fatal("the change was not announced")
	}
	if _, err := initiated.Receive(); !errors.Is(err, ErrNetworkChanged) {
		t.Errorf("Receive() error = %v, expected ErrNetworkChanged", err)
	}
}

func TestAddressChangeSeenByTheCoordinatorClosesOtherConnections(t *testing.T) {
	t.Parallel()
	authority := identitytest.NewAuthority(t)
	server := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator)})
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	other, _ := dialEndpoint(t, member, server)
	coordinator, _ := dialEndpoint(t, member, server)
	for range 2 {
		member.DiscoverRoute(t.Context(), coordinator, member.Address())
		if other.IsClosed() {
			t.Fatal("a connection was closed although the public address is unchanged")
		}
	}
	member.DiscoverRoute(t.Context(), coordinator, netip.MustParseAddrPort("127.9.9.9:1"))
	if err := other.Send(&wire.Close{}); !errors.Is(err, ErrNetworkChanged) || coordinator.IsClosed() {
		t.Errorf("Send() error = %v, coordinator closed = %t; expected ErrNetworkChanged and false", err, coordinator.IsClosed())
	}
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
