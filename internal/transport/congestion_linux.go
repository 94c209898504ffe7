package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// A connection counts as limited by loss after minRetransmissionCount retransmissions, on a
// path of at least minLossyRoundTrip, if they have left it at most maxLossyWindow segments.
const (
	minRetransmissionCount = 2
	minLossyRoundTrip      = 10 * time.Millisecond
	maxLossyWindow         = 48
)

// adaptCongestionControl switches a connection that is limited by loss to BBR, which does
// not slow down for random loss (journal/loss-and-distance.md). It reports whether that
// is decided. The switch fails harmlessly where the system does not allow BBR.
func adaptCongestionControl(socket net.Conn) (isDecided bool) {
	raw := getRawConn(socket)
	if raw == nil {
		return true
	}
	_ = raw.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && isLimitedByLoss(info) {
			_, isDecided = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"), true
		}
	})
	return isDecided
}

func isLimitedByLoss(info *unix.TCPInfo) bool {
	roundTrip := time.Duration(info.Min_rtt) * time.Microsecond
	return info.Total_retrans >= minRetransmissionCount && roundTrip >= minLossyRoundTrip && info.Snd_ssthresh <= maxLossyWindow
}
