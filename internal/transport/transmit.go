package transport

import (
	"math/bits"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/sendqueue"
	"pollen/internal/transport/uplink"
)

// This file keeps the wait for a connection's congestion window apart from the wait in the
// router's queue, which the pacer measures (journal/portable-transport.md).

// pollBackoffDivisor makes the polls of a stalled connection rare: a pause is at least this
// fraction of the wait so far.
const pollBackoffDivisor = 32

// pollsPerRoundTrip limits the polls on a path with a long queue, where only the next acknowledgement can open the window.
const pollsPerRoundTrip = 8

// waitForWindow blocks until a write would begin to leave at once, so that the socket holds
// little that a control message must wait behind. It polls, because Windows has no notification
// for that, and therefore does not wait on a path whose round trip is shorter than a tick.
func (s *tcpStream) waitForWindow(pacer *uplink.Pacer, cancel <-chan struct{}) {
	for start := time.Now(); ; {
		pause := time.Since(start) / pollBackoffDivisor
		if openTime := s.windowOpenTime.Swap(nil); openTime != nil && openTime.After(start) {
			pause = openTime.Sub(start)
		} else if window := sendqueue.ReadWindow(s.socket); !window.IsFull() || window.RoundTrip < uplink.TickInterval {
			return
		} else {
			pause = max(pause, window.RoundTrip/pollsPerRoundTrip-uplink.TickInterval)
		}
		if !pacer.Sleep(pause, cancel) {
			return
		}
	}
}

// transmit writes data, and discards its delay sample if it has to wait in the socket.
func (s *tcpStream) transmit(data []byte, flow *uplink.Flow) error {
	if flow != nil {
		window := sendqueue.ReadWindow(s.socket)
		if window.IsFull() {
			flow.DiscardSample()
		}
		if duration := estimateFullDuration(window, len(data)); duration > 0 {
			s.windowOpenTime.Store(new(time.Now().Add(duration)))
			s.isCongestionControlFinal = s.isCongestionControlFinal || adaptCongestionControl(s.socket)
		}
	}
	_, err := s.Write(data)
	return err
}

// estimateFullDuration returns a low estimate of how long a write of byteCount bytes keeps window
// full. It assumes that the window doubles in each round trip, and that those become shorter.
func estimateFullDuration(window sendqueue.Window, byteCount int) time.Duration {
	const maxRoundTrip = 200 * time.Millisecond // A longer one is mostly a queue, which may be gone.
	if window.RoundTrip < uplink.TickInterval || byteCount <= window.FreeBytes {
		return 0
	}
	roundCount := bits.Len(uint((byteCount - window.FreeBytes) / max(window.Size, 1)))
	return time.Duration(roundCount) * min(window.RoundTrip, maxRoundTrip) * 3 / 4
}

// InitialRoundTrip returns the kernel's estimate before the TLS handshake, which omits a server's wait for
// its budget. Without that estimate it returns HandshakeDuration.
func (c *Conn) InitialRoundTrip() time.Duration {
	if tcp, ok := c.stream.(*tcpStream); ok {
		return tcp.initialRoundTrip
	}
	return 0
}

// CountUnacknowledged returns the result of sendqueue.CountUnacknowledged, or zero for QUIC.
func (c *Conn) CountUnacknowledged() int {
	if tcp, ok := c.stream.(*tcpStream); ok {
		return sendqueue.CountUnacknowledged(tcp.socket)
	}
	return 0
}

// minReportedWait is above the duration of a write that does not wait.
const minReportedWait = 2 * time.Millisecond

// waitForWindow returns at once, because transmit returns only when data has been sent.
func (s *quicStream) waitForWindow(*uplink.Pacer, <-chan struct{}) {}

// transmit writes data, and reports when its first byte left.
func (s *quicStream) transmit(data []byte, flow *uplink.Flow) error {
	s.reportLosses()
	start := time.Now()
	markTransmitted := func() {
		if flow != nil && time.Since(start) >= minReportedWait {
			flow.MarkTransmitted(len(data))
		}
	}
	handleFirstPacket := sync.OnceFunc(func() {
		if s.socket == nil {
			markTransmitted()
		} else {
			s.socket.writer.CallAtNextSend(s.socket.nat64.MapAddress(host.ConvertAddress(s.session.RemoteAddr())), markTransmitted)
		}
	})
	_, err := s.WriteWithLimit(data, func(maxBytes int) int { handleFirstPacket(); return maxBytes })
	return err
}

func (s *quicStream) reportLosses() {
	if count := s.session.ConnectionStats().PacketsLost; s.socket != nil && count > s.reportedLossCount {
		s.socket.writer.RecordLosses(int(count - s.reportedLossCount))
		s.reportedLossCount = count
	}
}
