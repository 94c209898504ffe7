// Package uplink paces everything that a member sends, so that the uplink is
// full while the router's queue stays short.
//
// Every write to a partner starts with a stamp, which reports when the
// partner's latest write arrived. That gives the one-way delay of each
// connection; what they have in common is the queue of this uplink. Nothing is
// throttled until such a queue has been seen or the user has set a limit.
//
// The package does no I/O, and its types are safe for concurrent use.
package uplink

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Priority orders the writes that wait for the uplink. A higher value goes first.
type Priority uint8

// The priorities, in ascending order.
const (
	Pack Priority = iota
	// Expedited is pack traffic that overtakes other pack traffic, but cannot starve it.
	Expedited
	Live
	Control
)

// maxOvertakenCount is how many Expedited writes may overtake one Pack write.
const maxOvertakenCount = 16

// The user's limit counts bytes on the wire, estimated for an MTU of 1,500.
const (
	headerShare          = 0.055 // of the bytes sent
	acknowledgementShare = 0.03  // of the bytes received
	writeOverheadBytes   = 100
	handshakeBytes       = 2000
	// limitBurst is how far the writes may run ahead of the limit.
	limitBurst = 20 * time.Millisecond
)

const (
	// timerSlack postpones the timer so that it admits several writes at once.
	timerSlack = 5 * time.Millisecond
	// The queue is drained every minDrainInterval or drainBlockCount blocks,
	// whichever takes longer, with a pause of 1/drainIntervalRatio of that time.
	minDrainInterval   = 4 * time.Second
	drainBlockCount    = 100
	drainIntervalRatio = 200
	// The send rate is averaged over minAveragingTime or averagingBlockCount
	// blocks, whichever takes longer.
	minAveragingTime    = time.Second
	averagingBlockCount = 8
	// An estimate grows by estimateGrowth when estimateReachedShare of it is in use.
	estimateReachedShare = 0.9
	estimateGrowth       = 1.5
)

// Pacer is shared by all connections of a process.
type Pacer struct {
	epoch         time.Time
	receivedBytes atomic.Int64 // whose acknowledgements are not yet charged to the limit

	mutex        sync.Mutex
	model        queueModel
	estimate     float64
	limit        float64
	limitPaidAt  time.Duration // when the limit has covered all writes so far
	sendRate     float64
	sendRateTime time.Duration
	drainEnd     time.Duration
	drainCount   int
	waiters      []*Flow // by descending priority, then by arrival
	timer        *time.Timer
}

// NewPacer returns a pacer with no limit and an unknown capacity.
func NewPacer() *Pacer { return &Pacer{epoch: time.Now()} }

// SetLimit caps the upload at bytesPerSecond, including headers, handshakes and
// acknowledgements. Zero removes the cap.
func (p *Pacer) SetLimit(bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readClock()
	p.limit, p.limitPaidAt = max(bytesPerSecond, 0), now
	p.admitWaiters(now)
}

// SetEstimate supplies a capacity that was measured elsewhere. Rate reports it
// until the pacer has its own measurement. It throttles nothing.
func (p *Pacer) SetEstimate(bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimate = max(bytesPerSecond, 0)
}

// Reset stops throttling until a queue is seen again, as on a different network.
func (p *Pacer) Reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimate = cmp.Or(p.model.confirmed, p.estimate)
	p.model = queueModel{round: p.model.round, offset: p.model.offset}
	p.admitWaiters(p.readClock())
}

// Rate returns the usable capacity in payload bytes per second. It is 0 if
// there is no limit and no estimate, and the uplink has never been saturated.
func (p *Pacer) Rate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeRate()
}

// Utilization returns the recently used share of Rate, or 0 if Rate is 0.
func (p *Pacer) Utilization() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateSendRate(p.readClock(), 0)
	if rate := p.computeRate(); rate > 0 {
		return min(p.sendRate/rate, 1)
	}
	return 0
}

// CountWaiters returns the number of connections whose next write waits for the
// uplink at priority or above.
func (p *Pacer) CountWaiters(priority Priority) (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count < len(p.waiters) && p.waiters[count].priority >= priority {
		count++
	}
	return count
}

func (p *Pacer) readClock() time.Duration { return time.Since(p.epoch) }

func (p *Pacer) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.admitWaiters(p.readClock())
}

