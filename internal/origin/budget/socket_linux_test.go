package budget

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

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
