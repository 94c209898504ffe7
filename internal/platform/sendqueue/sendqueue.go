// Package sendqueue tells when the kernel transmits what was written to a TCP socket.
//
// On a lossy or distant path the congestion window keeps written bytes in the socket for
// many round trips, which a write does not show. The package has no state.
package sendqueue

import (
	"net"
	"syscall"
)

// Waiter is a socket that implements WaitUntilBelow itself.
type Waiter interface {
	WaitUntilUnsentBelow(byteCount int) error
}

// WaitUntilBelow blocks until socket has fewer than byteCount unsent bytes, has failed, or
// has reached its write deadline. byteCount must be positive, and no write may be in
// progress. For a system socket it returns at once, except on Linux.
func WaitUntilBelow(socket net.Conn, byteCount int) error {
	switch socket := socket.(type) {
	case Waiter:
		return socket.WaitUntilUnsentBelow(byteCount)
	case syscall.Conn:
		return waitForSystemSocket(socket, byteCount)
	default:
		return nil
	}
}
