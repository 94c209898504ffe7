//go:build !linux

package transport

import "net"

// avoidBBR does nothing: the default is CUBIC.
func avoidBBR(int) {}

// adaptCongestionControl does nothing: only Linux lets a program choose BBR.
func adaptCongestionControl(net.Conn) (isDecided bool) { return true }
