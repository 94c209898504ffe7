package transport

import (
	"time"

	"pollen/internal/platform/sendqueue"
	"pollen/internal/protocol/identity"
)

const (
	// minReportedWait is above the duration of a write that does not block.
	minReportedWait = 2 * time.Millisecond
	// quicHeadBytes exceeds the one packet that quic-go buffers, so a write of that size
	// returns only after its first byte has been sent.
	quicHeadBytes = 2048
	// Behind more than maxTCPHeadBytes, a small send buffer is reported writable long after
	// the first byte has left. Splitting a write costs a packet, so it is done only for
	// splitDuration after a wait.
	maxTCPHeadBytes = 20 << 10
	splitDuration   = 2 * time.Second
)

// transmitState describes the waits of a connection. It requires Conn.sendSlot.
type transmitState struct {
	lastWait                 time.Time
	isCongestionControlFinal bool
}

// writeToStream writes data. Between members it returns only after the first byte has left the
// connection's buffer, and reports that time to the pacer. The buffer therefore holds at
// most two writes, and the wait for the congestion window never counts as a router queue.
func (c *Conn) writeToStream(data []byte) error {
	head, start := data[:c.computeHeadLength(len(data))], time.Now()
	_, err := c.stream.Write(head)
	tcp, isTCP := c.stream.(*tcpStream)
	if err == nil && isTCP && c.waitsForTransmission(len(data)) {
		err = sendqueue.WaitUntilBelow(tcp.socket, len(head))
	}
	if now := time.Now(); c.isBetweenMembers() && now.Sub(start) >= minReportedWait {
		c.flow.MarkTransmitted(len(data))
		c.transmit.lastWait = now
		if isTCP && !c.transmit.isCongestionControlFinal {
			c.transmit.isCongestionControlFinal = adaptCongestionControl(tcp.socket)
		}
	}
	if err == nil && len(head) < len(data) {
		_, err = c.stream.Write(data[len(head):])
	}
	return err
}

// waitsForTransmission is also true for a probe's padding, so that little of it
// precedes the member's next message to its coordinator.
func (c *Conn) waitsForTransmission(byteCount int) bool {
	return c.isBetweenMembers() || c.flow != nil && c.remote.Role == identity.RoleCoordinator && byteCount > smallWriteBytes
}

// computeHeadLength returns how many of byteCount bytes are written before the wait.
func (c *Conn) computeHeadLength(byteCount int) int {
	switch _, isTCP := c.stream.(*tcpStream); {
	case !isTCP:
		return min(byteCount, quicHeadBytes)
	case byteCount > maxTCPHeadBytes && time.Since(c.transmit.lastWait) < splitDuration:
		return feedbackFrameBytes
	default:
		return byteCount
	}
}
