// Package nat64 lets a device that has only IPv6 use IPv4 addresses, through its network's NAT64.
//
// It embeds each IPv4 target in the network's prefix (RFC 6052), and extracts it from each source, so
// that its callers and their partners deal only in the IPv4 address. On a device with an IPv4 route it
// changes nothing and sends nothing. A Network is safe for concurrent use.
package nat64

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"pollen/internal/platform/host"
)

const (
	// discoveryName has only the wellKnownAddresses, so DNS64 embeds those in the prefix (RFC 7050).
	discoveryName    = "ipv4only.arpa"
	discoveryTimeout = 2 * time.Second
	// reservedOctet of an IPv6 address never holds a part of the IPv4 address.
	reservedOctet = 8
)

var (
	wellKnownAddresses = [2]netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}
	// These documentation addresses are used only to look up the default routes.
	ipv4RouteProbe, ipv6RouteProbe = netip.MustParseAddrPort("192.0.2.1:9"), netip.MustParseAddrPort("[2001:db8::1]:9")
)

// Network is a host.Network that translates targets. The owner of a socket from Listen or DialTCP
// must call MapAddress and UnmapAddress itself, because those keep their concrete types.
type Network struct {
	host.Network
	prefix atomic.Pointer[netip.Prefix] // nil without NAT64
}

// DiscoverPrefix must be called whenever the device may be in another network.
func (n *Network) DiscoverPrefix(ctx context.Context) {
	if n.Network.FindSourceAddress(ipv4RouteProbe).IsValid() {
		n.prefix.Store(nil)
		return
	}
	if !n.Network.FindSourceAddress(ipv6RouteProbe).IsValid() {
		return // The device is offline.
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	addresses, err := n.LookupNetIP(ctx, "ip6", discoveryName)
	if lookupErr, ok := errors.AsType[*net.DNSError](err); !ok || lookupErr.IsNotFound {
		n.prefix.Store(findPrefix(addresses))
	}
}

// IsActive reports whether addresses are translated.
func (n *Network) IsActive() bool { return n.prefix.Load() != nil }

func findPrefix(addresses []netip.Addr) *netip.Prefix {
	for _, bitCount := range []int{96, 64, 56, 48, 40, 32} {
		for _, address := range addresses {
			if embedded := extractAddress(bitCount, address); !address.Unmap().Is4() && (embedded == wellKnownAddresses[0] || embedded == wellKnownAddresses[1]) {
				return new(netip.PrefixFrom(address, bitCount).Masked())
			}
		}
	}
	return nil
}

// listOctets returns the positions of the IPv4 address after a prefix of bitCount bits.
func listOctets(bitCount int) (positions [4]int) {
	for index, position := 0, bitCount/8; index < len(positions); position++ {
		if position != reservedOctet {
			positions[index] = position
			index++
		}
	}
	return positions
}

func extractAddress(bitCount int, address netip.Addr) netip.Addr {
	var embedded [4]byte
	for index, position := range listOctets(bitCount) {
		embedded[index] = address.As16()[position]
	}
	return netip.AddrFrom4(embedded)
}

// MapAddress returns the address at which the system reaches target.
func (n *Network) MapAddress(target netip.AddrPort) netip.AddrPort {
	prefix, address := n.prefix.Load(), target.Addr()
	if prefix == nil || !address.Is4() || !address.IsGlobalUnicast() || address.IsPrivate() {
		return target
	}
	octets := prefix.Addr().As16()
	for index, position := range listOctets(prefix.Bits()) {
		octets[position] = address.As4()[index]
	}
	return netip.AddrPortFrom(netip.AddrFrom16(octets), target.Port())
}

// UnmapAddress is the inverse of MapAddress.
func (n *Network) UnmapAddress(source netip.AddrPort) netip.AddrPort {
	if prefix := n.prefix.Load(); prefix != nil && prefix.Contains(source.Addr()) {
		return netip.AddrPortFrom(extractAddress(prefix.Bits(), source.Addr()), source.Port())
	}
	return source
}

// UnmapDatagram takes and returns the results of net.PacketConn.ReadFrom.
func (n *Network) UnmapDatagram(length int, source net.Addr, err error) (int, net.Addr, error) {
	if err == nil && n.IsActive() {
		source = net.UDPAddrFromAddrPort(n.UnmapAddress(host.ConvertAddress(source)))
	}
	return length, source, err
}

// DialTCP implements host.Network.
func (n *Network) DialTCP(ctx context.Context, source, target netip.AddrPort) (host.TCPSocket, error) {
	return n.Network.DialTCP(ctx, source, n.MapAddress(target))
}

// FindSourceAddress implements host.Network.
func (n *Network) FindSourceAddress(target netip.AddrPort) netip.Addr {
	return n.Network.FindSourceAddress(n.MapAddress(target))
}

// ListenUDP implements host.Network.
func (n *Network) ListenUDP(address netip.Addr) (net.PacketConn, error) {
	socket, err := n.Network.ListenUDP(address)
	if err != nil || !n.IsActive() {
		return socket, err
	}
	return translatedSocket{socket, n}, nil
}

type translatedSocket struct {
	net.PacketConn
	network *Network
}

func (s translatedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	return s.network.UnmapDatagram(s.PacketConn.ReadFrom(buffer))
}

func (s translatedSocket) WriteTo(data []byte, target net.Addr) (int, error) {
	return s.PacketConn.WriteTo(data, net.UDPAddrFromAddrPort(s.network.MapAddress(host.ConvertAddress(target))))
}
