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
	stopTimeout           = 500 * time.Millisecond
	// That is from congestedSlackShare of Limits.Slack. A link between servers sends its tables again after a reset, so it is kept
	// until the queued bytes do block others, and for most of the 8 s that a member waits for an answer.
	congestedSlackShare       = 0.5
	congestedLinkSlackShare   = 0.9
	congestedLinkStallTimeout = 6 * time.Second
	// An overdraft ends at 1/overdraftHysteresis of the debt that starts it. Each time that the
	// backlog fills, the kernel has answered attempts that no longer fit, which cannot be charged.
	overdraftHysteresis = 8
	// No connection is accepted while the debt and the pending handshakes take the budget over maxHandshakeDelay, and exceed minPendingBytes.
	// A connection counts as handshakeBytes until it writes, for at most helloTimeout.
	maxHandshakeDelay = time.Second
	minPendingBytes   = 8 << 10
	handshakeBytes    = 1500
	helloTimeout      = 100 * time.Millisecond
)

// SocketCounters is the kernel's view of one TCP connection.
type SocketCounters struct {
	// WireBytes counts every segment sent, with headers and retransmissions.
	WireBytes          int64
	RetransmittedCount int64 // in segments
	// IsPartial means that the kernel reports neither WireBytes nor AcknowledgedBytes. BufferedBytes is then the written data that is not acknowledged.
	IsPartial         bool
	BufferedBytes     int
	AcknowledgedBytes int64
	// QueuedBytes is the wire size of the unsent data, which may leave without a further write.
	QueuedBytes       int
	HasUnacknowledged bool
	SegmentSize       int
	CongestionWindow  int // in segments
}

// socketAccount is what a Limiter knows about one connection. The Limiter's mutex
// guards it.
type socketAccount struct {
	counters      SocketCounters
	chargedBytes  int64
	writingBytes  int   // paid for, and not yet visible in counters
	queuedBytes   int   // this socket's part of the bucket's queued bytes
	reservedBytes int64 // its part of Limiter.reservedBytes
	invitedBytes  int64 // of ReserveAcknowledgements
	// hasRetransmitted is set by a retransmission, and cleared by the next poll.
	hasRetransmitted bool
	lastActivity     time.Time
	lastProgress     time.Time
	isDraining       bool // closed by its user, with unacknowledged data
	isClosed         bool
	isClosePaid      bool
}

// applyCounters charges what the kernel sent beyond what conn paid in advance.
func (l *Limiter) applyCounters(conn *meteredConn, counters SocketCounters, isWriteFinished bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, account := time.Now(), &conn.account
	unpaidBytes, retransmittedCount := counters.WireBytes-account.chargedBytes, counters.RetransmittedCount-account.counters.RetransmittedCount
	if counters.IsPartial {
		unpaidBytes = retransmittedCount * int64(counters.SegmentSize+conn.headerBytes)
	}
	account.hasRetransmitted = account.hasRetransmitted || retransmittedCount > 0
	if unpaidBytes > 0 {
		l.chargeSentBytesLocked(now, conn, int(unpaidBytes))
	}
	if counters.AcknowledgedBytes > account.counters.AcknowledgedBytes || account.counters.QueuedBytes == 0 && !account.isDraining {
		account.lastProgress = now
	}
	if isWriteFinished {
		account.writingBytes = 0
	}
	account.counters = counters
	l.updateQueuedLocked(now, conn)
	if account.queuedBytes == 0 && !counters.HasUnacknowledged && !account.isDraining && now.Sub(account.lastActivity) > activityLinger {
		delete(l.active, conn)
	}
}

// CountUnacknowledgedBytes returns the wire size of the written data that the kernel may have to retransmit.
func (l *Limiter) CountUnacknowledgedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reservedBytes
}

// recordActivity has conn polled, because the kernel acknowledges what it received.
func (l *Limiter) recordActivity(conn *meteredConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markActiveLocked(time.Now(), conn)
}

// chargeSegments pays for empty segments that no socket counter shows.
func (l *Limiter) chargeSegments(conn *meteredConn, segmentCount int) {
	l.ChargeBytes(segmentCount * conn.headerBytes)
}

func (l *Limiter) openAccount(conn *meteredConn) {
	if l.takeBacklog(1) == 0 {
		l.chargeSegments(conn, openSegmentCount)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closingBytes += int64(closeSegmentCount * conn.headerBytes)
	l.newConns[conn] = time.Now()
}

// AddBacklog implements transport.BacklogMeter.
func (l *Limiter) AddBacklog(count int) {
	l.mutex.Lock()
	l.backlogCount += count
	l.mutex.Unlock()
	l.ChargeBytes(count * openSegmentCount * ipv6HeaderBytes)
}

// DropBacklog implements transport.BacklogMeter.
func (l *Limiter) DropBacklog(count int) {
	l.takeBacklog(count)
	l.ChargeBytes(count * ipv6HeaderBytes)
}

// IsOverdrawn implements transport.BacklogMeter. A saturated Limiter often has a smaller debt than its slack.
func (l *Limiter) IsOverdrawn() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maxDebtBytes := l.bucket.limits.Slack
	if l.isOverdrawn {
		maxDebtBytes /= overdraftHysteresis
	}
	l.isOverdrawn = l.bucket.ComputeDelay(time.Now(), -maxDebtBytes) > 0
	return l.isOverdrawn || l.hasTooManyHandshakesLocked()
}

