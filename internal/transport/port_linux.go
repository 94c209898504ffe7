package transport

import (
	"errors"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// canSharePort is set where TCP connections leave from the listening port, so
// that traffic control can classify a node by port. Linux lets an explicitly
// bound socket take over an address pair in TIME_WAIT.
const canSharePort = true

// configureSocket prepares a socket that uses the listening port.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		avoidBBR(int(descriptor))
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	})
	return errors.Join(err, optionErr)
}

// avoidBBR selects a loss-based congestion control where BBR is the default. BBR
// paces a connection at its recent rate, and each transfer of a swap waits for the
// other, so neither side measures a higher rate (journal/partners.md).
// The uplink pacer keeps the queue short instead. See also adaptCongestionControl.
func avoidBBR(descriptor int) {
	current, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(current, "bbr") && unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // Every user may select it.
	}
}

// isPortConflict reports whether a dial failed because another connection has
// the same source and destination.
func isPortConflict(err error) bool {
	return errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EADDRINUSE)
}
