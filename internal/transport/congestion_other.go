//go:build !linux

package transport

import "net"

// adaptCongestionControl does nothing: only Linux lets a program choose BBR.
func adaptCongestionControl(net.Conn) (isDecided bool) { return true }
