//go:build !linux

package budget

import (
	"errors"
	"net"
)

func newSystemSocket(socket *net.TCPConn) systemSocket { return systemSocket{TCPConn: socket} }

// CheckCongestionControl returns an error if packet loss will slow this process's connections.
func CheckCongestionControl() error { return errors.New("only Linux lets a program select BBR") }

// ReadCounters knows nothing, so headers and acknowledgements are overestimated, and retransmissions are not charged.
func (systemSocket) ReadCounters(int) SocketCounters { return SocketCounters{IsPartial: true} }

func (s systemSocket) LimitUnsentBytes(byteCount int) error {
	return s.SetWriteBuffer(byteCount)
}
