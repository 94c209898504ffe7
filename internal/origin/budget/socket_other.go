//go:build !linux

package budget

// Only Linux reports what a socket has sent. Elsewhere headers and
// acknowledgements are overestimated, and retransmissions are not charged.
const hasSocketCounters = false

func (systemSocket) ReadCounters(int) SocketCounters { return SocketCounters{} }

func (s systemSocket) LimitUnsentBytes(byteCount int) error {
	return s.SetWriteBuffer(byteCount)
}
