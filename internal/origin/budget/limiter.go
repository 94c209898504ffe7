package budget

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/trace"
)

// Priority orders the writes that wait for budget. A lower value goes first.
type Priority uint32

// The priorities, highest first.
const (
	LiveSeeding Priority = iota
	ServerLink           // messages to another server; see fairPair
	Control              // coordinator messages; the default
	LiveGrant
	// Handshake is the priority of the first write on an accepted connection. Under overload, the sessions that exist then get their
	// answers within the members' timeouts. The newest handshake goes first, because the clients of the
	// oldest have given up (journal/viewer-admission.md).
	Handshake
	Pack // pieces of all packs; each pack's superseed.Seeder orders its own grants
	// Patch is for large patches, and for the acknowledgements of a pack's download; see fairPair.
	Patch

	priorityCount
	// LoanExchange does not wait for tokens, because it obtains them. Beyond the allowance it waits like ServerLink.
	LoanExchange
)

// maxBytesBetweenHandshakes leaves handshakes a twentieth of an overloaded budget, so that a feed or another server can still connect.
const maxBytesBetweenHandshakes = 32 << 10

// Unlimited is the allowance of a Limiter that only its rate limits.
const Unlimited = math.MaxInt64

// datagramHeaderBytes is the size of the Ethernet, IPv6 and UDP headers.
const datagramHeaderBytes = 14 + 40 + 8

// Limiter admits the writes of one process to the network. It is safe for
// concurrent use. Run must be running for a blocked write to proceed.
type Limiter struct {
	recorder *trace.Recorder
	wake     wait.Signal
	// renewalDue signals that spentBytes has passed renewalThreshold.
	renewalDue wait.Signal
	// overrun signals that IsOverrun holds.
	overrun wait.Signal

	// shortage is notified while a write waits for tokens or the bucket is in debt.
	shortage wait.Broadcast

	mutex      sync.Mutex
	portion    Portion
	bucket     *Bucket
	waiters    [priorityCount][]*waiter // at most one for each connection
	active     map[*meteredConn]struct{}
	spentBytes int64
	// liveSeedingBytes is the part of spentBytes that was admitted at priority LiveSeeding.
	liveSeedingBytes int64
	history          history
	// lastHandshakeBytes is spentBytes as of the last handshake that had waited.
	lastHandshakeBytes int64
	fairPairs          [2]fairPair
	largeWrites        [priorityCount]largeWrites
	// reservedBytes is the wire size of all written data that is not acknowledged.
	reservedBytes int64
	// ceiling is the value of spentBytes that no retransmission may pass.
	ceiling int64
	// closingBytes is what the close of every open connection will be charged.
	closingBytes int64
	// invitedBytes is the sum of socketAccount.invitedBytes. Writes leave that much below ceiling.
	invitedBytes int64
	// backlogCount is the number of connections that AddBacklog has charged and WrapTCP has not seen.
	backlogCount int
	// newConns has the connections that may be about to ask for the tokens of their handshake, with the times of their opening.
	newConns    map[*meteredConn]time.Time
	isOverdrawn bool // the last result of IsOverdrawn
	// allowance is the value of spentBytes up to which writes are admitted.
	allowance, renewalThreshold int64
	stopThreshold               int64 // see SetStopThreshold
	isStopped                   bool  // Run has ended
}

// waiter is a write that waits for tokens.
type waiter struct {
	conn      *meteredConn
	byteCount int
	priority  Priority
	admitted  chan struct{}
	// largeWrite is nil unless the write is part of one.
	largeWrite *largeWrite
}

// NewLimiter returns a Limiter for a budget in bytes per second. recorder may be nil.
func NewLimiter(bytesPerSecond int64, recorder *trace.Recorder) *Limiter {
	l := &Limiter{
		recorder:      recorder,
		fairPairs:     newFairPairs(),
		wake:          wait.NewSignal(),
		renewalDue:    wait.NewSignal(),
		overrun:       wait.NewSignal(),
		stopThreshold: Unlimited,
		allowance:     Unlimited,
		ceiling:       Unlimited,
		history:       newHistory(NewPortion(bytesPerSecond), time.Now(), 0, 0),
		portion:       NewPortion(bytesPerSecond),
		bucket:        NewBucket(bytesPerSecond, time.Now()),
		newConns:      make(map[*meteredConn]time.Time),
		active:        make(map[*meteredConn]struct{}),
	}
	for index := range l.largeWrites {
		l.largeWrites[index].startSlot = make(chan struct{}, 1)
	}
	return l
}

// Run admits waiting writes and reconciles sockets until ctx is done.
func (l *Limiter) Run(ctx context.Context) {
	defer l.stopDraining()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var lastPoll time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		case <-timer.C:
		}
		if time.Since(lastPoll) >= pollInterval {
			l.pollSockets()
			lastPoll = time.Now()
		}
		if delay, isBusy := l.admitWaiters(); isBusy {
			timer.Reset(delay)
		}
	}
}

