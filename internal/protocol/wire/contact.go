package wire

import (
	"fmt"
	"math"
	"net/netip"

	"pollen/internal/protocol/identity"
)

// Reachability classifies how other members can connect to a member.
type Reachability uint8

const (
	// Public members accept inbound TCP connections.
	Public Reachability = iota
	// Punchable members are behind a NAT whose UDP mapping is endpoint-independent,
	// and which filters by address and port.
	Punchable
	// Restricted members reach only public ones: they have no usable UDP, and no TCP punch works.
	Restricted
	// Symmetric members are behind a NAT that assigns a UDP port for each destination.
	Symmetric
	// Permissive members are like Punchable ones, but their NAT does not filter by port.
	Permissive
	// TCPOnly members have no usable UDP, but their router keeps the source port of a TCP connection.
	TCPOnly

	// ReachabilityCount is the number of valid Reachability values.
	ReachabilityCount = 6
)

// String returns the lower-case name of the class.
func (r Reachability) String() string {
	return lookUpName(r, "public", "punchable", "restricted", "symmetric", "permissive", "tcp-only")
}

// IsCone reports whether the class has a NAT with one UDP mapping for all destinations.
func (r Reachability) IsCone() bool { return r == Punchable || r == Permissive }

// LacksUDP reports whether the class cannot use a UDP hole punch.
func (r Reachability) LacksUDP() bool { return r == Restricted || r == TCPOnly }

// CanPunch reports whether a UDP hole punch between the classes needs no port search.
func (r Reachability) CanPunch(other Reachability) bool {
	return (r.IsCone() && other.IsCone()) || (r == Symmetric && other == Permissive) || (r == Permissive && other == Symmetric)
}

// Route lists the addresses of a member. Unknown addresses are zero.
type Route struct {
	Reachability Reachability
	// Public is the TCP address seen from outside the member's network.
	Public netip.AddrPort
	// UDP is the external address of the member's QUIC socket.
	UDP netip.AddrPort
	// Local is the listening address inside the member's network, if it differs from Public.
	// HideLocalAddress leaves only its port.
	Local netip.AddrPort
	// IPv6 is a global IPv6 listening address, if it differs from Public.
	IPv6 netip.AddrPort
	// AcceptsPort443 reports that a public member is also reached at port 443 of Public.
	AcceptsPort443 bool
}

// acceptsPort443Flag is in the optional byte after the addresses of an encoded route.
const acceptsPort443Flag = 0x40

// maxAddressBytes is an IPv6 address without a zone, and a port.
const maxAddressBytes = 18

func (r *Route) listAddresses() []*netip.AddrPort {
	return []*netip.AddrPort{&r.Public, &r.UDP, &r.Local, &r.IPv6}
}

// MarshalBinary encodes the reachability and each address with its length.
// IPv6 zones are dropped, because they mean nothing on another host.
func (r Route) MarshalBinary() ([]byte, error) {
	data := []byte{byte(r.Reachability)}
	for _, address := range r.listAddresses() {
		var encoded []byte
		if address.IsValid() {
			var err error
			encoded, err = netip.AddrPortFrom(address.Addr().WithZone(""), address.Port()).MarshalBinary()
			if err != nil {
				return nil, fmt.Errorf("encode address %s: %w", address, err)
			}
		}
		data = append(append(data, byte(len(encoded))), encoded...)
	}
	if r.AcceptsPort443 {
		data = append(data, acceptsPort443Flag)
	}
	return data, nil
}

// UnmarshalBinary decodes a route. The reachability of a decoded route is always valid:
// a class of a later release becomes Restricted, and its further fields are ignored.
func (r *Route) UnmarshalBinary(data []byte) error {
	cursor := NewCursor(data)
	*r = Route{Reachability: Reachability(cursor.ReadUvarint(math.MaxUint8))}
	if r.Reachability >= ReachabilityCount {
		r.Reachability = Restricted
	}
	for _, address := range r.listAddresses() {
		if encoded := cursor.ReadBytes(int(cursor.ReadUvarint(maxAddressBytes))); len(encoded) > 0 {
			if err := address.UnmarshalBinary(encoded); err != nil {
				return fmt.Errorf("decode address %x: %w", encoded, err)
			}
		}
	}
	if rest := cursor.ReadBytes(cursor.Len()); len(rest) > 0 {
		r.AcceptsPort443 = rest[0]&acceptsPort443Flag != 0
	}
	return cursor.Finish()
}

// SharesRouter reports whether both routes are behind the same NAT, and have their local addresses.
func (r Route) SharesRouter(other Route) bool {
	return r.hasLocalAddress() && other.hasLocalAddress() && r.Public.Addr() == other.Public.Addr()
}

// SharesIPv6 reports whether both routes have a global IPv6 address, and UDP with which to punch its firewall.
func (r Route) SharesIPv6(other Route) bool {
	return r.IPv6.IsValid() && other.IPv6.IsValid() && !r.Reachability.LacksUDP() && !other.Reachability.LacksUDP()
}

// KeepsTCPPort reports whether the TCP connections that leave the member's listening port come from r.Public.
func (r Route) KeepsTCPPort() bool {
	return r.Reachability == TCPOnly || (r.Reachability.IsCone() && r.Local.IsValid() && r.Public.Port() == r.Local.Port())
}

// NeedsTCPPunch reports whether a TCP simultaneous open is possible, and a UDP hole punch is not.
func (r Route) NeedsTCPPunch(other Route) bool {
	return r.KeepsTCPPort() && other.KeepsTCPPort() && (r.Reachability == TCPOnly || other.Reachability == TCPOnly)
}

// CanConnect reports whether the member at r can initiate a connection to the one at other.
func (r Route) CanConnect(other Route) bool { return r.hasKnownPath(other) || r.NeedsPortSearch(other) }

// NeedsPortSearch reports whether r reaches other by a port search only. The symmetric
// side always initiates it, because probes go only to a member that asked for them.
func (r Route) NeedsPortSearch(other Route) bool {
	return r.Reachability == Symmetric && other.Reachability == Punchable && !r.hasKnownPath(other)
}

// IsOpen reports whether every member with UDP reaches r without a port search.
func (r Route) IsOpen() bool { return r.Reachability == Public || r.Reachability == Permissive }

// IsDependent reports whether r needs a port search for every partner that is not open.
func (r Route) IsDependent() bool { return r.Reachability == Symmetric && !r.IPv6.IsValid() }

// HasScarcePath reports whether r should keep its connection to partner, because it took
// a port search or because partner has few alternatives.
func (r Route) HasScarcePath(partner Route) bool {
	return r.NeedsPortSearch(partner) || partner.NeedsPortSearch(r) || (r.IsOpen() && partner.IsDependent())
}

func (r Route) hasKnownPath(other Route) bool {
	return r.Reachability == Public || other.Reachability == Public || r.Reachability.CanPunch(other.Reachability) ||
		r.NeedsTCPPunch(other) || r.SharesIPv6(other) || r.SharesRouter(other)
}

// Contact is what one member needs to know to select and connect to another.
type Contact struct {
	_      struct{} `cbor:",toarray"`
	Member identity.MemberID
	// UploadRate is the capacity of the uplink in bytes per second, or 0 if unknown.
	UploadRate int64
	Route      Route
}

func lookUpName[T ~uint8](value T, names ...string) string {
	if int(value) >= len(names) {
		return "unknown"
	}
	return names[value]
}
