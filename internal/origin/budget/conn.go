package budget

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/sendqueue"
	"pollen/internal/platform/wait"
)

const (
	// Sizes of the Ethernet, IP and TCP headers, with the timestamp option.
	ipv4HeaderBytes = 14 + 20 + 32
	ipv6HeaderBytes = 14 + 40 + 32
	// assumedSegmentSize is used where the kernel does not report the real one.
	assumedSegmentSize = 1208
	// minWriteCost pays for a segment with a few bytes of payload.
	minWriteCost = 2 * ipv6HeaderBytes
	// maxWriteBytes bounds what one admission adds to a socket buffer.
	maxWriteBytes = 256 << 10
	// The kernel sends a SYN-ACK, which has more options than other segments,
	// before the socket exists, and a FIN and an ACK after it is closed.
	openSegmentCount  = 2
	closeSegmentCount = 2
)

// keepAlive detects a vanished peer for a quarter of a byte per second.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Minute, Interval: 10 * time.Second, Count: 3}

// MeasuredSocket is a TCP socket that reports what it has sent.
type MeasuredSocket interface {
	host.TCPSocket
	// ReadCounters counts headerBytes for each segment. It returns zero for a closed socket.
	ReadCounters(headerBytes int) SocketCounters
	// LimitUnsentBytes makes a write block while byteCount bytes are unsent.
	LimitUnsentBytes(byteCount int) error
}

// systemSocket is the operating system's MeasuredSocket.
type systemSocket struct {
	*net.TCPConn
	// maxInfoSize is the most of the kernel's statistics that ReadCounters reads, in bytes.
	maxInfoSize uint32
}

// meteredConn is a TCP connection whose writes wait for a Limiter.
type meteredConn struct {
	net.Conn
	socket                        MeasuredSocket
	limiter                       *Limiter
	headerBytes                   int
	priority                      atomic.Uint32
	segmentSize, congestionWindow atomic.Int64 // from the latest SocketCounters
	writtenBytes                  atomic.Int64
	readBytes                     atomic.Int64
	pacesReads, isHandshakeUrgent atomic.Bool
	largeWrite                    atomic.Pointer[largeWrite] // nil unless one has started
	isPartial                     bool                       // SocketCounters.IsPartial
	account                       socketAccount

	writeDeadline   atomic.Pointer[time.Time]
	deadlineChanged wait.Signal
	closeOnce       sync.Once
	closed          chan struct{}

	writeMutex     sync.Mutex // one Write at a time
	reconcileMutex sync.Mutex // counters reach the Limiter in the order in which they were read
}

// WrapTCP returns a connection on which every byte is charged to the budget.
// tcp must be a *net.TCPConn or a MeasuredSocket.
func (l *Limiter) WrapTCP(tcp host.TCPSocket) net.Conn {
	socket, ok := tcp.(MeasuredSocket)
	if !ok {
		socket = newSystemSocket(tcp.(*net.TCPConn))
	}
	conn := &meteredConn{
		Conn: socket, socket: socket, limiter: l, headerBytes: ipv6HeaderBytes,
		deadlineChanged: wait.NewSignal(), closed: make(chan struct{}),
	}
	if address, ok := socket.RemoteAddr().(*net.TCPAddr); ok && address.IP.To4() != nil {
		conn.headerBytes = ipv4HeaderBytes
	}
	conn.priority.Store(uint32(Control))
	conn.segmentSize.Store(assumedSegmentSize)
	// These fail only on a socket that is already reset, which the first read reports.
	_ = socket.SetKeepAliveConfig(keepAlive)
	_ = socket.SetLinger(0) // After SIGKILL, queued bytes would be sent outside the restarted process's budget.
	_ = socket.LimitUnsentBytes(computeWriteSize(l.Limits()))
	conn.isPartial = socket.ReadCounters(0).IsPartial
	l.openAccount(conn)
	return conn
}

// SetPriority sets the priority of later writes on a connection that WrapTCP
// returned. It does nothing to any other connection.
func SetPriority(conn net.Conn, priority Priority) {
	if metered, ok := conn.(*meteredConn); ok {
		metered.priority.Store(uint32(priority))
	}
}

// MarkServerLink implements transport.PacedConn.
func (c *meteredConn) MarkServerLink() {
	c.priority.CompareAndSwap(uint32(Control), uint32(ServerLink))
}

// MarkUrgentHandshake implements transport.PacedConn.
func (c *meteredConn) MarkUrgentHandshake() { c.isHandshakeUrgent.Store(true) }

// computeWriteSize returns the most bytes that one admission covers. It is a
// small part of the slack, so that one stalled socket cannot block the others.
func computeWriteSize(limits Limits) int {
	return min(max(limits.Slack/16, assumedSegmentSize), max(limits.Burst, minWriteCost), maxWriteBytes)
}

// Write sends data in parts, each paid for in advance.
func (c *meteredConn) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for writtenBytes < len(data) && err == nil {
		var partBytes int
		partBytes, err = c.writePart(data[writtenBytes:])
		writtenBytes += partBytes
	}
	return writtenBytes, err
}

