package budget

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/wait/waittest"
)

// The sizes are those of struct tcp_info in Linux 3.2, 4.2 and 4.18.
func TestShortSocketStatisticsGiveTheQueue(t *testing.T) {
	for _, size := range []uint32{104, 144, 200} {
		metered, _ := connectThrough(t, startLimiter(t, 1e9))
		full := metered.(*meteredConn).socket.(systemSocket)
		writtenBytes, data := 0, make([]byte, 64<<20)
		waittest.Until(t, "the receiver's window is full", func() bool {
			_ = full.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)) // It may pass before the write begins.
			byteCount, _ := full.Write(data)
			writtenBytes += byteCount
			return writtenBytes > 0 && byteCount == 0 && full.ReadCounters(ipv4HeaderBytes).QueuedBytes > 0
		})
		waittest.Until(t, "the short statistics agree with the full ones", func() bool {
			actual, expected := systemSocket{full.TCPConn, size}.ReadCounters(ipv4HeaderBytes), full.ReadCounters(ipv4HeaderBytes)
			return actual.IsPartial && !expected.IsPartial && actual.QueuedBytes > 0 && actual.QueuedBytes == expected.QueuedBytes &&
				int64(writtenBytes-actual.BufferedBytes) == expected.AcknowledgedBytes
		})
	}
}

func TestOnlyADistantConnectionUsesBBR(t *testing.T) {
	if err := CheckCongestionControl(); err != nil {
		t.Skip(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err == nil {
		err = controlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for _, test := range []struct {
		minRoundTrip time.Duration
		expected     string
	}{{time.Minute, "reno"}, {0, "bbr"}} {
		var actual string
		err := errors.Join(selectCongestionControl(socket, test.minRoundTrip), controlSocket(socket, func(descriptor int) (err error) {
			actual, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			return err
		}))
		if !strings.HasPrefix(actual, test.expected) {
			t.Errorf("minRoundTrip %v: actual %q, %v, expected %s", test.minRoundTrip, actual, err, test.expected)
		}
	}
}
