package budget

import (
	"maps"
	"slices"
	"time"
)

const (
	// pollInterval is how often the counters of active sockets are read. It is
	// well under the 100 ms in which a bucket fills.
	pollInterval = 20 * time.Millisecond
	// activityLinger keeps a socket active until a delayed acknowledgement has left.
	activityLinger = 60 * time.Millisecond
	// A socket may hold unsent bytes without progress for stallTimeout, or for
	// congestedStallTimeout while queued bytes are about to block other sockets.
	stallTimeout          = 15 * time.Second
	congestedStallTimeout = time.Second
)

// SocketCounters is the kernel's view of one TCP connection.
type SocketCounters struct {
	// WireBytes counts every segment sent, with headers and retransmissions.
	WireBytes         int64
	AcknowledgedBytes int64
	// QueuedBytes is the wire size of the unsent data, which may leave without a further write.
	QueuedBytes       int
	HasUnacknowledged bool
	SegmentSize       int
}

// socketAccount is what a Limiter knows about one connection. The Limiter's mutex
// guards it.
type socketAccount struct {
	counters     SocketCounters
	chargedBytes int64
	writingBytes int // paid for, and not yet visible in counters
	queuedBytes  int // this socket's part of the bucket's queued bytes
	lastActivity time.Time
	lastProgress time.Time
	isClosed     bool
}

// settleAccount charges what the kernel sent beyond what conn paid in advance.
func (g *Limiter) settleAccount(conn *meteredConn, counters SocketCounters, isWriteFinished bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, account := time.Now(), &conn.account
	if unpaidBytes := counters.WireBytes - account.chargedBytes; unpaidBytes > 0 {
		g.chargeSentBytes(now, conn, int(unpaidBytes))
	}
	if counters.AcknowledgedBytes > account.counters.AcknowledgedBytes || account.counters.QueuedBytes == 0 {
		account.lastProgress = now
	}
	if isWriteFinished {
		account.writingBytes = 0
	}
	account.counters = counters
	g.updateQueued(now, conn)
	if account.queuedBytes == 0 && !counters.HasUnacknowledged && now.Sub(account.lastActivity) > activityLinger {
		delete(g.active, conn)
	}
}

// recordActivity has conn polled, because the kernel acknowledges what it received.
func (g *Limiter) recordActivity(conn *meteredConn) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.markActive(time.Now(), conn)
}

// chargeSegments pays for empty segments that no socket counter shows.
func (g *Limiter) chargeSegments(conn *meteredConn, segmentCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	byteCount := segmentCount * conn.headerBytes
	g.bucket.Charge(time.Now(), byteCount)
	g.recordSpend(byteCount)
}

func (g *Limiter) closeAccount(conn *meteredConn) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	conn.account.isClosed = true
	g.updateQueued(time.Now(), conn)
	delete(g.active, conn)
}

// pollSockets settles every active socket, then resets the stalled ones.
func (g *Limiter) pollSockets() {
	g.mutex.Lock()
	conns := slices.Collect(maps.Keys(g.active))
	g.mutex.Unlock()
	for _, conn := range conns {
		conn.reconcileCounters(false)
	}
	for _, conn := range conns {
		if g.isStalled(conn) {
			_ = conn.Close() // The connection's reader gets the error.
		}
	}
}

func (g *Limiter) isStalled(conn *meteredConn) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	timeout := stallTimeout
	if g.bucket.queuedBytes > g.bucket.limits.Slack/2 {
		timeout = congestedStallTimeout
	}
	return conn.account.counters.QueuedBytes > 0 && time.Since(conn.account.lastProgress) > timeout
}

func (g *Limiter) chargeSentBytes(now time.Time, conn *meteredConn, byteCount int) {
	g.bucket.Charge(now, byteCount)
	g.recordSpend(byteCount)
	conn.account.chargedBytes += int64(byteCount)
}

func (g *Limiter) updateQueued(now time.Time, conn *meteredConn) {
	account, queuedBytes := &conn.account, 0
	if !account.isClosed {
		queuedBytes = account.counters.QueuedBytes + account.writingBytes
	}
	g.bucket.AddQueued(now, queuedBytes-account.queuedBytes)
	account.queuedBytes = queuedBytes
}

func (g *Limiter) markActive(now time.Time, conn *meteredConn) {
	if conn.account.isClosed {
		return
	}
	if len(g.active) == 0 {
		g.wake.Notify()
	}
	conn.account.lastActivity = now
	g.active[conn] = struct{}{}
}
