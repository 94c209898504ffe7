package simnet

import (
	"slices"
	"syscall"
	"time"
)

const (
	packetPayloadBytes = 1448
	// A burst is one event. Its bounds trade CPU time against the resolution of queueing delays.
	maxBurstPackets  = 16
	maxBurstDuration = 20 * time.Millisecond

	// These are Linux's defaults.
	initialWindowPackets         = 10
	minSendBufferBytes           = 85 << 10
	maxSendBufferBytes           = 4 << 20
	initialRetransmissionTimeout = time.Second
	minRetransmissionTimeout     = 200 * time.Millisecond
	maxRetransmissionTimeout     = 2 * time.Minute
	maxSYNRetransmissionCount    = 6
	maxRetransmissionCount       = 15

	// The congestion window follows CUBIC's Reno-friendly region (RFC 9438, section 4.3).
	windowDecreaseFactor  = 0.7
	windowIncreasePackets = 3 * (1 - windowDecreaseFactor) / (1 + windowDecreaseFactor)
)

// segment is a range of a stream that is sent as one burst. An empty one is the FIN.
type segment struct {
	segmentSize int // of its connection
	offset      int64
	payload     []byte
	latest      transmission
	status      segmentStatus
	// isReceived replaces SACK blocks. The receiver sets it, and the sender reads it
	// only when the ACK of the same or a later transmission arrives.
	isReceived bool
}

type segmentStatus int

const (
	segmentInFlight segmentStatus = iota
	segmentLost
	segmentDelivered
)

type transmission struct {
	sequence int64 // from 1
	sendTime time.Duration
}

func (s *segment) getEndOffset() int64 { return s.offset + int64(max(len(s.payload), 1)) }
func (s *segment) countPackets() int   { return max(countPackets(len(s.payload), s.segmentSize), 1) }

func countPackets(payloadBytes, segmentSize int) int {
	return (payloadBytes + segmentSize - 1) / segmentSize
}

// tcpSender is the output of a tcpSocket, with congestion control and loss recovery.
type tcpSender struct {
	segmentSize                 int      // the payload of a full packet; the lower of both ends' values
	unsent                      [][]byte // one slice for each write, and an empty one for the FIN
	unsentBytes, maxUnsentBytes int
	isWriteStarted              bool // part of unsent[0] has been sent
	isWriteClosed               bool
	unacknowledged              []*segment // by offset

	sentOffset, acknowledgedOffset, windowEndOffset int64

	congestionWindow, slowStartThreshold float64 // in packets
	inFlightPacketCount                  int
	transmissionCount                    int64
	recoverySequence                     int64 // losses up to this transmission have already reduced the window

	roundTripTime, roundTripVariation time.Duration
	hasRoundTripSample                bool // A path without delay has a roundTripTime of zero.
	retransmissionTimer               event
	timeoutCount                      int // since the last received packet

	sentPayloadBytes, sentPacketCount, retransmittedCount int64
}

func (s *tcpSender) hasOutput() bool { return len(s.unsent)+len(s.unacknowledged) > 0 }

// countWritableBytes returns the free part of the send buffer, rounded up to whole packets.
func (s *tcpSender) countWritableBytes() int {
	bufferBytes := min(max(2*int(s.congestionWindow)*s.segmentSize, minSendBufferBytes), maxSendBufferBytes)
	freeBytes := min(bufferBytes-int(s.sentOffset-s.acknowledgedOffset), s.maxUnsentBytes) - s.unsentBytes
	return countPackets(max(freeBytes, 0), s.segmentSize) * s.segmentSize
}

func (s *tcpSender) countSendablePackets() int {
	return int(s.congestionWindow) - s.inFlightPacketCount
}

func (s *tcpSocket) enqueueOutput(data []byte) {
	s.unsent = append(s.unsent, data)
	s.unsentBytes += len(data)
	s.transmitOutput()
}

func (s *tcpSocket) enqueueFIN() {
	if !s.isWriteClosed && s.state == stateEstablished {
		s.isWriteClosed = true
		s.enqueueOutput(nil)
	}
}

// transmitOutput sends lost segments and then new ones, as far as both windows allow.
func (s *tcpSocket) transmitOutput() {
	for _, sent := range s.unacknowledged {
		if sent.status == segmentLost && s.countSendablePackets() > 0 {
			s.transmitSegment(sent)
		}
	}
	for len(s.unsent) > 0 && s.countSendablePackets() > 0 && s.sentOffset < s.windowEndOffset {
		maxBytes := min(s.computeBurstPackets()*s.segmentSize, int(s.windowEndOffset-s.sentOffset))
		s.isWriteStarted = len(s.unsent[0]) > maxBytes
		next := &segment{segmentSize: s.segmentSize, offset: s.sentOffset, payload: takeBytes(&s.unsent, maxBytes)}
		s.unsentBytes -= len(next.payload)
		s.sentOffset, s.unacknowledged = next.getEndOffset(), append(s.unacknowledged, next)
		s.transmitSegment(next)
	}
	if !s.retransmissionTimer.isScheduled() {
		s.restartRetransmissionTimer()
	}
}

