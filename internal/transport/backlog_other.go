//go:build !linux

package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
)

// readBacklogLength returns 0, because these systems do not report it. A connection is then charged when it is accepted.
func readBacklogLength(*net.TCPListener) int { return 0 }

// setBacklogLength does nothing, because Windows ignores a second call of listen.
func setBacklogLength(*net.TCPListener, int) {}

// isClosedByRemote returns false, so every accepted connection gets a handshake.
func isClosedByRemote(net.Conn) bool { return false }

// chargeHalfOpenRequests does nothing, because these systems do not list a listener's requests.
func chargeHalfOpenRequests(context.Context, *net.TCPListener, BacklogMeter) {}

// steerSources fails, because these systems cannot choose among the listeners of one port.
func steerSources(*net.TCPListener, []netip.Addr) error { return errors.ErrUnsupported }
