//go:build !linux

package transport

import "net"

// newDirectSocket is an optimization that needs Linux's stable system call ABI.
func newDirectSocket(socket net.Conn) net.Conn { return socket }