// computeBurstPackets sends the first packet of a write alone, because the uplink
// pacer measures its arrival time. A packet that will be lost is alone too.
func (s *tcpSocket) computeBurstPackets() int {
	if !s.isWriteStarted {
		return 1
	}
	packetCount := min(maxBurstPackets, s.countSendablePackets(), s.host.packetsUntilLoss)
	if rate := s.host.config.Link.UplinkBytesPerSecond; rate > 0 {
		packetCount = min(packetCount, int(rate*maxBurstDuration.Seconds()/packetPayloadBytes))
	}
	return max(packetCount, 1)
}

func (s *tcpSocket) transmitSegment(sent *segment) {
	if s.transmissionCount++; sent.latest.sequence > 0 {
		s.retransmittedCount += int64(sent.countPackets())
	}
	sent.latest, sent.status = transmission{s.transmissionCount, s.network.readClock()}, segmentInFlight
	s.inFlightPacketCount += sent.countPackets()
	s.sendPackets(tcpHeader{kind: kindData, segment: sent, transmission: sent.latest}, sent.payload, sent.countPackets())
}

func (s *tcpSocket) handleAcknowledgement(header *tcpHeader) {
	var echoed transmission
	if header.kind == kindACK && header.transmission.sequence > 0 {
		echoed = header.transmission
		s.updateRoundTripTime(s.network.readClock() - echoed.sendTime)
	}
	isWindowLimited := float64(2*s.inFlightPacketCount) > s.congestionWindow
	for _, sent := range s.unacknowledged {
		switch {
		case sent.status != segmentInFlight || (sent.latest.sequence > echoed.sequence && sent.offset >= header.receivedOffset):
		case sent.isReceived:
			s.markDelivered(sent, isWindowLimited)
		default:
			s.markLost(sent)
		}
	}
	s.timeoutCount, s.windowEndOffset = 0, max(s.windowEndOffset, header.windowEndOffset)
	if header.receivedOffset > s.acknowledgedOffset {
		s.acknowledgedOffset = header.receivedOffset
		s.unacknowledged = slices.DeleteFunc(s.unacknowledged, func(sent *segment) bool { return sent.offset < header.receivedOffset })
		s.restartRetransmissionTimer()
	}
	s.transmitOutput()
	if s.countWritableBytes() > 0 {
		s.writers.Broadcast()
	}
}

func (s *tcpSender) markDelivered(sent *segment, isWindowLimited bool) {
	sent.status = segmentDelivered
	s.inFlightPacketCount -= sent.countPackets()
	switch {
	case !isWindowLimited || sent.latest.sequence <= s.recoverySequence:
	case s.congestionWindow < s.slowStartThreshold:
		s.congestionWindow += float64(sent.countPackets())
	default:
		s.congestionWindow += windowIncreasePackets * float64(sent.countPackets()) / s.congestionWindow
	}
}

func (s *tcpSender) markLost(sent *segment) {
	sent.status = segmentLost
	s.inFlightPacketCount -= sent.countPackets()
	if sent.latest.sequence > s.recoverySequence {
		s.slowStartThreshold = max(s.congestionWindow*windowDecreaseFactor, 2)
		s.congestionWindow, s.recoverySequence = s.slowStartThreshold, s.transmissionCount
	}
}

// updateRoundTripTime follows RFC 6298.
func (s *tcpSender) updateRoundTripTime(sample time.Duration) {
	if !s.hasRoundTripSample {
		s.roundTripTime, s.roundTripVariation, s.hasRoundTripSample = sample, sample/2, true
		return
	}
	s.roundTripVariation += ((s.roundTripTime - sample).Abs() - s.roundTripVariation) / 4
	s.roundTripTime += (sample - s.roundTripTime) / 8
}

// restartRetransmissionTimer also times the zero-window probe and orphanTimeout.
func (s *tcpSocket) restartRetransmissionTimer() {
	timeout := initialRetransmissionTimeout
	if s.hasRoundTripSample {
		timeout = s.roundTripTime + max(4*s.roundTripVariation, minRetransmissionTimeout)
	}
	switch {
	case s.state == stateConnecting || s.hasOutput():
		s.network.scheduleEvent(&s.retransmissionTimer, min(timeout<<s.timeoutCount, maxRetransmissionTimeout))
	case s.isClosed:
		s.network.scheduleEvent(&s.retransmissionTimer, orphanTimeout)
	default:
		s.network.events.Remove(&s.retransmissionTimer)
	}
}

func (s *tcpSocket) handleRetransmissionTimeout() {
	s.timeoutCount++
	switch {
	case s.state == stateConnecting && s.timeoutCount <= maxSYNRetransmissionCount:
		s.sendControl(kindSYN)
	case !s.hasOutput() || s.timeoutCount > maxRetransmissionCount:
		s.terminate(syscall.ETIMEDOUT)
		return
	case len(s.unacknowledged) == 0:
		s.sendControl(kindProbe)
	default:
		s.retransmitFirstSegment()
	}
	s.restartRetransmissionTimer()
}

// retransmitFirstSegment treats the first timeout as a tail loss probe, whose ACK reveals
// the other losses. Later timeouts restart slow start.
func (s *tcpSocket) retransmitFirstSegment() {
	first := s.unacknowledged[0]
	if s.timeoutCount > 1 {
		s.congestionWindow, s.recoverySequence = 1, s.transmissionCount
	}
	if first.status == segmentInFlight {
		s.markLost(first)
	}
	s.transmitSegment(first)
}
