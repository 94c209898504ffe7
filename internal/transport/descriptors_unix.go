//go:build unix

package transport

import (
	"net"
	"syscall"
)

// countLowerDescriptors returns how many descriptors, at least, the whole process had
// open before socket. POSIX assigns the lowest free number.
func countLowerDescriptors(socket net.Conn) (count int) {
	if raw := getRawConn(socket); raw != nil {
		_ = raw.Control(func(descriptor uintptr) { count = int(descriptor) }) // The first read reports a closed socket.
	}
	return count
}

// getRawConn returns nil for a socket without a descriptor.
func getRawConn(socket net.Conn) (raw syscall.RawConn) {
	if system, ok := socket.(syscall.Conn); ok {
		raw, _ = system.SyscallConn()
	}
	return raw
}
