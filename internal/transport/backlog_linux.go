package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// readBacklogLength returns 0 for a closed listener. For a listening socket, Linux reports the length in tcpi_unacked.
func readBacklogLength(listener *net.TCPListener) int { return int(readTCPInfo(listener).Unacked) }

// setBacklogLength keeps the connections that are already queued. It fails only for a closed listener.
func setBacklogLength(listener *net.TCPListener, length int) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), length) })
	}
}

// isClosedByRemote reports whether socket has received a FIN or a reset.
func isClosedByRemote(socket net.Conn) bool {
	system, isSystemSocket := socket.(syscall.Conn)
	return isSystemSocket && readTCPInfo(system).State != unix.BPF_TCP_ESTABLISHED
}

// readTCPInfo returns zeros for a closed socket.
func readTCPInfo(socket syscall.Conn) (info unix.TCPInfo) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *current
			}
		})
	}
	return info
}
