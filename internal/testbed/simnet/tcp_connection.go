package simnet

import (
	"cmp"
	"math"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// This file opens, resets and closes TCP connections. There is no TIME_WAIT state.

// orphanTimeout is how long a closed socket waits for the remote FIN (tcp_fin_timeout).
const orphanTimeout = time.Minute

type tcpState int

const (
	stateConnecting tcpState = iota
	stateEstablished
	stateTerminated
)

type packetKind int

const (
	kindSYN packetKind = iota // a SYN-ACK if it has a receiverID
	kindData
	kindACK
	kindProbe // a keepalive or a zero-window probe, which asks for an ACK
	kindReset
)

type tcpHeader struct {
	kind packetKind
	// Socket IDs distinguish successive connections of one address pair, as initial
	// sequence numbers do. receiverID is 0 in a first SYN.
	senderID, receiverID uint64
	receivedOffset       int64 // the cumulative acknowledgement
	windowEndOffset      int64
	segmentSize          int
	segment              *segment     // of kindData
	transmission         transmission // of kindData, and echoed by its ACK
}

// tcpSocket is one end of a connection. It outlives its descriptor until its output is delivered.
type tcpSocket struct {
	descriptor
	tcpSender
	tcpReceiver
	local, remote    netip.AddrPort
	remoteID         uint64
	state            tcpState
	failure          error
	listener         *listener // of an inbound socket, until it is accepted
	readers, writers *waitQueue
	resetsOnClose    bool

	keepAlive           net.KeepAliveConfig
	retransmissionLimit time.Duration // zero for none
	keepAliveTimer      event
	keepAliveProbeCount int // since lastReceiveTime
	lastReceiveTime     time.Duration
}

func (p *Process) newTCPSocket(port uint16, remote netip.AddrPort, hasSmallSegments bool) *tcpSocket {
	s := &tcpSocket{
		tcpSender: tcpSender{segmentSize: packetPayloadBytes, congestionWindow: initialWindowPackets, slowStartThreshold: math.Inf(1), maxUnsentBytes: maxSendBufferBytes},
		local:     netip.AddrPortFrom(p.host.localAddress, port),
		remote:    remote,
		readers:   p.network.newWaitQueue(),
		writers:   p.network.newWaitQueue(),
	}
	if hasSmallSegments {
		s.segmentSize = smallPayloadBytes
	}
	s.retransmissionTimer.run, s.keepAliveTimer.run = s.handleRetransmissionTimeout, s.handleKeepAliveTimeout
	p.host.tcpSockets[addressPair{s.local, remote}] = s
	p.openDescriptor(&s.descriptor, s.handleClose)
	s.restartRetransmissionTimer()
	return s
}

func (h *Host) dispatchTCP(received *packet) {
	port := received.target.Port()
	socket := h.tcpSockets[addressPair{received.target, received.source}]
	if listener := h.listeners[port]; socket == nil && listener != nil && received.receiverID == 0 {
		socket = listener.newTCPSocket(port, received.source, listener.hasSmallSegments)
		socket.listener = listener
	}
	if socket != nil && (received.receiverID == 0 || received.receiverID == socket.id) {
		socket.handlePacket(received)
	} else if received.kind != kindReset {
		h.refusalBytes += tcpHeaderBytes
		header := tcpHeader{kind: kindReset, receiverID: received.senderID}
		h.sendPacket(&packet{source: received.target, target: received.source, packetCount: 1, isTCP: true, tcpHeader: header})
	}
}

func (s *tcpSocket) handlePacket(received *packet) {
	if s.remoteID == 0 {
		s.remoteID, s.segmentSize = received.senderID, min(s.segmentSize, cmp.Or(received.segmentSize, s.segmentSize))
	}
	isConnecting := s.state == stateConnecting
	switch {
	case received.kind == kindReset && isConnecting:
		s.terminate(syscall.ECONNREFUSED)
	case received.kind == kindReset:
		s.terminate(syscall.ECONNRESET)
	case received.senderID != s.remoteID:
		s.sendControl(kindACK) // The challenge of RFC 5961, which a restarted host answers with a reset.
	case received.receiverID == 0:
		s.sendControl(kindSYN)
	case isConnecting && s.listener != nil && s.listener.isClosed,
		s.isClosed && len(received.payload) > 0 && !received.segment.isReceived:
		s.resetConnection(net.ErrClosed)
	default:
		s.acceptPacket(received)
	}
}

// acceptPacket handles a packet that belongs to this connection.
func (s *tcpSocket) acceptPacket(received *packet) {
	if s.state == stateConnecting {
		s.state = stateEstablished
		s.network.events.Remove(&s.retransmissionTimer)
		if s.listener != nil {
			s.listener.backlog = append(s.listener.backlog, s)
			s.listener.acceptors.Broadcast()
		}
	}
	s.lastReceiveTime, s.keepAliveProbeCount = s.network.readClock(), 0
	if received.kind == kindData {
		s.receiveSegment(received)
	} else if received.kind != kindACK {
		s.sendControl(kindACK)
	}
	s.handleAcknowledgement(&received.tcpHeader)
	if s.hasReceivedFIN && s.isWriteClosed && !s.hasOutput() {
		s.terminate(nil)
	}
}

func (s *tcpSocket) sendControl(kind packetKind) { s.sendPackets(tcpHeader{kind: kind}, nil, 1) }

func (s *tcpSocket) sendPackets(header tcpHeader, payload []byte, packetCount int) {
	s.advertisedOffset = s.readOffset + receiveBufferBytes
	header.senderID, header.receiverID, header.segmentSize = s.id, s.remoteID, s.segmentSize
	header.receivedOffset, header.windowEndOffset = s.receivedOffset, s.advertisedOffset
	s.sentPayloadBytes += int64(len(payload))
	s.sentPacketCount += int64(packetCount)
	s.host.sendPacket(&packet{source: s.local, target: s.remote, payload: payload, packetCount: packetCount, isTCP: true, tcpHeader: header})
}

// handleKeepAliveTimeout sends no probe while output is pending, as on Linux. The
// retransmission limit applies then.
func (s *tcpSocket) handleKeepAliveTimeout() {
	remaining := s.lastReceiveTime + s.keepAlive.Idle - s.network.readClock()
	switch {
	case !s.keepAlive.Enable || s.state == stateTerminated:
	case s.hasOutput() && s.retransmissionLimit > 0 && len(s.unacknowledged) > 0 && s.network.readClock()-s.lastReceiveTime >= s.retransmissionLimit:
		s.terminate(syscall.ETIMEDOUT)
	case s.hasOutput():
		s.network.scheduleEvent(&s.keepAliveTimer, s.keepAlive.Idle)
	case remaining > 0:
		s.network.scheduleEvent(&s.keepAliveTimer, remaining)
	case s.keepAliveProbeCount >= s.keepAlive.Count:
		s.resetConnection(syscall.ETIMEDOUT)
	default:
		s.keepAliveProbeCount++
		s.sendControl(kindProbe)
		s.network.scheduleEvent(&s.keepAliveTimer, s.keepAlive.Interval)
	}
}

func (s *tcpSocket) handleClose() {
	switch {
	case s.state != stateEstablished:
		s.terminate(net.ErrClosed)
	case s.resetsOnClose || len(s.readable) > 0 || s.listener != nil:
		s.resetConnection(net.ErrClosed)
	default:
		s.enqueueFIN()
		s.restartRetransmissionTimer()
	}
	s.readers.Broadcast()
	s.writers.Broadcast()
}

func (s *tcpSocket) resetConnection(failure error) {
	s.sendControl(kindReset)
	s.terminate(failure)
}

// terminate frees the address pair and discards the output. failure is nil after both FINs.
func (s *tcpSocket) terminate(failure error) {
	if s.state == stateTerminated {
		return
	}
	s.state, s.failure = stateTerminated, failure
	s.unsent, s.unsentBytes, s.unacknowledged = nil, 0, nil
	delete(s.host.tcpSockets, addressPair{s.local, s.remote})
	s.network.events.Remove(&s.retransmissionTimer)
	s.network.events.Remove(&s.keepAliveTimer)
	s.readers.Broadcast()
	s.writers.Broadcast()
}
