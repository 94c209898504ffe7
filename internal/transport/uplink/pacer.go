// Package uplink paces everything that a member sends, so that the uplink is
// full while the router's queue stays short.
//
// Every write to a partner starts with delay feedback, which reports when the
// partner's latest write arrived. That gives the one-way delay of each connection.
// An increase on all connections is queueing delay on this uplink. Nothing is
// throttled until such a delay has been measured or the user has set a limit.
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
type Priority int8

// The priorities, in ascending order.
const (
	// Spare is an upload to an origin. It takes what swaps leave, and Utilization omits it.
	Spare Priority = iota - 1
	Pack
	// Expedited is pack traffic that overtakes other pack traffic, but cannot starve it.
	Expedited
	Live
	Control
)

// maxOvertakenCount is how many Expedited writes may overtake one Pack write.
const maxOvertakenCount = 16

// A Spare write that has waited for maxSpareWait counts as Pack, so that its connection does not look dead.
const maxSpareWait = 2 * time.Second

// The user's limit counts bytes on the wire, estimated for an MTU of 1,500.
const (
	headerShare          = 0.055 // of the bytes sent
	acknowledgementShare = 0.03  // of the bytes received
	writeOverheadBytes   = 100
	handshakeBytes       = 3000
	// maxAcknowledgementLoad is the share of the limit that a download from an origin may take.
	maxAcknowledgementLoad = 0.9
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
	// After a drain each flow leaves the queue empty once more, so drains are at least
	// drainIntervalPerFlow apart for each flow.
	drainIntervalPerFlow = 250 * time.Millisecond
	// maxHiddenDrain bounds the pause, once in each leaseDuration, for a queue that only the round trips show.
	maxHiddenDrain = 3 * time.Second
	// The send rate is averaged over minAveragingTime or averagingBlockCount
	// blocks, whichever takes longer.
	minAveragingTime    = time.Second
	averagingBlockCount = 8
	// An estimate grows by estimateGrowth when estimateReachedShare of it is in use.
	estimateReachedShare = 0.7
	estimateGrowth       = 1.5
	// maxDoubtfulUtilization is reported for a capacity that is reached without a queue.
	maxDoubtfulUtilization = 0.75
)

// Pacer is shared by all connections of a process.
type Pacer struct {
	epoch         time.Time
	receivedBytes atomic.Int64 // whose acknowledgements are not yet charged to the limit

	mutex            sync.Mutex
	model            queueModel
	contention       contention
	requiredRate     float64
	estimate         float64 // bytes per second, like limit and sendRate
	limit            float64
	limitPaidAt      time.Duration // when the limit has covered all writes so far
	readsPaidAt      time.Duration // the same for Flow.ReserveAcknowledgements
	sendRate         float64
	spareRate        float64 // the part of sendRate that is Spare
	sendRateTime     time.Duration
	sentBytes        int64
	drainEnd         time.Duration
	nextHiddenDrain  time.Duration
	drainCount       int
	drainedFlowCount int     // flows that have waited for an empty queue since the last drain
	waiters          []*Flow // by descending priority, then by arrival
	ticks            []tick  // by deadline
	lastTickDeadline time.Duration
	timer            *time.Timer
	timerDeadline    time.Duration
}

// NewPacer returns a pacer with no limit and an unknown capacity.
func NewPacer() *Pacer { return &Pacer{epoch: time.Now(), timerDeadline: noDeadline} }

// SetLimit caps the upload at bytesPerSecond, including headers, handshakes and
// acknowledgements. Zero removes the cap.
func (p *Pacer) SetLimit(bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readClock()
	p.limit, p.limitPaidAt, p.readsPaidAt = max(bytesPerSecond, 0), now, now
	p.endDueWaitsLocked(now)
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
	p.estimate = cmp.Or(p.model.confirmedRate, p.estimate)
	p.model = queueModel{period: p.model.period, offset: p.model.offset}
	p.contention = contention{}
	p.endDueWaitsLocked(p.readClock())
}

// Rate returns the usable capacity in payload bytes per second. It is 0 if
// there is no limit and no estimate, and the uplink has never been saturated.
func (p *Pacer) Rate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeRateLocked()
}