// SetRate gives the Limiter all of a budget in bytes per second.
func (l *Limiter) SetRate(bytesPerSecond int64) { l.SetPortion(NewPortion(bytesPerSecond)) }

// SetPortion applies portion to all later writes.
func (l *Limiter) SetPortion(portion Portion) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.bucket.SetPortion(now, portion); portion.Budget != l.portion.Budget {
		l.history = newHistory(portion, now, l.countSentLocked(), l.spentBytes+int64(min(l.bucket.tokens, float64(l.bucket.limits.Burst))))
	}
	l.portion = portion
	l.recordHistoryLocked(now)
}

// Usage is a snapshot of the demand on a Limiter.
type Usage struct {
	// SpentBytes and LiveSeedingBytes, its part at priority LiveSeeding, count from the creation of the Limiter.
	SpentBytes, LiveSeedingBytes int64
	// BacklogBytes is the sum of the debt and of the writes that wait for tokens.
	BacklogBytes int64
	// DiscardedBytes counts the tokens that were not used before the bucket was full.
	DiscardedBytes int64
}

// MeasureUsage takes time in proportion to the number of waiting writes.
func (l *Limiter) MeasureUsage() Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bucket.refillTokens(time.Now())
	usage := Usage{l.spentBytes, l.liveSeedingBytes, int64(max(-l.bucket.tokens, 0)), int64(l.bucket.discardedBytes)}
	for _, queue := range l.waiters {
		for _, pending := range queue {
			usage.BacklogBytes += int64(pending.byteCount)
		}
	}
	return usage
}

// Shortage returns a channel that is closed when a write next waits for tokens, or bytes are charged without them.
func (l *Limiter) Shortage() <-chan struct{} { return l.shortage.Changed() }

// Limits returns the parameters in force.
func (l *Limiter) Limits() Limits {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bucket.Limits()
}

// SpentBytes returns the wire bytes charged since the Limiter was created.
func (l *Limiter) SpentBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.spentBytes
}

// ClosingBytes returns the wire bytes that closing every open connection takes.
func (l *Limiter) ClosingBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.countClosingBytesLocked()
}

func (l *Limiter) countClosingBytesLocked() int64 {
	return l.closingBytes + int64(l.backlogCount*closeSegmentCount*ipv6HeaderBytes)
}

// SetAllowance admits writes until SpentBytes reaches allowance, and has RenewalDue
// signal when it exceeds renewalThreshold.
func (l *Limiter) SetAllowance(allowance, renewalThreshold int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.allowance, l.renewalThreshold = allowance, renewalThreshold
	if l.spentBytes > renewalThreshold {
		l.renewalDue.Notify()
	}
	l.wake.Notify()
}

// SetCeiling has sockets reset before their retransmissions take SpentBytes above ceiling.
func (l *Limiter) SetCeiling(ceiling int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ceiling = ceiling
}

// RenewalDue is for the one goroutine that calls SetAllowance.
func (l *Limiter) RenewalDue() <-chan struct{} { return l.renewalDue }

// ChargeBytes pays for bytes that are sent without admission, even if the budget is exhausted.
func (l *Limiter) ChargeBytes(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.bucket.Charge(now, byteCount)
	l.recordSpendLocked(now, byteCount)
}

// CountWaiters returns the number of writes that wait at priority or above.
func (l *Limiter) CountWaiters(priority Priority) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.countWaitersLocked(priority)
}

// ChargeDatagram pays for one UDP datagram. If it returns false, the budget is
// exhausted and the caller must drop the datagram.
func (l *Limiter) ChargeDatagram(payloadBytes int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.admitBytesLocked(time.Now(), payloadBytes+datagramHeaderBytes, 0)
}

// ChargeAhead pays for a few bytes that follow from an admitted handshake, even if that leaves a debt, which delays later
// writes. It returns false only beyond the allowance.
func (l *Limiter) ChargeAhead(byteCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.chargeAheadLocked(time.Now(), byteCount)
}

func (l *Limiter) chargeAheadLocked(now time.Time, byteCount int) bool {
	if l.spentBytes+int64(byteCount) > l.allowance {
		return false
	}
	l.bucket.Charge(now, byteCount)
	l.recordSpendLocked(now, byteCount)
	return true
}

// requestTokens pays for a write of conn at once and returns nil, or queues it.
func (l *Limiter) requestTokens(conn *meteredConn, priority Priority, byteCount int) *waiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.newConns, conn)
	if priority == LoanExchange {
		if l.takeTokensLocked(time.Now(), conn, priority, byteCount) {
			return nil
		}
		priority = ServerLink
	}
	if isNext := l.countWaitersLocked(priority) == 0 && !l.yieldsLocked(priority); isNext && l.takeTokensLocked(time.Now(), conn, priority, byteCount) {
		return nil
	}
	pending := &waiter{conn, byteCount, priority, make(chan struct{}), conn.largeWrite.Load()}
	pending.largeWrite.addWaitersLocked(1)
	l.waiters[priority] = append(l.waiters[priority], pending)
	l.wake.Notify()
	return pending
}