// The methods below require p.mutex.

func (p *Pacer) computeRate() float64 {
	capacity, limit := cmp.Or(p.model.confirmed, p.estimate), p.limit/(1+headerShare+acknowledgementShare)
	return min(cmp.Or(capacity, limit), cmp.Or(limit, capacity))
}

func (p *Pacer) updateSendRate(now time.Duration, byteCount int) {
	window := max(minAveragingTime, computeDuration(averagingBlockCount*blockBytes, p.computeRate())).Seconds()
	p.sendRate = p.sendRate*math.Exp((p.sendRateTime-now).Seconds()/window) + float64(byteCount)/window
	p.sendRateTime = now
}

func (p *Pacer) chargeWrite(now time.Duration, byteCount int) Ticket {
	p.chargeLimit(now, float64(byteCount)*(1+headerShare)+writeOverheadBytes+float64(p.receivedBytes.Swap(0))*acknowledgementShare)
	p.updateSendRate(now, byteCount)
	return p.model.enqueueWrite(now, byteCount)
}

func (p *Pacer) chargeLimit(now time.Duration, wireBytes float64) {
	p.limitPaidAt = max(p.limitPaidAt, now) + computeDuration(wireBytes, p.limit)
}

// computeAdmissionTime returns when flow may make its next large write. Its
// first one, and its first after each drain, waits for an empty queue.
func (p *Pacer) computeAdmissionTime(flow *Flow) time.Duration {
	allowedDelay := p.model.computeTarget()
	if flow.isStamped && flow.drainCount != p.drainCount {
		allowedDelay = timerSlack
	}
	return max(p.model.emptyAt-allowedDelay, p.limitPaidAt-limitBurst, p.drainEnd)
}

// scheduleDrain briefly pauses a saturated uplink. A flow that only ever saw a
// standing queue takes it for part of its path, so without the pause the queue
// would grow with every generation of partners.
func (p *Pacer) scheduleDrain(now time.Duration) {
	interval := min(max(computeDuration(drainBlockCount*blockBytes, p.model.capacity), minDrainInterval), baseDelayWindow)
	if now-p.drainEnd >= interval && p.model.emptyAt-now > p.model.computeTarget() {
		p.drainEnd = p.model.emptyAt + interval/drainIntervalRatio - timerSlack
		p.drainCount++
	}
}

func (p *Pacer) addWaiter(flow *Flow) {
	index := len(p.waiters)
	for ; index > 0 && p.waiters[index-1].priority < flow.priority; index-- {
		if ahead := p.waiters[index-1]; flow.priority == Expedited {
			if ahead.overtakenCount == maxOvertakenCount {
				break
			}
			ahead.overtakenCount++
		}
	}
	flow.overtakenCount = 0
	p.waiters = slices.Insert(p.waiters, index, flow)
	p.admitWaiters(p.readClock())
}

// admitWaiters admits the writes that are due and sets the timer for the next one.
func (p *Pacer) admitWaiters(now time.Duration) {
	for len(p.waiters) > 0 {
		flow := p.waiters[0]
		if wait := p.computeAdmissionTime(flow) - now; wait > 0 {
			p.setTimer(wait + timerSlack)
			return
		}
		if p.model.emptyAt-now <= timerSlack {
			flow.drainCount = p.drainCount
		}
		p.waiters = slices.Delete(p.waiters, 0, 1)
		flow.admitted <- p.chargeWrite(now, flow.pendingBytes)
		p.scheduleDrain(now)
	}
}

func (p *Pacer) setTimer(wait time.Duration) {
	if p.timer == nil {
		p.timer = time.AfterFunc(wait, p.handleTimer)
	} else {
		p.timer.Reset(wait)
	}
}

func (p *Pacer) addSample(now time.Duration, measured sample) {
	if !p.model.addSample(now, measured) {
		return
	}
	if p.model.confirmed == 0 && p.model.onset.delay == 0 && p.sendRate > p.estimate*estimateReachedShare {
		p.estimate *= estimateGrowth // It was reached without a queue, so it is too low.
	}
	if confirmed := p.model.confirmed; confirmed > 0 && p.sendRate > confirmed {
		p.model.confirmed += (p.sendRate - confirmed) / smoothingRoundCount // The link carries at least this much.
	}
	p.admitWaiters(now)
}
