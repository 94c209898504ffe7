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
	// Punchable members are behind a NAT whose UDP mapping is endpoint-independent.
	Punchable
	// Restricted members are behind a symmetric NAT or have UDP blocked. They
	// can only dial Public members.
	Restricted

	// ReachabilityCount is the number of valid Reachability values.
	ReachabilityCount = 3
)

// String returns the lower-case name of the class.
func (r Reachability) String() string {
	return lookUpName(r, "public", "punchable", "restricted")
}

// Route lists the addresses of a member. Unknown addresses are zero.
type Route struct {
	Reachability Reachability
	// Public is the TCP address seen from outside the member's network.
	Public netip.AddrPort
	// UDP is the external address of the member's QUIC socket.
	UDP netip.AddrPort
	// Local is the listening address inside the member's network, if it differs from Public.
	Local netip.AddrPort
	// IPv6 is a global IPv6 listening address, if it differs from Public.
	IPv6 netip.AddrPort
}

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
	return data, nil
}

// UnmarshalBinary decodes a route. The reachability of a decoded route is always valid:
// a class of a later release becomes Restricted, and its further fields are ignored.
func (r *Route) UnmarshalBinary(data []byte) error {
	cursor := NewCursor(data)
	*r = Route{Reachability: Reachability(min(cursor.ReadUvarint(math.MaxUint8), uint64(Restricted)))}
	for _, address := range r.listAddresses() {
		if encoded := cursor.ReadBytes(int(cursor.ReadUvarint(maxAddressBytes))); len(encoded) > 0 {
			if err := address.UnmarshalBinary(encoded); err != nil {
				return fmt.Errorf("decode address %x: %w", encoded, err)
			}
		}
	}
	cursor.ReadBytes(cursor.Len())
	return cursor.Finish()
}

// SharesRouter reports whether both routes are behind the same NAT.
func (r Route) SharesRouter(other Route) bool {
	return r.Local.IsValid() && other.Local.IsValid() && r.Public.Addr() == other.Public.Addr()
}

// CanConnect reports whether a direct connection between the two routes is possible.
func (r Route) CanConnect(other Route) bool {
	return r.Reachability == Public || other.Reachability == Public ||
		(r.Reachability == Punchable && other.Reachability == Punchable) ||
		r.SharesRouter(other)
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