func (l *Limiter) cancelWaiter(pending *waiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := &l.waiters[pending.priority]
	if index := slices.Index(*queue, pending); index >= 0 {
		*queue = slices.Delete(*queue, index, index+1)
		pending.largeWrite.addWaitersLocked(-1)
	}
}

// admitWaiters admits writes in priority order, and returns when Run has
// work again.
func (l *Limiter) admitWaiters() (delay time.Duration, isBusy bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	for queue := l.selectQueueLocked(); queue != nil; queue = l.selectQueueLocked() {
		next, rest := (*queue)[0], (*queue)[1:]
		if last := len(*queue) - 1; next.priority == Handshake {
			next, rest = (*queue)[last], (*queue)[:last]
		}
		// SetPortion may have lowered the burst since the write was queued, and the allowance may cover only a part.
		next.byteCount = min(next.byteCount, int(max(min(int64(l.bucket.limits.Burst), l.allowance-l.spentBytes), minWriteCost)))
		if !l.takeTokensLocked(now, next.conn, next.priority, next.byteCount) {
			l.shortage.Notify()
			return min(max(l.bucket.ComputeDelay(now, next.byteCount), time.Millisecond), pollInterval), true
		}
		close(next.admitted)
		next.largeWrite.addWaitersLocked(-1)
		if *queue = rest; next.priority == Handshake {
			l.lastHandshakeBytes = l.spentBytes
		}
	}
	return pollInterval, len(l.active) > 0
}

// selectQueueLocked returns nil if no write waits.
func (l *Limiter) selectQueueLocked() *[]*waiter {
	for priority := range priorityCount {
		if priority == Control && len(l.waiters[Handshake]) > 0 && l.spentBytes-l.lastHandshakeBytes > maxBytesBetweenHandshakes {
			return &l.waiters[Handshake]
		}
		if len(l.waiters[priority]) > 0 && !l.yieldsLocked(priority) {
			return &l.waiters[priority]
		}
	}
	return nil
}

func (l *Limiter) takeTokensLocked(now time.Time, conn *meteredConn, priority Priority, byteCount int) bool {
	reservedBytes := byteCount
	if priority == Pack || priority == Patch {
		reservedBytes += l.computeConnectionReserveLocked()
	}
	if isPaid := priority == LoanExchange && l.chargeAheadLocked(now, byteCount); !isPaid && !l.admitBytesLocked(now, byteCount, reservedBytes) {
		return false
	}
	if priority == LiveSeeding {
		l.liveSeedingBytes += int64(byteCount)
	}
	l.chargePairLocked(priority, byteCount)
	conn.account.chargedBytes += int64(byteCount)
	conn.account.writingBytes = byteCount
	l.updateQueuedLocked(now, conn)
	l.markActiveLocked(now, conn)
	return true
}

// admitBytesLocked pays for byteCount bytes, if that leaves room to retransmit all unacknowledged data and reservedBytes more.
func (l *Limiter) admitBytesLocked(now time.Time, byteCount, reservedBytes int) bool {
	l.recordHistoryLocked(now)
	spentBytes := l.spentBytes + int64(byteCount)
	if l.invitedBytes > 0 && spentBytes+l.invitedBytes > l.ceiling {
		return false
	}
	if spentBytes > l.allowance || spentBytes+l.reservedBytes+int64(reservedBytes) > l.history.computeAdmissionBound(now) || !l.bucket.Take(now, byteCount) {
		return false
	}
	l.recordSpendLocked(now, byteCount)
	return true
}

// countSentLocked returns the spent bytes that have left.
func (l *Limiter) countSentLocked() int64 { return l.spentBytes - int64(l.bucket.queuedBytes) }

func (l *Limiter) recordHistoryLocked(now time.Time) {
	l.history.recordCount(now, l.countSentLocked(), l.portion.Rate)
}

func (l *Limiter) countWaitersLocked(priority Priority) (waiterCount int) {
	for _, queue := range l.waiters[:priority+1] {
		waiterCount += len(queue)
	}
	return waiterCount
}

func (l *Limiter) recordSpendLocked(now time.Time, byteCount int) {
	l.recordHistoryLocked(now)
	l.spentBytes += int64(byteCount)
	if l.spentBytes > l.renewalThreshold {
		l.renewalDue.Notify()
	}
	if l.isOverrunLocked() {
		l.overrun.Notify()
	}
	if l.bucket.tokens < 0 {
		l.shortage.Notify()
	}
	l.recorder.Record(trace.Event{Kind: trace.OriginBytes, Length: uint32(byteCount)})
}
