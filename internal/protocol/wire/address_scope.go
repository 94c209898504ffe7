package wire

import "net/netip"

// addressScope says how far from its host an address has one meaning.
type addressScope int

const (
	scopeHost addressScope = iota // Multicast, broadcast and unspecified addresses count as such.
	scopeLink
	scopePrivate
	scopeGlobal
)

// carrierPrefix is the address space behind a carrier's NAT (RFC 6598).
var carrierPrefix = netip.MustParsePrefix("100.64.0.0/10")

func getScope(address netip.AddrPort) addressScope {
	switch ip := address.Addr().Unmap(); {
	case ip.IsLinkLocalUnicast():
		return scopeLink
	case !ip.IsGlobalUnicast():
		return scopeHost
	case ip.IsPrivate() || carrierPrefix.Contains(ip):
		return scopePrivate
	}
	return scopeGlobal
}

// HasGlobalScope reports whether address has one meaning on the whole internet.
func HasGlobalScope(address netip.AddrPort) bool { return getScope(address) == scopeGlobal }

// RemoveInnerAddresses returns r as the member at local may use it, and whether that leaves its Public address.
// A member is directed to no address of a narrower scope than the one at which the coordinator sees it, except to
// a private Local address, which it dials only if SharesRouter holds.
func (r Route) RemoveInnerAddresses(local Route) (Route, bool) {
	public, minScope := r.Public, getScope(local.Public)
	for _, address := range []*netip.AddrPort{&r.Public, &r.UDP, &r.IPv6} {
		if getScope(*address) < minScope {
			*address = netip.AddrPort{}
		}
	}
	if getScope(r.Local) < min(minScope, scopePrivate) {
		r = r.HideLocalAddress()
	}
	return r, r.Public == public
}

// HideLocalAddress returns r with only the port of Local, which still shows how its NAT maps ports.
func (r Route) HideLocalAddress() Route {
	if r.Local.IsValid() {
		r.Local = netip.AddrPortFrom(netip.IPv4Unspecified(), r.Local.Port())
	}
	return r
}

// LimitToObserved returns r as a coordinator that sees its member at observed may pass it on.
func (r Route) LimitToObserved(observed netip.Addr) Route {
	if r.Public.Addr() != observed.Unmap() {
		return r.HideLocalAddress()
	}
	return r
}

func (r Route) hasLocalAddress() bool { return r.Local.IsValid() && !r.Local.Addr().IsUnspecified() }
