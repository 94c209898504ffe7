package transport

import (
	"net"
	"syscall"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/transport/nat64"
	"pollen/internal/transport/udpbatch"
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

// plainSocket has the methods of *net.UDPConn with which quic-go sets the buffer sizes and
// discovers the MTU. With the others it would bypass ReadFrom and WriteTo, except on Windows.
type plainSocket interface {
	net.PacketConn
	syscall.Conn
	SetReadBuffer(byteCount int) error
	SetWriteBuffer(byteCount int) error
}

// quicSocket makes quic-go read and write in bursts.
type quicSocket struct {
	plainSocket
	coalescer readCoalescer
	writer    *udpbatch.Writer
	nat64     *nat64.Network
}

// newQUICSocket returns a simulated socket unchanged.
func newQUICSocket(socket net.PacketConn, uplink uplinkMeter, translator *nat64.Network) net.PacketConn {
	udp, ok := socket.(*net.UDPConn)
	if !ok {
		return socket
	}
	return &quicSocket{plainSocket: udp, coalescer: readCoalescer{uplink: uplink}, writer: udpbatch.NewWriter(udp), nat64: translator}
}

func (s *quicSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	defer s.coalescer.waitForBurst(time.Now())
	return s.nat64.UnmapDatagram(s.plainSocket.ReadFrom(buffer))
}

func (s *quicSocket) WriteTo(data []byte, target net.Addr) (int, error) {
	return len(data), s.writer.WriteDatagram(data, s.nat64.MapAddress(host.ConvertAddress(target)))
}
