package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat"
)

func TestImmediateRedialKeepsTheListeningPort(t *testing.T) {
	members := startMembers(t, wire.Public, wire.Public)
	for round := range 24 {
		source := members[round/2%2]
		initiated, accepted := connectMembers(t, source, members[1-round/2%2])
		if actual := accepted.RemoteAddress(); runtime.GOOS == "linux" && actual != source.Address() {
			t.Fatalf("round %d: source is %s, expected %s", round, actual, source.Address())
		}
		expectDelivery(t, initiated, accepted)
		ends := []*Conn{initiated, accepted}
		ends[round%2].shutDown()
		ends[1-round%2].shutDown()
	}
}

func TestRestartOnTheSamePort(t *testing.T) {
	for name, classes := range paths {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, classes...)
			_, accepted := connectMembers(t, members[0], members[1])
			config := Config{Identity: members[0].config.Identity, Address: members[0].Address().String()}
			if _, err := Listen(config); err == nil {
				t.Fatal("a second endpoint could listen on a port in use")
			}
			accepted.shutDown()
			requireNoError(t, members[0].Close())
			restarted := startEndpoint(t, config)
			restarted.SetRoute(members[0].Route())
			initiated, accepted := connectMembers(t, restarted, members[1])
			expectDelivery(t, initiated, accepted)
		})
	}
}

func TestSimultaneousDialsConnect(t *testing.T) {
	for range 30 {
		members := startMembers(t, wire.Public, wire.Public)
		ctx := newTestContext(t)
		var dials sync.WaitGroup
		var conns [2]*Conn
		var failures [2]error
		for side := range members {
			dials.Go(func() { conns[side], failures[side] = connectWithSignal(ctx, members[side], members[1-side]) })
		}
		dials.Wait()
		for side, conn := range conns {
			if conn != nil {
				expectDelivery(t, conn, acceptPartnerOf(t, members[1-side], conn))
			} else if conns[1-side] == nil || !errors.Is(failures[side], ErrAlreadyConnected) {
				t.Fatalf("errors = %v, expected at most one ErrAlreadyConnected", failures)
			}
		}
	}
}

func TestSeveralConnectionsToOneServer(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			probe, err := net.Listen("tcp", address)
			if err != nil {
				t.Skipf("the address family is unavailable: %v", err)
			}
			requireNoError(t, probe.Close())
			authority := identitytest.NewAuthority(t)
			origin := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin), Address: address})
			member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1), Address: address})
			for range 3 {
				initiated, accepted := dialEndpoint(t, member, origin)
				expectDelivery(t, accepted, initiated)
			}
		})
	}
}

func TestConnectRefusals(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Restricted, wire.Public)
	ctx := newTestContext(t)
	if _, err := connectWithSignal(ctx, members[0], members[1]); !errors.Is(err, ErrUnreachable) {
		t.Errorf("punchable to restricted: error = %v, expected ErrUnreachable", err)
	}
	if _, err := members[0].Connect(ctx, 9, members[2].Route(), nil); err == nil {
		t.Error("Connect to member 9 accepted member 3")
	}
	if _, err := connectWithSignal(ctx, members[0], startMembers(t, wire.Public)[0]); !errors.Is(err, identity.ErrWrongOperator) {
		t.Errorf("another operator's member: error = %v, expected ErrWrongOperator", err)
	}
}

func TestLostSignalIsRepeated(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	ctx, signalCount := newTestContext(t), 0
	initiated, err := members[0].Connect(ctx, 2, members[1].Route(), func() error {
		signalCount++
		if signalCount == 2 {
			go func() { _ = members[1].Answer(ctx, 1, members[0].Route()) }()
		}
		return nil
	})
	requireNoError(t, err)
	expectDelivery(t, initiated, acceptPartnerOf(t, members[1], initiated))
}

func TestAnswerToAPreviousAddressDoesNotBlockTheCurrentOne(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	previous, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer previous.Close()
	previousRoute := wire.Route{Reachability: wire.Punchable, UDP: host.ConvertAddress(previous.LocalAddr())}
	go func() { _ = members[1].Answer(t.Context(), 1, previousRoute) }()
	_, err = previous.Read(make([]byte, nat.DatagramBytes))
	requireNoError(t, err)
	initiated, accepted := connectMembers(t, members[0], members[1])
	expectDelivery(t, initiated, accepted)
}

