package nat

import (
	"errors"
	"net"
	"net/netip"

	"pollen/internal/platform/host"
)

// maxControlSize has room for the destination of a datagram in both address families.
const maxControlSize = 128

// ServeObservations tells members the source address of their requests, until a server's
// socket is closed. It answers a request only if admit returns true.
func ServeObservations(network host.Network, socket net.PacketConn, admit func(source netip.Addr) bool) {
	senders := map[datagramKind]net.PacketConn{kindObserve: socket}
	// Without the second socket, members conclude that their NAT filters by port, which is safe.
	if otherPort, err := network.ListenUDP(host.ConvertAddress(socket.LocalAddr()).Addr()); err == nil {
		defer otherPort.Close()
		senders[kindTestFilter] = otherPort
	}
	buffer, readRequest := make([]byte, DatagramBytes+1), newRequestReader(socket)
	for {
		length, source, replyControl, err := readRequest(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue // Windows reports an oversized datagram as an error.
		}
		request, _ := decodeDatagram(buffer[:length])
		if sender := senders[request.kind]; sender != nil && admit(source.Addr()) {
			writeReply(sender, datagram{datagramID{kindObserved, request.key}, source}.encode(), replyControl, source)
		}
	}
}

// requestReader reads one datagram. replyControl, unless it is empty, makes the reply leave from the local address
// that the datagram was sent to. A server with a secondary or floating address would otherwise answer
// from its primary one, and the member's router would drop the answer (RFC 1122, section 4.1.3.5).
type requestReader func(buffer []byte) (length int, source netip.AddrPort, replyControl []byte, err error)

func newRequestReader(socket net.PacketConn) requestReader {
	udp, isSystemSocket := socket.(*net.UDPConn)
	if !isSystemSocket {
		return func(buffer []byte) (int, netip.AddrPort, []byte, error) {
			length, source, err := socket.ReadFrom(buffer)
			return length, host.ConvertAddress(source), nil, err
		}
	}
	requestDestinations(udp)
	control := make([]byte, maxControlSize)
	return func(buffer []byte) (int, netip.AddrPort, []byte, error) {
		length, controlLength, _, source, err := udp.ReadMsgUDP(buffer, control)
		if err != nil {
			return 0, netip.AddrPort{}, nil, err
		}
		return length, host.ConvertAddress(source), buildReplyControl(control[:controlLength]), nil
	}
}

func writeReply(socket net.PacketConn, data, control []byte, target netip.AddrPort) {
	if udp, isSystemSocket := socket.(*net.UDPConn); isSystemSocket && len(control) > 0 {
		if _, _, err := udp.WriteMsgUDP(data, control, net.UDPAddrFromAddrPort(target)); err == nil {
			return
		}
	}
	_, _ = socket.WriteTo(data, net.UDPAddrFromAddrPort(target)) // The member repeats its request.
}
