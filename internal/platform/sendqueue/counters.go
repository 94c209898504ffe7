//go:build darwin || windows

package sendqueue

import "syscall"

// Counters is what macOS and Windows report about the data of a TCP connection.
type Counters struct {
	// BufferedBytes is the data that is not acknowledged. On Windows it lacks what is still unsent.
	BufferedBytes int
	SegmentSize   int
	// RetransmittedCount and CongestionWindow are in segments.
	RetransmittedCount int64
	CongestionWindow   int
}

// ReadCounters returns zeros wherever ReadWindow does, except that a failed socket keeps its RetransmittedCount.
func ReadCounters(socket syscall.Conn) (counters Counters) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { counters = readSystemCounters(descriptor) }) // It fails only on a closed socket.
	}
	return counters
}

// newCounters takes sizes in bytes.
func newCounters(isOpen bool, bufferedBytes, segmentSize, congestionWindow uint32, retransmittedCount int64) Counters {
	if !isOpen || segmentSize == 0 {
		return Counters{RetransmittedCount: retransmittedCount}
	}
	return Counters{int(bufferedBytes), int(segmentSize), retransmittedCount, int(congestionWindow / segmentSize)}
}

func countSystemUnacknowledged(socket syscall.Conn) int { return ReadCounters(socket).BufferedBytes }
