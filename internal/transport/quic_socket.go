package transport

import (
	"net"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// maxReadInterval is less than the 25 ms for which QUIC may delay an acknowledgement.
	maxReadInterval = 10 * time.Millisecond
	// maxCoalescedBytes keeps the input of one interval within a default socket buffer.
	maxCoalescedBytes = 64 << 10
	// minBlockedDuration tells a read that waited for a datagram from one that found it queued.
	minBlockedDuration = 50 * time.Microsecond
	// minSaturation is the share of the uplink above which a longer round trip costs no throughput.
	minSaturation = 0.8
)

// uplinkMeter is the part of uplink.Pacer that a readCoalescer uses.
type uplinkMeter interface {
	Rate() float64
	Utilization() float64
}

// readCoalescer makes a busy member read its datagrams in bursts. QUIC then acknowledges
// a burst with one packet instead of every second datagram (journal/peer-cost.md).
// It belongs to the goroutine that reads.
type readCoalescer struct {
	uplink        uplinkMeter
	nextBurstTime time.Time
}

// waitForBurst follows a read that began at startTime. If that read found the socket
// empty, its datagram starts the next burst.
func (c *readCoalescer) waitForBurst(startTime time.Time) {
	if time.Since(startTime) < minBlockedDuration {
		return
	}
	time.Sleep(time.Until(c.nextBurstTime))
	if c.uplink.Utilization() >= minSaturation {
		seconds := min(maxCoalescedBytes/c.uplink.Rate(), maxReadInterval.Seconds())
		c.nextBurstTime = time.Now().Add(time.Duration(seconds * float64(time.Second)))
	}
}

// quicSocket applies a readCoalescer to both methods with which quic-go reads.
type quicSocket struct {
	*net.UDPConn
	batchSocket *ipv4.PacketConn // also reads IPv6
	coalescer   readCoalescer
}

func newQUICSocket(socket net.PacketConn, uplink uplinkMeter) net.PacketConn {
	udp, ok := socket.(*net.UDPConn)
	if !ok {
		return socket
	}
	return &quicSocket{UDPConn: udp, batchSocket: ipv4.NewPacketConn(udp), coalescer: readCoalescer{uplink: uplink}}
}

// ReadFrom is used on Windows.
func (s *quicSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	defer s.coalescer.waitForBurst(time.Now())
	return s.UDPConn.ReadFrom(buffer)
}

// ReadBatch is used on Linux and macOS.
func (s *quicSocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	defer s.coalescer.waitForBurst(time.Now())
	return s.batchSocket.ReadBatch(messages, flags)
}
