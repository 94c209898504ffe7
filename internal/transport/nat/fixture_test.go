package nat

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat/entries"
)

var (
	localAddress       = netip.MustParseAddrPort("192.168.1.2:7400")
	publicAddress      = netip.MustParseAddrPort("198.51.100.1:7400")
	coordinatorAddress = netip.MustParseAddrPort("192.0.2.1:7400")
	originAddress      = netip.MustParseAddrPort("192.0.2.2:7400")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testMember is a Traversal with its Endpoint, its network and the servers behind that.
type testMember struct {
	*Traversal
	host.Network
	views       sync.Map // It maps a server to the address that it observes, if not publicAddress.
	ipv6Source  atomic.Value
	isForwarded bool // The NAT forwards the TCP port, and filters UDP by port.
	isTrading   atomic.Bool
	socketCount atomic.Int64
	aborts      chan string
}

func newMember(t *testing.T) *testMember {
	t.Helper()
	m := &testMember{aborts: make(chan string, 8)}
	m.ipv6Source.Store(netip.MustParseAddr("2001:db8::2"))
	m.Traversal = New(Config{
		Identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), Host: host.Host{Network: m}, Endpoint: m,
		Address: netip.AddrPortFrom(netip.IPv6Unspecified(), localAddress.Port()),
		Entries: entries.OpenLimiter(host.Host{}, "", 1), MaxSearchSockets: 32,
	})
	return m
}

func startMember(t *testing.T) *testMember {
	t.Helper()
	m := newMember(t)
	go m.Run(t.Context())
	return m
}

func (m *testMember) register(t *testing.T) wire.Route {
	t.Helper()
	route, _ := m.DiscoverRoute(t.Context(), Registration{
		Coordinator: coordinatorAddress, LocalPort: localAddress.Port(), Observed: publicAddress, OtherServers: []string{originAddress.String()},
		RequestDialBack: func(context.Context, uint16) bool { return m.isForwarded },
		IsClosed:        func() bool { return false },
	})
	return route
}

func (m *testMember) waitForChange(timeout time.Duration) bool {
	select {
	case <-m.NetworkChanged():
		return true
	case <-time.After(timeout):
		return false
	}
}

func (m *testMember) WriteDatagram(data []byte, target netip.AddrPort) {
	if request, _ := decodeDatagram(data); request.kind == kindObserve || (request.kind == kindTestFilter && !m.isForwarded) {
		view, _ := m.views.LoadOrStore(target, publicAddress)
		m.HandleDatagram(datagram{datagramID{kindObserved, request.key}, view.(netip.AddrPort)}.encode(), target)
	}
}

func (m *testMember) CountPartnerWrites() uint64 {
	if m.isTrading.Load() {
		return uint64(time.Now().Unix())
	}
	return 0
}

func (m *testMember) AbortConnections() { m.aborts <- "all" }

func (m *testMember) AbortIPv6Paths() { m.aborts <- "IPv6" }

func (m *testMember) LookupNetIP(_ context.Context, _, name string) ([]netip.Addr, error) {
	return []netip.Addr{netip.MustParseAddr(name)}, nil
}

func (m *testMember) FindSourceAddress(target netip.AddrPort) netip.Addr {
	if target.Addr().Is4() {
		return localAddress.Addr()
	}
	return m.ipv6Source.Load().(netip.Addr)
}

func (m *testMember) ListenUDP(netip.Addr) (net.PacketConn, error) {
	m.socketCount.Add(1)
	return closedSocket{}, nil
}

type closedSocket struct{ net.PacketConn }

func (closedSocket) ReadFrom([]byte) (int, net.Addr, error) { return 0, nil, net.ErrClosed }
func (closedSocket) WriteTo([]byte, net.Addr) (int, error)  { return 0, net.ErrClosed }
func (closedSocket) Close() error                           { return nil }