// Utilization returns the recently used share of Rate, or 0 if Rate is 0. Rate can be
// wrong in either direction, so the presence or lasting absence of a queue overrides it.
func (p *Pacer) Utilization() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateSendRateLocked(p.readClock(), 0)
	rate, usedRate := p.computeRateLocked(), p.sendRate-p.spareRate
	switch {
	case rate == 0:
		return 0
	case p.limit == 0 && p.model.isCapacityDoubtful():
		return min(usedRate/rate, maxDoubtfulUtilization)
	case p.countWaitersLocked(Pack) > 1 || p.model.capacity == 0 && p.model.queueStart.delay > 0:
		return 1
	default:
		return min(usedRate/rate, 1)
	}
}

// CountSentBytes returns the payload that all connections, over TCP and QUIC, have been allowed to write.
func (p *Pacer) CountSentBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sentBytes
}

// CountWaiters returns the number of connections whose next write waits for the
// uplink at priority or above.
func (p *Pacer) CountWaiters(priority Priority) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.countWaitersLocked(priority)
}

func (p *Pacer) countWaitersLocked(priority Priority) (count int) {
	for count < len(p.waiters) && p.waiters[count].priority >= priority {
		count++
	}
	return count
}

func (p *Pacer) readClock() time.Duration { return time.Since(p.epoch) }

func (p *Pacer) computeRateLocked() float64 {
	// With the floor, the member seeks the partners that it needs to reach it.
	capacity, limit := max(cmp.Or(p.model.confirmedRate, p.estimate), p.computeFloorLocked()), p.limit/(1+headerShare+acknowledgementShare)
	return min(cmp.Or(capacity, limit), cmp.Or(limit, capacity))
}

// updateSendRateLocked returns what byteCount has added to sendRate.
func (p *Pacer) updateSendRateLocked(now time.Duration, byteCount int) (addedRate float64) {
	window := max(minAveragingTime, computeDuration(averagingBlockCount*blockBytes, p.computeRateLocked())).Seconds()
	decay, addedRate := math.Exp((p.sendRateTime-now).Seconds()/window), float64(byteCount)/window
	p.sendRate, p.spareRate, p.sendRateTime = p.sendRate*decay+addedRate, p.spareRate*decay, now
	return addedRate
}

func (p *Pacer) chargeWriteLocked(now time.Duration, byteCount int, isSpare bool) SendRecord {
	p.chargeLimitLocked(now, float64(byteCount)*(1+headerShare)+writeOverheadBytes+float64(p.receivedBytes.Swap(0))*acknowledgementShare)
	if addedRate := p.updateSendRateLocked(now, byteCount); isSpare {
		p.spareRate += addedRate
	}
	p.sentBytes += int64(byteCount)
	p.contention.chargeFloor(now, byteCount)
	return p.model.enqueueWrite(now, byteCount)
}

func (p *Pacer) chargeLimitLocked(now time.Duration, wireBytes float64) {
	p.limitPaidAt = max(p.limitPaidAt, now) + computeDuration(wireBytes, p.limit)
}

// computeAdmissionTimeLocked returns when flow may make its next large write. Its
// first one, and its first after each drain, waits for an empty queue.
func (p *Pacer) computeAdmissionTimeLocked(flow *Flow) time.Duration {
	allowedDelay := p.model.computeTarget()
	if flow.hasFeedback && flow.drainCount != p.drainCount {
		allowedDelay = timerSlack
	}
	return max(min(max(p.model.emptyAt-allowedDelay, p.drainEnd), p.computeFloorTimeLocked()), p.limitPaidAt-limitBurst)
}

// scheduleDrainLocked briefly pauses a saturated uplink. A flow that never writes into an
// empty queue includes the queueing delay in its baseDelay, so without the pause the
// queue would grow each time that partners are replaced.
func (p *Pacer) scheduleDrainLocked(now time.Duration) {
	interval := min(max(computeDuration(drainBlockCount*blockBytes, p.model.capacity), minDrainInterval), baseDelayWindow)
	flowInterval := min(time.Duration(p.drainedFlowCount)*drainIntervalPerFlow, baseDelayWindow/2)
	hiddenDelay := p.takeHiddenDelayLocked(now)
	if hiddenDelay > 0 || now-p.drainEnd >= max(interval, flowInterval) && p.model.emptyAt-now > p.model.computeTarget() {
		p.drainEnd = p.model.emptyAt + hiddenDelay + interval/drainIntervalRatio - timerSlack
		p.drainCount, p.drainedFlowCount = p.drainCount+1, 0
	}
}

