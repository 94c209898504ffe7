package nat

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"pollen/internal/platform/host"
)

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
		length, source, destination, err := readRequest(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue // Windows reports an oversized datagram as an error.
		}
		request, _ := decodeDatagram(buffer[:length])
		if sender := senders[request.kind]; sender != nil && admit(source.Addr()) {
			writeFrom(sender, datagram{datagramID{kindObserved, request.key}, source}.encode(), destination, source)
		}
	}
}

// requestReader reads one datagram. destination is the local address that it was sent to, or nil if unknown.
type requestReader func(buffer []byte) (length int, source netip.AddrPort, destination net.IP, err error)

func newRequestReader(socket net.PacketConn) requestReader {
	udp, isSystemSocket := socket.(*net.UDPConn)
	if !isSystemSocket {
		return func(buffer []byte) (int, netip.AddrPort, net.IP, error) {
			length, source, err := socket.ReadFrom(buffer)
			return length, host.ConvertAddress(source), nil, err
		}
	}
	// A socket of one family refuses the other's option, and Windows refuses both.
	_ = ipv4.NewPacketConn(udp).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(udp).SetControlMessage(ipv6.FlagDst, true)
	control := append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
	return func(buffer []byte) (int, netip.AddrPort, net.IP, error) {
		length, controlLength, _, source, err := udp.ReadMsgUDP(buffer, control)
		if err != nil {
			return 0, netip.AddrPort{}, nil, err
		}
		return length, host.ConvertAddress(source), parseDestination(control[:controlLength]), nil
	}
}

func parseDestination(control []byte) net.IP {
	if message := new(ipv4.ControlMessage); message.Parse(control) == nil && message.Dst != nil {
		return message.Dst
	}
	if message := new(ipv6.ControlMessage); message.Parse(control) == nil {
		return message.Dst
	}
	return nil
}

// writeFrom sends data from the local address source, if that is known and the system allows
// it. A server with a secondary or floating address would otherwise answer from its primary
// one, and the member's router would drop the answer (RFC 1122, section 4.1.3.5).
func writeFrom(socket net.PacketConn, data []byte, source net.IP, target netip.AddrPort) {
	if udp, isSystemSocket := socket.(*net.UDPConn); isSystemSocket && source != nil {
		control := (&ipv6.ControlMessage{Src: source}).Marshal()
		if source.To4() != nil {
			control = (&ipv4.ControlMessage{Src: source}).Marshal()
		}
		if _, _, err := udp.WriteMsgUDP(data, control, net.UDPAddrFromAddrPort(target)); err == nil {
			return
		}
	}
	_, _ = socket.WriteTo(data, net.UDPAddrFromAddrPort(target)) // The member repeats its request.
}
