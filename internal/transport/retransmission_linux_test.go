package transport

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"pollen/internal/protocol/wire"
)

func TestConnectionsBetweenMembersLimitRetransmissions(t *testing.T) {
	members := startMembers(t, wire.Public, wire.Public)
	initiated, accepted := connectMembers(t, members[0], members[1])
	for _, conn := range []*Conn{initiated, accepted} {
		raw, err := conn.stream.(*tcpStream).socket.(syscall.Conn).SyscallConn()
		requireNoError(t, err)
		requireNoError(t, raw.Control(func(descriptor uintptr) {
			if actual, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); actual != 25_000 {
				t.Errorf("actual TCP_USER_TIMEOUT %d and error %v, expected 25000 ms", actual, err)
			}
		}))
	}
}
