package host

import (
	"net"
	"net/netip"
)

// ConvertAddress returns a *net.TCPAddr or a *net.UDPAddr without its IPv4-mapped
// prefix, and the zero value for any other address.
func ConvertAddress(address net.Addr) netip.AddrPort {
	if socketAddress, ok := address.(interface{ AddrPort() netip.AddrPort }); ok {
		mapped := socketAddress.AddrPort()
		return netip.AddrPortFrom(mapped.Addr().Unmap(), mapped.Port())
	}
	return netip.AddrPort{}
}
