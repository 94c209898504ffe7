package transport

import (
	"syscall"
	"time"

	"pollen/internal/platform/host"
)

// setRetransmissionLimit makes socket fail once its output has stayed unacknowledged for limit. An error
// leaves the system's own limit.
func setRetransmissionLimit(socket host.TCPSocket, limit time.Duration) {
	switch socket := socket.(type) {
	case interface{ SetRetransmissionLimit(time.Duration) }:
		socket.SetRetransmissionLimit(limit)
	case syscall.Conn:
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = setSystemRetransmissionLimit(descriptor, limit) })
		}
	}
}