func (c *meteredConn) writePart(data []byte) (int, error) {
	segmentSize, limit := int(c.segmentSize.Load()), computeWriteSize(c.limiter.Limits())
	packetSize := segmentSize + c.headerBytes
	// Unsent bytes displace tokens. If every slow connection held limit bytes, a few of
	// them would use all of Limits.Slack, so each gets one congestion window at a time.
	if windowSegments := int(c.congestionWindow.Load()); windowSegments > 0 && windowSegments*packetSize < limit {
		limit = windowSegments * packetSize
		if err := sendqueue.WaitUntilBelow(c.socket, segmentSize); err != nil {
			return 0, err
		}
	}
	if limit > packetSize {
		limit -= limit % packetSize
	}
	paidBytes, err := c.waitForTokens(min(len(data)+divideRoundingUp(len(data), segmentSize)*c.headerBytes, limit))
	if err != nil {
		return 0, err
	}
	defer c.reconcileCounters(true)
	payloadBytes := paidBytes - divideRoundingUp(paidBytes, packetSize)*c.headerBytes
	writtenBytes, err := c.Conn.Write(data[:min(len(data), payloadBytes)])
	c.writtenBytes.Add(int64(writtenBytes))
	return writtenBytes, err
}

// waitForTokens blocks until up to byteCount bytes are paid for, and returns how many.
func (c *meteredConn) waitForTokens(byteCount int) (int, error) {
	priority := Priority(c.priority.Load())
	if priority == Control && c.isHandshakeUrgent.Load() && c.writtenBytes.Load() < handshakeBytes {
		priority = ServerLink
	} else if priority == Control && c.readBytes.Load() > 0 && c.writtenBytes.Load() == 0 { // A client writes first.
		priority = Handshake
	}
	pending := c.limiter.requestTokens(c, priority, byteCount)
	if started := c.largeWrite.Load(); started != nil {
		started.releaseSlot()
	}
	if pending == nil {
		return byteCount, nil
	}
	for {
		var timeout <-chan time.Time
		if deadline := c.writeDeadline.Load(); deadline != nil && !deadline.IsZero() {
			timeout = time.After(time.Until(*deadline))
		}
		select {
		case <-pending.admitted:
			return pending.byteCount, nil
		case <-c.deadlineChanged:
		case <-timeout:
			c.limiter.cancelWaiter(pending)
			return 0, os.ErrDeadlineExceeded
		case <-c.closed:
			c.limiter.cancelWaiter(pending)
			return 0, net.ErrClosed
		}
	}
}

// Read also accounts for the acknowledgements that the kernel sends.
func (c *meteredConn) Read(buffer []byte) (int, error) {
	if c.pacesReads.Load() {
		if err := c.waitToRead(); err != nil {
			return 0, err
		}
	}
	readBytes, err := c.Conn.Read(buffer)
	c.readBytes.Add(int64(readBytes))
	if c.isPartial {
		c.limiter.chargeSegments(c, divideRoundingUp(readBytes, assumedSegmentSize))
	} else {
		c.limiter.recordActivity(c)
	}
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
		return readBytes, err
	}
}

// SetDeadline implements net.Conn.
func (c *meteredConn) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

// SetWriteDeadline also limits the wait for tokens.
func (c *meteredConn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	c.deadlineChanged.Notify()
	return c.Conn.SetWriteDeadline(deadline)
}

// Close discards queued bytes. The kernel may still retransmit the sent ones, so the
// socket stays open and metered until they are acknowledged or have stalled.
func (c *meteredConn) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		if counters := c.reconcileCounters(false); counters.QueuedBytes == 0 {
			// These fail only if the socket is already reset.
			_, _, _ = c.socket.SetLinger(-1), c.socket.CloseWrite(), c.socket.SetDeadline(time.Now())
			if c.limiter.startDraining(c) {
				return
			}
			if counters.HasUnacknowledged { // Run has ended.
				_ = c.socket.SetLinger(0)
			}
		}
		err = c.closeSocket()
	})
	return err
}

// resetSocket discards all data, also that of a connection which Close has left draining. Its reader gets the error.
func (c *meteredConn) resetSocket() {
	c.closeOnce.Do(func() { close(c.closed) })
	_, _ = c.socket.SetLinger(0), c.closeSocket() // These fail only if the socket is already closed.
}

func (c *meteredConn) closeSocket() error {
	c.limiter.closeAccount(c)
	return c.socket.Close()
}

func (c *meteredConn) reconcileCounters(isWriteFinished bool) SocketCounters {
	c.reconcileMutex.Lock()
	defer c.reconcileMutex.Unlock()
	counters := c.socket.ReadCounters(c.headerBytes)
	if counters.IsPartial {
		counters.AcknowledgedBytes = c.writtenBytes.Load() - int64(counters.BufferedBytes)
	}
	if counters.SegmentSize > 0 {
		c.segmentSize.Store(int64(counters.SegmentSize))
		c.congestionWindow.Store(int64(counters.CongestionWindow))
	}
	c.limiter.applyCounters(c, counters, isWriteFinished)
	return counters
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
