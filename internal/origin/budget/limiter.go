package budget

import (
	"context"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
)

// Priority orders the writes that wait for budget. A lower value goes first.
type Priority uint32

// The priorities, highest first.
const (
	LiveSeeding Priority = iota
	Control              // handshakes and coordinator messages; the default
	LiveGrant
	FirstCopy // the first copy of a pack, and first pieces
	Rescue
	Assist

	priorityCount
)

// datagramHeaderBytes is the size of the Ethernet, IPv6 and UDP headers.
const datagramHeaderBytes = 14 + 40 + 8

// Limiter admits the writes of one process to the network. It is safe for
// concurrent use. Run must be running for a blocked write to proceed.
type Limiter struct {
	recorder *trace.Recorder
	wake     wait.Signal

	mutex      sync.Mutex
	bucket     *Bucket
	waiters    [priorityCount][]*waiter // at most one for each connection
	active     map[*meteredConn]struct{}
	spentBytes int64
}

// waiter is a write that waits for tokens.
type waiter struct {
	conn      *meteredConn
	byteCount int
	priority  Priority
	admitted  chan struct{}
}

// NewLimiter returns a Limiter for a budget in bytes per second. recorder may be nil.
func NewLimiter(bytesPerSecond int64, recorder *trace.Recorder) *Limiter {
	return &Limiter{
		recorder: recorder,
		wake:     wait.NewSignal(),
		bucket:   NewBucket(bytesPerSecond, time.Now()),
		active:   make(map[*meteredConn]struct{}),
	}
}

// Run admits waiting writes and reconciles sockets until ctx is done.
func (g *Limiter) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var lastPoll time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.wake:
		case <-timer.C:
		}
		if time.Since(lastPoll) >= pollInterval {
			g.pollSockets()
			lastPoll = time.Now()
		}
		if delay, isBusy := g.admitWaiters(); isBusy {
			timer.Reset(delay)
		}
	}
}

// SetRate changes the budget.
func (g *Limiter) SetRate(bytesPerSecond int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.bucket.SetRate(time.Now(), bytesPerSecond)
}

// Limits returns the parameters in force.
func (g *Limiter) Limits() Limits {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.bucket.Limits()
}

// SpentBytes returns the wire bytes charged since the Limiter was created.
func (g *Limiter) SpentBytes() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.spentBytes
}

// CountWaiters returns the number of writes that wait at priority or above.
func (g *Limiter) CountWaiters(priority Priority) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.countWaiters(priority)
}

// ChargeDatagram pays for one UDP datagram. If it returns false, the budget is
// exhausted and the caller must drop the datagram.
func (g *Limiter) ChargeDatagram(payloadBytes int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	byteCount := payloadBytes + datagramHeaderBytes
	if !g.bucket.Take(time.Now(), byteCount) {
		return false
	}
	g.recordSpend(byteCount)
	return true
}

// requestTokens pays for a write of conn at once and returns nil, or queues it.
func (g *Limiter) requestTokens(conn *meteredConn, priority Priority, byteCount int) *waiter {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.countWaiters(priority) == 0 && g.takeTokens(time.Now(), conn, byteCount) {
		return nil
	}
	pending := &waiter{conn, byteCount, priority, make(chan struct{})}
	g.waiters[priority] = append(g.waiters[priority], pending)
	g.wake.Notify()
	return pending
}

func (g *Limiter) cancelWaiter(pending *waiter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := &g.waiters[pending.priority]
	*queue = slices.DeleteFunc(*queue, func(other *waiter) bool { return other == pending })
}

// admitWaiters admits writes in strict priority order, and returns when Run has
// work again.
func (g *Limiter) admitWaiters() (delay time.Duration, isBusy bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	for priority := range g.waiters {
		for queue := &g.waiters[priority]; len(*queue) > 0; *queue = (*queue)[1:] {
			head := (*queue)[0]
			// SetRate may have lowered the burst since the write was queued.
			head.byteCount = min(head.byteCount, max(g.bucket.limits.Burst, minWriteCost))
			if !g.takeTokens(now, head.conn, head.byteCount) {
				return min(max(g.bucket.ComputeDelay(now, head.byteCount), time.Millisecond), pollInterval), true
			}
			close(head.admitted)
		}
	}
	return pollInterval, len(g.active) > 0
}

func (g *Limiter) takeTokens(now time.Time, conn *meteredConn, byteCount int) bool {
	if !g.bucket.Take(now, byteCount) {
		return false
	}
	g.recordSpend(byteCount)
	conn.account.chargedBytes += int64(byteCount)
	conn.account.writingBytes = byteCount
	g.updateQueued(now, conn)
	g.markActive(now, conn)
	return true
}

func (g *Limiter) countWaiters(priority Priority) (waiterCount int) {
	for _, queue := range g.waiters[:priority+1] {
		waiterCount += len(queue)
	}
	return waiterCount
}

func (g *Limiter) recordSpend(byteCount int) {
	g.spentBytes += int64(byteCount)
	g.recorder.Record(trace.Event{Kind: trace.OriginBytes, Length: uint32(byteCount)})
}
