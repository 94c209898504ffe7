package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// readBacklogLength returns 0 for a closed listener. For a listening socket, Linux reports the length in tcpi_unacked.
func readBacklogLength(listener *net.TCPListener) (length int) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				length = int(info.Unacked)
			}
		})
	}
	return length
}
