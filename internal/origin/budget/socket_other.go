//go:build !linux

package budget

import (
	"errors"
	"net"
)

// Only Linux reports what a socket has sent. Elsewhere headers and
// acknowledgements are overestimated, and retransmissions are not charged.
const hasSocketCounters = false

func newSystemSocket(socket *net.TCPConn) systemSocket { return systemSocket{socket} }

// CheckCongestionControl returns an error if packet loss will slow this process's connections.
func CheckCongestionControl() error { return errors.New("only Linux lets a program select BBR") }

func (systemSocket) ReadCounters(int) SocketCounters { return SocketCounters{} }

func (s systemSocket) LimitUnsentBytes(byteCount int) error {
	return s.SetWriteBuffer(byteCount)
}
