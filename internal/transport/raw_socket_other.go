//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// bypassScheduler returns socket: only Linux has a stable system call interface.
func bypassScheduler(socket net.Conn, _ syscall.RawConn) net.Conn { return socket }
