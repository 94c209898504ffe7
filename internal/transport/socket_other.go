//go:build !unix

package transport

import "net"

// newBatchSocket returns socket, because Winsock does not support SO_RCVLOWAT.
func newBatchSocket(socket net.Conn) net.Conn { return socket }
