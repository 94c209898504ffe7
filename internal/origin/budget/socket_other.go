//go:build !linux

package budget

import "net"

// Only Linux reports what a socket has sent. Elsewhere headers and
// acknowledgements are overestimated, and retransmissions are not charged.
const hasSocketCounters = false

func readSocketCounters(*net.TCPConn, int) socketCounters { return socketCounters{} }

func limitUnsentBytes(socket *net.TCPConn, byteCount int) error {
	return socket.SetWriteBuffer(byteCount)
}
