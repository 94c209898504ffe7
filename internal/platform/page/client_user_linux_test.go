package page

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
)

func TestOwnerOfAClientSocketIsFoundInBothAddressFamilies(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	server := listener.Addr().(*net.TCPAddr).AddrPort()
	for family, address := range map[int]syscall.Sockaddr{
		syscall.AF_INET:  &syscall.SockaddrInet4{Port: int(server.Port()), Addr: server.Addr().As4()},
		syscall.AF_INET6: &syscall.SockaddrInet6{Port: int(server.Port()), Addr: server.Addr().As16()},
	} {
		descriptor, err := syscall.Socket(family, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
		if errors.Is(err, syscall.EAFNOSUPPORT) {
			continue
		}
		defer syscall.Close(descriptor)
		if err := syscall.Connect(descriptor, address); err != nil && !errors.Is(err, syscall.EINPROGRESS) {
			t.Fatal(err)
		}
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		if actual, isFound := findSocketOwner(connection.RemoteAddr().(*net.TCPAddr).AddrPort(), server); !isFound || actual != os.Geteuid() {
			t.Errorf("family %d: actual user %d, found %t, expected %d", family, actual, isFound, os.Geteuid())
		}
	}
}
