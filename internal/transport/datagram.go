package transport

import (
	"encoding/binary"
	"errors"
	"iter"
	"net"
	"net/netip"

	"golang.org/x/time/rate"
)

// These bound a server's answers to unauthenticated datagrams.
const (
	observationsPerSecond       = 5000
	sourceObservationsPerSecond = 1000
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
	// kindReady opens the NAT of the member that called Answer, and invites a
	// QUIC handshake. Its key is both member numbers.
	kindReady
	// kindTestFilter is kindObserve with the answer sent from another port.
	kindTestFilter
)

// datagramBytes is the size of every kind, so a response is no larger than its request.
const datagramBytes = 1 + 8 + 16 + 2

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
	if len(data) != datagramBytes {
		return datagram{}, false
	}
	return datagram{
		datagramID{datagramKind(data[0]), binary.BigEndian.Uint64(data[1:])},
		netip.AddrPortFrom(netip.AddrFrom16([16]byte(data[9:])).Unmap(), binary.BigEndian.Uint16(data[25:])),
	}, true
}

// answerObservations runs on a server until the endpoint closes.
func (e *Endpoint) answerObservations() {
	total := rate.NewLimiter(observationsPerSecond, observationsPerSecond)
	sources := newKeyedLimiter[netip.Prefix](sourceObservationsPerSecond, sourceObservationsPerSecond)
	senders := map[datagramKind]net.PacketConn{kindObserve: e.udp}
	// Without the second socket, members conclude that their NAT filters by port, which is safe.
	otherPort, err := e.config.Host.Network.ListenUDP(e.address.Addr())
	if err == nil {
		defer otherPort.Close()
		senders[kindTestFilter] = otherPort
	}
	for request, source := range readDatagrams(e.udp) {
		sender := senders[request.kind]
		if sender != nil && sources.allowEvent(getSource(source.Addr())) && total.Allow() && e.chargeDatagram(datagramBytes) {
			answer := datagram{datagramID{kindObserved, request.key}, source}
			_, _ = sender.WriteTo(answer.encode(), net.UDPAddrFromAddrPort(source)) // The member repeats its request.
		}
	}
}

// readDatagrams yields each valid datagram with its source, until socket is closed.
func readDatagrams(socket net.PacketConn) iter.Seq2[datagram, netip.AddrPort] {
	return func(yield func(datagram, netip.AddrPort) bool) {
		buffer := make([]byte, datagramBytes+1)
		for {
			length, source, err := socket.ReadFrom(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				continue // Windows reports an oversized datagram as an error.
			}
			if received, ok := decodeDatagram(buffer[:length]); ok && !yield(received, convertAddress(source)) {
				return
			}
		}
	}
}

func (e *Endpoint) chargeDatagram(payloadBytes int) bool {
	return e.config.Meter == nil || e.config.Meter.ChargeDatagram(payloadBytes)
}

// dispatchDatagrams runs on a member once QUIC owns its UDP socket.
func (e *Endpoint) dispatchDatagrams() {
	buffer := make([]byte, datagramBytes+1)
	for {
		length, source, err := e.quic.ReadNonQUICPacket(e.ctx, buffer)
		if err != nil {
			return
		}
		if received, ok := decodeDatagram(buffer[:length]); ok {
			if received.kind != kindObserved {
				received.address = convertAddress(source)
			}
			e.datagrams.deliverValue(received.datagramID, received.address)
		}
	}
}

// sendDatagram ignores errors: callers repeat it, and some targets have no route.
func (e *Endpoint) sendDatagram(id datagramID, targets ...netip.AddrPort) {
	for _, target := range targets {
		_, _ = e.quic.WriteTo(datagram{datagramID: id}.encode(), net.UDPAddrFromAddrPort(target))
	}
}
