//go:build !linux

package budget

import (
	"errors"
	"net"

	"pollen/internal/platform/sendqueue"
)

func newSystemSocket(socket *net.TCPConn) systemSocket { return systemSocket{TCPConn: socket} }

// CheckCongestionControl returns an error if packet loss will slow this process's connections.
func CheckCongestionControl() error { return errors.New("only Linux lets a program select BBR") }

// ReadCounters has no count of the segments sent, so headers and acknowledgements are overestimated.
func (s systemSocket) ReadCounters(int) SocketCounters {
	counters := sendqueue.ReadCounters(s.TCPConn)
	return SocketCounters{
		IsPartial: true, RetransmittedCount: counters.RetransmittedCount, SegmentSize: counters.SegmentSize, CongestionWindow: counters.CongestionWindow,
		BufferedBytes: counters.BufferedBytes, HasUnacknowledged: counters.BufferedBytes > 0,
	}
}

func (s systemSocket) LimitUnsentBytes(byteCount int) error {
	return s.SetWriteBuffer(byteCount)
}
