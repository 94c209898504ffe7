package simnet

import "pollen/internal/platform/sendqueue"

// ReadWindow implements sendqueue.WindowReader.
func (s *tcpSocket) ReadWindow() (window sendqueue.Window) {
	_ = s.controlSocket(func() { // A closed socket has the zero Window.
		if s.failure != nil {
			return
		}
		window.Size, window.RoundTrip = int(s.congestionWindow)*s.segmentSize, s.roundTripTime
		if s.unsentBytes == 0 {
			window.FreeBytes = max(s.countSendablePackets(), 0) * s.segmentSize
		}
	})
	return window
}

// CountUnacknowledged implements sendqueue.UnacknowledgedCounter.
func (s *tcpSocket) CountUnacknowledged() (byteCount int) {
	_ = s.controlSocket(func() { // A closed socket has none.
		if s.failure == nil {
			byteCount = int(s.sentOffset-s.acknowledgedOffset) + s.unsentBytes
		}
	})
	return byteCount
}
