package simnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
)

// This file is the application's side of TCP.

var _ budget.MeasuredSocket = (*tcpSocket)(nil)

// listener implements net.Listener, with an unlimited backlog.
type listener struct {
	descriptor
	port             uint16
	hasSmallSegments bool
	backlog          []*tcpSocket
	acceptors        *waitQueue
}

func (p *Process) newListener(port uint16) *listener {
	l := &listener{port: port, acceptors: p.network.newWaitQueue()}
	p.host.listeners[port] = l
	p.openDescriptor(&l.descriptor, func() {
		delete(p.host.listeners, port)
		for _, socket := range l.backlog {
			socket.closeDescriptor()
		}
		l.acceptors.Broadcast()
	})
	return l
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: int(l.port)} }

// SetSmallSegments acts like TCP_MAXSEG on a listening socket.
func (l *listener) SetSmallSegments(isSmall bool) {
	l.network.runWithMutex(func() { l.hasSmallSegments = isSmall })
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for ; !l.isClosed; l.acceptors.waitForChange() {
		if len(l.backlog) > 0 {
			socket := l.backlog[0]
			l.backlog, socket.listener = l.backlog[1:], nil
			return socket, nil
		}
	}
	return nil, net.ErrClosed
}

// connectSocket blocks until the handshake ends. Port 0 selects an ephemeral port.
func (p *Process) connectSocket(ctx context.Context, port uint16, target netip.AddrPort) (*tcpSocket, error) {
	isUsed := func(port uint16) bool {
		return p.host.tcpSockets[addressPair{netip.AddrPortFrom(p.host.localAddress, port), target}] != nil
	}
	switch {
	case p.hasEnded || ctx.Err() != nil:
		return nil, cmp.Or(ctx.Err(), net.ErrClosed)
	case port == 0:
		port = drawPort(p.host.random, isUsed)
	case isUsed(port):
		return nil, syscall.EADDRNOTAVAIL
	}
	s := p.newTCPSocket(port, target, host.HasSmallSegments(ctx))
	s.sendControl(kindSYN)
	defer context.AfterFunc(ctx, func() { p.network.runWithMutex(s.writers.Broadcast) })()
	for s.state == stateConnecting && ctx.Err() == nil {
		s.writers.waitForChange()
	}
	if err := cmp.Or(ctx.Err(), s.failure); err != nil {
		s.closeDescriptor()
		return nil, err
	}
	return s, nil
}

// Read returns the data that arrived before a reset, as on Linux.
func (s *tcpSocket) Read(buffer []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for ; !s.isClosed; s.readers.waitForChange() {
		switch {
		case s.readers.isExpired():
			return 0, os.ErrDeadlineExceeded
		case len(s.readable) > 0 || len(buffer) == 0:
			return s.consumeInput(buffer), nil
		case s.hasReceivedFIN:
			return 0, io.EOF
		case s.failure != nil:
			return 0, s.failure
		}
	}
	return 0, net.ErrClosed
}

func (s *tcpSocket) Write(data []byte) (writtenBytes int, err error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for !s.isClosed {
		switch {
		case s.writers.isExpired():
			return writtenBytes, os.ErrDeadlineExceeded
		case s.failure != nil || s.isWriteClosed:
			return writtenBytes, cmp.Or[error](s.failure, syscall.EPIPE)
		case writtenBytes == len(data):
			return writtenBytes, nil
		case s.countWritableBytes() > 0:
			part := data[writtenBytes:min(len(data), writtenBytes+s.countWritableBytes())]
			s.enqueueOutput(bytes.Clone(part))
			writtenBytes += len(part)
		default:
			s.writers.waitForChange()
		}
	}
	return writtenBytes, net.ErrClosed
}

// WaitUntilUnsentBelow implements sendqueue.Waiter.
func (s *tcpSocket) WaitUntilUnsentBelow(byteCount int) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for ; s.unsentBytes >= byteCount && !s.isClosed && s.failure == nil; s.writers.waitForChange() {
		if s.writers.isExpired() {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

func (s *tcpSocket) CloseWrite() error { return s.controlSocket(s.enqueueFIN) }

func (s *tcpSocket) SetLinger(seconds int) error {
	return s.controlSocket(func() { s.resetsOnClose = seconds == 0 })
}

// SetRetransmissionLimit acts like Linux's TCP_USER_TIMEOUT on a silent remote end.
func (s *tcpSocket) SetRetransmissionLimit(limit time.Duration) {
	_ = s.controlSocket(func() { s.retransmissionLimit = limit }) // It fails only on a closed socket.
}

// SetKeepAliveConfig has no defaults for the fields of config.
func (s *tcpSocket) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	return s.controlSocket(func() {
		s.keepAlive = config
		s.network.scheduleEvent(&s.keepAliveTimer, config.Idle)
	})
}

func (s *tcpSocket) LimitUnsentBytes(byteCount int) error {
	return s.controlSocket(func() { s.maxUnsentBytes = byteCount })
}

func (s *tcpSocket) ReadCounters(headerBytes int) (counters budget.SocketCounters) {
	_ = s.controlSocket(func() { // A closed socket has zero counters.
		counters = budget.SocketCounters{
			WireBytes:          s.sentPayloadBytes + s.sentPacketCount*int64(headerBytes),
			RetransmittedCount: s.retransmittedCount,
			AcknowledgedBytes:  s.acknowledgedOffset,
			QueuedBytes:        s.unsentBytes + countPackets(s.unsentBytes, s.segmentSize)*headerBytes,
			HasUnacknowledged:  len(s.unacknowledged) > 0,
			SegmentSize:        s.segmentSize,
			CongestionWindow:   int(s.congestionWindow),
		}
	})
	return counters
}

// controlSocket acquires the mutex, and calls action unless the socket is closed.
func (s *tcpSocket) controlSocket(action func()) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	action()
	return nil
}

func (s *tcpSocket) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(s.local) }
func (s *tcpSocket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.remote) }

func (s *tcpSocket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

func (s *tcpSocket) SetReadDeadline(deadline time.Time) error { return s.readers.setDeadline(deadline) }

func (s *tcpSocket) SetWriteDeadline(deadline time.Time) error {
	return s.writers.setDeadline(deadline)
}
