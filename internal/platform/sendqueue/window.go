package sendqueue

import (
	"net"
	"syscall"
	"time"
)

// Window is the state of a TCP connection's congestion and send windows.
type Window struct {
	// Size is the lesser of the two, and FreeBytes the part that a write can use without waiting
	// for an acknowledgement. Both are in bytes.
	Size, FreeBytes int
	RoundTrip       time.Duration // smoothed
}

// IsFull reports whether a packet that is written now has to wait.
func (w Window) IsFull() bool { return w.Size > 0 && w.FreeBytes == 0 }

// newWindow takes sizes in bytes. TCP does not send part of a segment to fill a window.
func newWindow(size, usedBytes, segmentSize uint32, roundTrip time.Duration) Window {
	window := Window{Size: int(max(size, segmentSize)), RoundTrip: roundTrip}
	if usedBytes == 0 || usedBytes+segmentSize <= size {
		window.FreeBytes = window.Size - int(usedBytes)
	}
	return window
}

// WindowReader is a socket that implements ReadWindow itself.
type WindowReader interface {
	ReadWindow() Window
}

// ReadWindow does not block. It returns the zero Window for a socket that has failed or
// is closed, and on a system that does not report one, such as Windows before 10 1703.
func ReadWindow(socket net.Conn) (window Window) {
	switch socket := socket.(type) {
	case WindowReader:
		return socket.ReadWindow()
	case syscall.Conn:
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { window = readSystemWindow(descriptor) }) // It fails only on a closed socket.
		}
	}
	return window
}