// hasTooManyHandshakesLocked keeps a small budget from being spent on the attempts of clients that give up before their turn.
func (l *Limiter) hasTooManyHandshakesLocked() bool {
	now, maxBytes := time.Now(), max(int(float64(l.portion.Budget)*maxHandshakeDelay.Seconds()), minPendingBytes)
	pendingBytes := (len(l.newConns) + len(l.waiters[Handshake])) * handshakeBytes
	if l.bucket.ComputeDelay(now, pendingBytes-maxBytes) == 0 {
		return false
	}
	maps.DeleteFunc(l.newConns, func(_ *meteredConn, opened time.Time) bool { return now.Sub(opened) > helloTimeout })
	return true
}

// takeBacklog uses up to count advance payments, and returns how many.
func (l *Limiter) takeBacklog(count int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count = min(count, l.backlogCount)
	l.backlogCount -= count
	return count
}

func (l *Limiter) closeAccount(conn *meteredConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chargeCloseLocked(time.Now(), conn)
	l.setInvitedLocked(conn, 0)
	conn.account.isClosed = true
	delete(l.newConns, conn)
	l.updateQueuedLocked(time.Now(), conn)
	delete(l.active, conn)
}

// pollSockets reconciles every active socket, then resets the stalled ones and those whose retransmissions have no room.
func (l *Limiter) pollSockets() {
	l.mutex.Lock()
	conns := slices.Collect(maps.Keys(l.active))
	l.mutex.Unlock()
	for _, conn := range conns {
		conn.reconcileCounters(false)
		l.finishDraining(conn)
	}
	for _, conn := range conns {
		if l.isStalled(conn) || l.hasExhaustedReserve(conn) {
			conn.resetSocket()
		}
	}
}

// hasExhaustedReserve reports whether conn has retransmitted since the last call, and another retransmission
// of all unacknowledged data would now exceed the budget or the ceiling. A reset frees as much as conn has sent.
func (l *Limiter) hasExhaustedReserve(conn *meteredConn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account, now := &conn.account, time.Now()
	isSuspect := account.hasRetransmitted && account.reservedBytes > 0
	account.hasRetransmitted = false
	l.recordHistoryLocked(now)
	return isSuspect && l.spentBytes+l.reservedBytes > min(l.history.computeResetBound(now), l.ceiling)
}

// startDraining reports whether Run will close the socket of conn, because it has unacknowledged data.
func (l *Limiter) startDraining(conn *meteredConn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conn.account.isDraining = conn.account.counters.HasUnacknowledged && !l.isStopped
	l.markActiveLocked(time.Now(), conn)
	return conn.account.isDraining
}

// finishDraining closes a draining socket once its data is acknowledged, and resets it after stallTimeout or when Run has ended.
func (l *Limiter) finishDraining(conn *meteredConn) {
	l.mutex.Lock()
	account, isStopped := conn.account, l.isStopped
	l.mutex.Unlock()
	switch {
	case !account.isDraining:
	case !account.counters.HasUnacknowledged:
		_ = conn.closeSocket() // Nobody is left to report an error to.
	case isStopped || time.Since(account.lastProgress) > stallTimeout:
		conn.resetSocket()
	}
}

// stopDraining gives closed connections stopTimeout for their acknowledgements. Nobody would count later retransmissions.
func (l *Limiter) stopDraining() {
	for deadline, isLast := time.Now().Add(stopTimeout), false; !isLast; {
		l.mutex.Lock()
		isLast = time.Now().After(deadline) || !slices.ContainsFunc(slices.Collect(maps.Keys(l.active)), func(conn *meteredConn) bool { return conn.account.isDraining })
		l.isStopped = isLast
		l.mutex.Unlock()
		if l.pollSockets(); !isLast {
			time.Sleep(pollInterval)
		}
	}
}

func (l *Limiter) isStalled(conn *meteredConn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timeout, congestedShare, congestedTimeout := stallTimeout, congestedSlackShare, congestedStallTimeout
	if priority := Priority(conn.priority.Load()); priority == ServerLink || priority == LoanExchange {
		congestedShare, congestedTimeout = congestedLinkSlackShare, congestedLinkStallTimeout
	}
	if float64(l.bucket.queuedBytes) > congestedShare*float64(l.bucket.limits.Slack) {
		timeout = congestedTimeout
	}
	return conn.account.counters.QueuedBytes > 0 && time.Since(conn.account.lastProgress) > timeout
}

func (l *Limiter) chargeSentBytesLocked(now time.Time, conn *meteredConn, byteCount int) {
	l.bucket.Charge(now, byteCount)
	l.recordSpendLocked(now, byteCount)
	conn.account.chargedBytes += int64(byteCount)
}

func (l *Limiter) updateQueuedLocked(now time.Time, conn *meteredConn) {
	account, queuedBytes, reservedBytes := &conn.account, 0, int64(0)
	if counters := account.counters; !account.isClosed {
		queuedBytes, reservedBytes = counters.QueuedBytes+account.writingBytes, int64(account.writingBytes)
		if counters.HasUnacknowledged || counters.QueuedBytes > 0 {
			payloadBytes := max(conn.writtenBytes.Load()-counters.AcknowledgedBytes, 1) // A FIN has a sequence number too.
			reservedBytes += payloadBytes + int64(divideRoundingUp(int(payloadBytes), int(conn.segmentSize.Load()))*conn.headerBytes)
		}
	}
	l.bucket.AddQueued(now, queuedBytes-account.queuedBytes)
	l.reservedBytes += reservedBytes - account.reservedBytes
	account.queuedBytes, account.reservedBytes = queuedBytes, reservedBytes
}

func (l *Limiter) markActiveLocked(now time.Time, conn *meteredConn) {
	if conn.account.isClosed {
		return
	}
	if len(l.active) == 0 {
		l.wake.Notify()
	}
	conn.account.lastActivity = now
	l.active[conn] = struct{}{}
}
