//go:build !linux

package transport

import "net"

// readBacklogLength returns 0, because these systems do not report it. A connection is then charged when it is accepted.
func readBacklogLength(*net.TCPListener) int { return 0 }
