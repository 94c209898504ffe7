package nat

import (
	"encoding/binary"
	"net/netip"
)

// datagramKind is the first byte of a datagram. Its two high bits are zero,
// which tells it from QUIC. A changed format takes a new kind.
type datagramKind byte

const (
	// kindObserve asks a server for the source address that it sees.
	kindObserve datagramKind = iota + 1
	// kindObserved answers with that address and the request's key.
	kindObserved
	// kindOpen opens the NAT of the member that dials. Its key is both member numbers.
	kindOpen
	// kindReady opens the NAT of the member that was signalled, and invites a
	// QUIC handshake. Its key is both member numbers.
	kindReady
	// kindTestFilter is kindObserve with the answer sent from another port.
	kindTestFilter
	// kindIdentify asks whether the receiver is a member. Its key is 32 random bits and that member's number.
	kindIdentify
	// kindIdentified is that member's answer, with the request's key.
	kindIdentified
)

// DatagramBytes is the size of every kind, so a response is no larger than its request.
const DatagramBytes = 1 + 8 + 16 + 2

// datagram is unauthenticated. It only suggests an address, which the TLS handshake then verifies.
type datagram struct {
	datagramID
	address netip.AddrPort
}

type datagramID struct {
	kind datagramKind
	key  uint64
}

func (d datagram) encode() []byte {
	ip := d.address.Addr().As16()
	data := binary.BigEndian.AppendUint64([]byte{byte(d.kind)}, d.key)
	return binary.BigEndian.AppendUint16(append(data, ip[:]...), d.address.Port())
}

func decodeDatagram(data []byte) (datagram, bool) {
	if len(data) != DatagramBytes {
		return datagram{}, false
	}
	return datagram{
		datagramID{datagramKind(data[0]), binary.BigEndian.Uint64(data[1:])},
		netip.AddrPortFrom(netip.AddrFrom16([16]byte(data[9:])).Unmap(), binary.BigEndian.Uint16(data[25:])),
	}, true
}