func TestMembersBehindOneRouterUseLocalAddresses(t *testing.T) {
	members := startMembers(t, wire.Restricted, wire.Restricted)
	for _, member := range members {
		member.SetRoute(wire.Route{Reachability: wire.Restricted, Public: netip.MustParseAddrPort("127.9.9.9:1"), Local: member.Address()})
	}
	if !members[0].traversal.ConfirmLocalAddress(newTestContext(t), 2, members[1].Address()) {
		t.Error("member 2 did not answer at its local address")
	}
	initiated, accepted := connectMembers(t, members[0], members[1])
	expectDelivery(t, initiated, accepted)
}

func TestLocalAddressOfAnotherServiceIsNotDialled(t *testing.T) {
	members := startMembers(t, wire.Symmetric, wire.Symmetric)
	service, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	route := wire.Route{Reachability: wire.Symmetric, Public: netip.MustParseAddrPort("127.9.9.9:1"), Local: members[0].Address()}
	members[0].SetRoute(route)
	route.Local = service.Addr().(*net.TCPAddr).AddrPort()
	errNoSignal := errors.New("no signal")
	if _, err := members[0].Connect(t.Context(), 2, route, func() error { return errNoSignal }); !errors.Is(err, errNoSignal) {
		t.Errorf("actual error %v, expected that of the punch", err)
	}
	marker, err := net.Dial("tcp", route.Local.String())
	if err != nil {
		t.Fatal(err)
	}
	defer marker.Close()
	first, err := service.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if actual := first.RemoteAddr().String(); actual != marker.LocalAddr().String() {
		t.Errorf("the service got a connection from %s, expected none from the member at %s", actual, members[0].Address())
	}
}

func TestMemberWithoutUDPDialsALocalAddressUnconfirmed(t *testing.T) {
	members := startMembers(t, wire.Restricted, wire.Restricted)
	service, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}) // It answers no datagram.
	requireNoError(t, err)
	defer service.Close()
	route := wire.Route{Reachability: wire.Restricted, Public: netip.MustParseAddrPort("127.9.9.9:1"), Local: members[0].Address()}
	members[0].SetRoute(route)
	route.Local = service.Addr().(*net.TCPAddr).AddrPort()
	ctx := newTestContext(t)
	defer wait.StartTask(ctx, func(ctx context.Context) {
		for ctx.Err() == nil { // A busy machine can pass localDialTimeout before the dial.
			_, _ = members[0].Connect(ctx, 2, route, func() error { return errors.New("no signal") })
		}
	})()
	requireNoError(t, service.SetDeadline(time.Now().Add(testTimeout)))
	conn, err := service.Accept()
	requireNoError(t, err)
	conn.Close()
}

func TestForcedQUICConnectsEveryPair(t *testing.T) {
	t.Setenv("POLLEN_FORCE_QUIC", "true")
	for _, source := range []wire.Reachability{wire.Public, wire.Punchable} {
		for _, target := range []wire.Reachability{wire.Public, wire.Punchable} {
			members := startMembers(t, source, target)
			initiated, accepted := connectMembers(t, members[0], members[1])
			if initiated.NetConn() != nil {
				t.Errorf("%s to %s: actual TCP, expected QUIC", source, target)
			}
			expectDelivery(t, initiated, accepted)
		}
	}
}

func TestLimitsRefuseTheThirdConnection(t *testing.T) {
	for name, limits := range map[string]Limits{
		"open connections":       {Connections: 2, Handshakes: 10, DialsPerSecond: 100},
		"connections per second": {Connections: 10, Handshakes: 2, DialsPerSecond: 0.001},
	} {
		t.Run(name, func(t *testing.T) {
			authority := identitytest.NewAuthority(t)
			origin := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin)})
			member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1), Limits: limits})
			dialEndpoint(t, member, origin)
			dialEndpoint(t, member, origin)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := member.Dial(ctx, origin.Address().String()); err == nil {
				t.Errorf("the third Dial succeeded under %+v", limits)
			}
		})
	}
}

// BenchmarkIdleConnections reports the heap of both ends together.
func BenchmarkIdleConnections(b *testing.B) {
	authority := identitytest.NewAuthority(b)
	origin := startEndpoint(b, Config{Identity: identitytest.NewServer(b, authority, identity.RoleOrigin)})
	client := startEndpoint(b, Config{Identity: identitytest.NewServer(b, authority, identity.RoleFeed)})
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	initialBytes := measureHeap()
	for b.Loop() {
		initiated, accepted := dialEndpoint(b, client, origin)
		expectDelivery(b, initiated, accepted)
	}
	b.ReportMetric((measureHeap()-initialBytes)/float64(b.N), "heap-bytes/pair")
}
