package host

import (
	"context"
	"net"
	"net/netip"
)

// Network opens sockets and resolves names. Package transport has the operating system's.
type Network interface {
	// Listen opens the same port for TCP and UDP. address is a HOST:PORT. The
	// listener's connections implement TCPSocket.
	Listen(address string) (net.Listener, net.PacketConn, error)
	// ListenUDP opens a UDP socket on a free port of address, which may be unspecified.
	ListenUDP(address netip.Addr) (net.PacketConn, error)
	// DialTCP connects to target. The port of source is 0 or that of a listener, and its
	// address may be unspecified.
	DialTCP(ctx context.Context, source, target netip.AddrPort) (TCPSocket, error)
	// LookupNetIP is the method of net.Resolver.
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
	// FindSourceAddress returns the local address for packets to target, or zero
	// without a route. It sends nothing.
	FindSourceAddress(target netip.AddrPort) netip.Addr
}

// SmallSegmentBytes is a TCP maximum segment size whose packets fit the least MTU of IPv6, 1,280 bytes.
const SmallSegmentBytes = 1220

type smallSegmentsKey struct{}

// WithSmallSegments returns a context with which Network.DialTCP announces SmallSegmentBytes.
// That limits the packets of both directions.
func WithSmallSegments(ctx context.Context) context.Context {
	return context.WithValue(ctx, smallSegmentsKey{}, true)
}

// HasSmallSegments reports whether ctx derives from WithSmallSegments.
func HasSmallSegments(ctx context.Context) bool { return ctx.Value(smallSegmentsKey{}) != nil }

// TCPSocket has the methods of the same names in *net.TCPConn.
type TCPSocket interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetKeepAliveConfig(config net.KeepAliveConfig) error
}
