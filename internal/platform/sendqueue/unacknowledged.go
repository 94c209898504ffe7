package sendqueue

import (
	"net"
	"syscall"
)

// UnacknowledgedCounter is a socket that implements CountUnacknowledged itself.
type UnacknowledgedCounter interface {
	CountUnacknowledged() int
}

// CountUnacknowledged returns the bytes that were written to socket and are not acknowledged. On Windows it
// omits the unsent ones. It returns zero for a closed socket, and on a system that does not report them.
func CountUnacknowledged(socket net.Conn) int {
	switch socket := socket.(type) {
	case UnacknowledgedCounter:
		return socket.CountUnacknowledged()
	case syscall.Conn:
		return countSystemUnacknowledged(socket)
	default:
		return 0
	}
}