// takeHiddenDelayLocked returns the length of a queue that every flow's baseDelay includes, or 0 if no drain of it is due.
// Only the round trips show it. A member whose floor has filled a slower link would otherwise take its own queue for another upload.
func (p *Pacer) takeHiddenDelayLocked(now time.Duration) time.Duration {
	c := &p.contention
	hasCompeted := c.leaseEnd > 0 && now >= c.leaseEnd && c.hidden.floorRate == 0 && c.isAtRisk(p.requiredRate)
	delay := c.hidden.roundTrips.getRoundTrip() - c.hidden.roundTrips.lowest
	if !hasCompeted || now < p.nextHiddenDrain || delay < max(minStandingRoundTrip, p.model.computeTolerance()) {
		return 0
	}
	p.nextHiddenDrain = now + leaseDuration
	return min(delay, maxHiddenDrain)
}

func (p *Pacer) addWaiterLocked(flow *Flow) {
	index := len(p.waiters)
	for ; index > 0 && p.waiters[index-1].priority < flow.priority; index-- {
		if ahead := p.waiters[index-1]; flow.priority == Expedited && ahead.priority == Pack {
			if ahead.overtakenCount == maxOvertakenCount {
				break
			}
			ahead.overtakenCount++
		}
	}
	flow.overtakenCount = 0
	p.waiters = slices.Insert(p.waiters, index, flow)
	p.endDueWaitsLocked(p.readClock())
}

// promoteWaiter moves a flow that waits as Spare behind the Pack writes.
func (p *Pacer) promoteWaiter(flow *Flow) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, flow); index >= 0 && flow.priority == Spare {
		p.waiters, flow.priority = slices.Delete(p.waiters, index, index+1), Pack
		p.addWaiterLocked(flow)
	}
}

// admitWaitersLocked admits the writes that are due, and returns the latest time for the next one.
func (p *Pacer) admitWaitersLocked(now time.Duration) (nextDeadline time.Duration) {
	for len(p.waiters) > 0 {
		flow := p.waiters[0]
		if earliest := p.computeAdmissionTimeLocked(flow); earliest > now {
			return max(earliest+timerSlack, min(p.model.emptyAt-p.model.computeTarget()+admissionSlack, p.computeFloorTimeLocked()))
		}
		if p.model.emptyAt-now <= timerSlack && flow.drainCount != p.drainCount {
			flow.drainCount = p.drainCount
			p.drainedFlowCount++
		}
		p.waiters = slices.Delete(p.waiters, 0, 1)
		flow.admitted <- p.chargeWriteLocked(now, flow.pendingBytes, flow.isSpare)
		p.scheduleDrainLocked(now)
	}
	return noDeadline
}

func (p *Pacer) addSampleLocked(now time.Duration, measured sample) {
	p.contention.hidden.roundTrips.addSample(now, measured)
	if !p.model.addSample(now, measured) {
		return
	}
	p.contention.addPeriod(now, &p.model, p.requiredRate)
	p.model.isLinkShared = p.contention.isLinkShared(&p.model)
	if p.model.confirmedRate == 0 && p.model.queueStart.delay == 0 && p.sendRate > p.estimate*estimateReachedShare {
		p.estimate *= estimateGrowth // sendRate reached the estimate without queueing delay.
	}
	switch confirmedRate := p.model.confirmedRate; {
	case confirmedRate == 0 || p.sendRate <= confirmedRate:
	case p.model.earlyPeriodCount >= minEarlyPeriodCount: // The link has carried sendRate without a queue.
		p.model.confirmedRate = p.sendRate
	default:
		p.model.confirmedRate += (p.sendRate - confirmedRate) / smoothingPeriodCount
	}
}
