//go:build !unix

package transport

import "net"

// newBatchReader returns socket, because Winsock does not support SO_RCVLOWAT.
func newBatchReader(socket net.Conn) net.Conn { return socket }
