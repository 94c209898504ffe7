package budget

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMeteredConnectionUsesBBR(t *testing.T) {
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
	defer NewLimiter(1e6, nil).WrapTCP(socket).Close()
	var actual string
	err = controlSocket(socket, func(descriptor int) (err error) {
		actual, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		return err
	})
	if !strings.HasPrefix(actual, "bbr") {
		t.Errorf("congestion control: actual %q, %v, expected bbr", actual, err)
	}
}
