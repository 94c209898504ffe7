package transport

import (
	"net"
	"syscall"
)

// setSmallSegments applies to the connections that listener accepts later. listener may be nil.
func setSmallSegments(listener net.Listener, isSmall bool) {
	switch listener := listener.(type) {
	case interface{ SetSmallSegments(bool) }:
		listener.SetSmallSegments(isSmall)
	case syscall.Conn:
		if raw, err := listener.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { setSystemSegments(descriptor, isSmall) }) // It fails only on a closed socket.
		}
	}
}
