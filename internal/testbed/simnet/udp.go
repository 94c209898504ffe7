package simnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// maxQueuedDatagrams is the size of a UDP socket's receive buffer.
const maxQueuedDatagrams = 256

// udpSocket implements net.PacketConn.
type udpSocket struct {
	descriptor
	port      uint16
	datagrams []*packet
	readers   *waitQueue
}

func (p *Process) newUDPSocket(port uint16) *udpSocket {
	s := &udpSocket{port: port, readers: p.network.newWaitQueue()}
	p.host.udpSockets[port] = s
	p.openDescriptor(&s.descriptor, func() {
		delete(p.host.udpSockets, port)
		s.readers.Broadcast()
	})
	return s
}

// ListenUDP implements host.Network.
func (p *Process) ListenUDP(netip.Addr) (net.PacketConn, error) {
	listener, udp, err := p.Listen(":0")
	if err != nil {
		return nil, err
	}
	return udp, listener.Close()
}

func (s *udpSocket) enqueueDatagram(received *packet) {
	if len(s.datagrams) < maxQueuedDatagrams {
		s.datagrams = append(s.datagrams, received)
		s.readers.Broadcast()
	}
}

func (s *udpSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for ; !s.isClosed; s.readers.waitForChange() {
		if s.readers.isExpired() {
			return 0, nil, os.ErrDeadlineExceeded
		}
		if len(s.datagrams) > 0 {
			first := s.datagrams[0]
			s.datagrams = s.datagrams[1:]
			return copy(buffer, first.payload), net.UDPAddrFromAddrPort(first.source), nil
		}
	}
	return 0, nil, net.ErrClosed
}

func (s *udpSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	target, ok := address.(*net.UDPAddr)
	if !ok {
		return 0, syscall.EINVAL
	}
	if s.isClosed {
		return 0, net.ErrClosed
	}
	s.host.sendPacket(&packet{
		source:      netip.AddrPortFrom(s.host.localAddress, s.port),
		target:      netip.AddrPortFrom(target.AddrPort().Addr().Unmap(), uint16(target.Port)),
		payload:     bytes.Clone(data),
		packetCount: 1,
	})
	return len(data), nil
}

func (s *udpSocket) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4zero, Port: int(s.port)} }

func (s *udpSocket) SetDeadline(deadline time.Time) error     { return s.SetReadDeadline(deadline) }
func (s *udpSocket) SetReadDeadline(deadline time.Time) error { return s.readers.setDeadline(deadline) }

// SetWriteDeadline has no effect, because WriteTo never blocks.
func (s *udpSocket) SetWriteDeadline(time.Time) error { return nil }
