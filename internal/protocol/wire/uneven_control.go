package wire

import (
	"encoding/binary"
	"math"
	"net/netip"

	"pollen/internal/protocol/identity"
)

// The messages with which a coordinator arranges uneven swaps and checks claims of need.
const (
	typeUnevenTerms = firstOriginType - 8 + iota
	typeUnevenIntroductions
	typeDeliveryReport
	typeShortfallTicket
)

// MaxUnevenIntroductionCount is the most contacts in one UnevenIntroductions message.
const MaxUnevenIntroductionCount = 256

func init() {
	register[UnevenTerms](64)
	register[UnevenIntroductions](32 + MaxUnevenIntroductionCount*maxContactBytes)
}

// UnevenTerms offers or requests uneven swaps of Content, until the next UnevenTerms or the end of
// the session. A zero HourlyCount does neither.
type UnevenTerms struct {
	Content ContentID `cbor:"1,keyasint,omitempty"`
	// Shortfall is the number of pieces that a recipient expects to lack at the deadline. It is zero for a donor.
	Shortfall uint32 `cbor:"2,keyasint,omitempty"`
	// HourlyCount is the most introductions that the member can use in an hour.
	HourlyCount uint32 `cbor:"3,keyasint,omitempty"`
	// Priority orders the recipients, highest first. It grows with the chance of completion that a piece adds.
	Priority uint32 `cbor:"4,keyasint,omitempty"`
}

// UnevenIntroductions lists the members with which the receiver has one uneven swap each in the next
// interval. They receive its contact at the same time, so that a hole punch needs no Signal.
type UnevenIntroductions struct {
	Content ContentID
	// IsDonor is set if the receiver gives to Contacts.
	IsDonor bool
	// Contacts are sent without UploadRate and Route.Local, in about 10 bytes each.
	Contacts []Contact
}

// A contact is its member number, a set of these flags with the reachability in the low bits, and
// the addresses that the flags name. A public address is always present.
const (
	reachabilityMask = 7
	// Without hasUDPPort and hasUDPAddress, Route.UDP equals Route.Public.
	hasUDPPort    = 1 << 3
	hasUDPAddress = 1 << 4
	hasIPv6       = 1 << 5
	isPublicIPv6  = 1 << 6
)

func (m *UnevenIntroductions) appendPayload(buffer []byte) []byte {
	buffer = AppendUvarints(buffer, uint64(m.Content), selectFlag(m.IsDonor, 1), uint64(len(m.Contacts)))
	for _, contact := range m.Contacts {
		buffer = appendCompactContact(buffer, contact)
	}
	return buffer
}

func appendCompactContact(buffer []byte, contact Contact) []byte {
	route := contact.Route
	sharesAddress := route.UDP.Addr() == route.Public.Addr()
	flags := uint64(route.Reachability) | selectFlag(!route.Public.Addr().Is4(), isPublicIPv6) | selectFlag(route.IPv6.IsValid(), hasIPv6) |
		selectFlag(sharesAddress && route.UDP != route.Public, hasUDPPort) | selectFlag(!sharesAddress && route.UDP.IsValid(), hasUDPAddress)
	buffer = appendAddress(AppendUvarints(buffer, uint64(contact.Member), flags), route.Public, flags&isPublicIPv6 != 0)
	if flags&hasUDPPort != 0 {
		buffer = AppendUvarints(buffer, uint64(route.UDP.Port()))
	}
	if flags&hasUDPAddress != 0 {
		buffer = appendAddress(buffer, route.UDP, true)
	}
	if flags&hasIPv6 != 0 {
		buffer = appendAddress(buffer, route.IPv6, true)
	}
	return buffer
}

func (m *UnevenIntroductions) parsePayload(payload *Cursor) {
	*m = UnevenIntroductions{Content: ContentID(payload.ReadUvarint(math.MaxUint64)), IsDonor: payload.ReadUvarint(1) == 1}
	for range payload.ReadUvarint(uint64(min(MaxUnevenIntroductionCount, payload.Len()))) {
		m.Contacts = append(m.Contacts, readCompactContact(payload))
	}
}

func readCompactContact(payload *Cursor) Contact {
	member, flags := payload.ReadUvarint(math.MaxUint32), payload.ReadUvarint(2*isPublicIPv6-1)
	route := Route{Reachability: Reachability(flags & reachabilityMask), Public: readAddress(payload, flags&isPublicIPv6 != 0)}
	if route.Reachability >= ReachabilityCount {
		route.Reachability = Restricted
	}
	route.UDP = route.Public
	if flags&hasUDPPort != 0 {
		route.UDP = netip.AddrPortFrom(route.Public.Addr(), uint16(payload.ReadUvarint(math.MaxUint16)))
	}
	if flags&hasUDPAddress != 0 {
		route.UDP = readAddress(payload, true)
	}
	if flags&hasIPv6 != 0 {
		route.IPv6 = readAddress(payload, true)
	}
	return Contact{Member: identity.MemberID(member), Route: route}
}

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func countAddressBytes(isLong bool) int {
	if isLong {
		return 16
	}
	return 4
}

func appendAddress(buffer []byte, address netip.AddrPort, isLong bool) []byte {
	ip := address.Addr().As16()
	return binary.BigEndian.AppendUint16(append(buffer, ip[len(ip)-countAddressBytes(isLong):]...), address.Port())
}

func readAddress(payload *Cursor, isLong bool) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(payload.ReadBytes(countAddressBytes(isLong)))
	port := payload.ReadBytes(2)
	if port == nil {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(port))
}

// Type implements Message.
func (*UnevenTerms) Type() Type { return typeUnevenTerms }

// Type implements Message.
func (*UnevenIntroductions) Type() Type { return typeUnevenIntroductions }
