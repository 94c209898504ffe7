package uplink

import (
	"cmp"
	"time"
)

// Another program's bulk upload keeps the router's queue full, whatever the member sends. The member
// yields to it, unless that would cost the deadline (journal/competing-upload.md).
const (
	// A queue is another program's once it has outlasted the member's yielding by minForeignDuration. The member's
	// own queue drains sooner.
	minForeignDuration = 3 * time.Second
	// fairShare of the link is about half, after the pauses between two leases.
	fairShare = 0.52
	// A finding holds for one leaseDuration. The member then yields again, because while it
	// competes it cannot tell another program from a link that has become slower.
	leaseDuration = time.Minute
	// reportMargin bridges the time between two leases.
	reportMargin = 30 * time.Second
	// If the link delivers less than minDeliveredShare of the floor over checkDuration, it may have become slower. The floor then
	// falls to backoffShare of that rate, which drains the member's own queue. Each lease raises it by floorGrowth.
	checkDuration     = 6 * time.Second
	minDeliveredShare = 0.85
	backoffShare      = 0.8
	floorGrowth       = 1.5
	// recoveredShare of the link without a queue shows that the other upload has ended.
	recoveredShare = 0.75
	// yieldedShare is a low estimate of the part of the link that a yielding member keeps.
	yieldedShare = 0.08
	floorBurst   = 250 * time.Millisecond
	// linkRateLifetime is how long the highest capacity is remembered without contention.
	linkRateLifetime = 2 * time.Minute
)

// contention detects another upload, and holds the floor under the member's rate.
type contention struct {
	linkRate        float64 // the capacity before it, in bytes per second
	linkRateTime    time.Duration
	foreignDuration time.Duration
	lastPeriodTime  time.Duration
	leaseEnd        time.Duration // 0 without a finding
	floorRate       float64
	checkStart      sample // of the interval over which checkFloor measures; zero before it
	hidden          hiddenUpload
	// isLinkRateSuspect reports that linkRate was measured behind a standing queue.
	isLinkRateSuspect bool
	reportEnd         time.Duration // of IsContended
	floorPaidAt       time.Duration // when the floor has covered all writes so far
}

// addPeriod takes the model at the end of a measurement period.
func (c *contention) addPeriod(now time.Duration, model *queueModel, requiredRate float64) {
	elapsed := min(now-c.lastPeriodTime, minForeignDuration/2)
	c.lastPeriodTime = now
	if model.confirmedRate >= c.linkRate || now-max(c.linkRateTime, c.leaseEnd) > linkRateLifetime {
		c.linkRate, c.linkRateTime, c.isLinkRateSuspect = model.confirmedRate, now, c.hidden.roundTrips.getRoundTrip() > minStandingRoundTrip
	}
	trialRate := 0.0
	if c.isLinkRateSuspect && model.capacity > 0 && (requiredRate > fairShare*c.linkRate || c.hidden.floorRate > 0) {
		trialRate = requiredRate
	}
	if c.hidden.addPeriod(now, elapsed, model, trialRate) {
		c.reportEnd = now + reportMargin
	}
	hasQueue, hasYielded := model.isQueueLong(model.previous), model.capacity < recoveredShare*c.linkRate
	// Within a minute the flows' base delays have absorbed a queue that lasts.
	hasLastingQueue := !c.isLinkRateSuspect && c.hidden.hasStandingQueue(model)
	switch {
	case c.hidden.floorRate > 0:
	case !hasQueue && !hasLastingQueue && model.confirmedRate >= recoveredShare*c.linkRate:
		c.foreignDuration, c.leaseEnd, c.floorRate = 0, 0, 0
	case now < c.leaseEnd:
		c.checkFloor(model.previous, hasQueue && c.isAtRisk(requiredRate))
	case (hasQueue || hasLastingQueue) && hasYielded:
		if c.foreignDuration += elapsed; c.foreignDuration >= minForeignDuration {
			c.foreignDuration, c.leaseEnd, c.checkStart = 0, now+leaseDuration, sample{}
			c.floorRate = min(cmp.Or(c.floorRate*floorGrowth, c.linkRate), fairShare*c.linkRate)
		}
	default:
		c.foreignDuration = max(c.foreignDuration-elapsed, 0)
	}
}

// isLinkShared reports a finding of another upload, or round trips that are too long for a slow link alone.
func (c *contention) isLinkShared(model *queueModel) bool {
	return c.leaseEnd > 0 || c.hidden.roundTrips.getRoundTrip() > max(minStandingRoundTrip, model.computeTolerance())
}

func (c *contention) isAtRisk(requiredRate float64) bool {
	return requiredRate > yieldedShare*c.linkRate
}

// checkFloor takes a write of the period that has just ended.
func (c *contention) checkFloor(latest sample, hasQueue bool) {
	elapsed := latest.computeDeparture() - c.checkStart.computeDeparture()
	if c.checkStart.sent != 0 && elapsed < checkDuration {
		return
	}
	// A rate that falls together with the queue is limited by the partners.
	isGrowing := c.checkStart.sent != 0 && hasQueue && latest.delay >= c.checkStart.delay*9/10
	if delivered := float64(latest.offset-c.checkStart.offset) / elapsed.Seconds(); isGrowing && delivered < minDeliveredShare*c.floorRate {
		c.floorRate = backoffShare * delivered
	}
	c.checkStart = latest
}

// chargeFloor carries at most floorBurst of unused or of borrowed time over.
func (c *contention) chargeFloor(now time.Duration, byteCount int) {
	c.floorPaidAt = min(max(c.floorPaidAt, now-floorBurst), now+floorBurst) + computeDuration(float64(byteCount), cmp.Or(c.hidden.floorRate, c.floorRate))
}

// computeFloorLocked returns the rate at which writes are admitted despite the queue, or 0.
func (p *Pacer) computeFloorLocked() float64 {
	switch c, now := &p.contention, p.readClock(); {
	case c.hidden.floorRate > 0 && now < c.lastPeriodTime+leaseDuration:
		return c.hidden.floorRate
	case now < c.leaseEnd && c.isAtRisk(p.requiredRate):
		return c.floorRate
	default:
		return 0
	}
}

// computeFloorTimeLocked returns when the floor admits the next write, or noDeadline.
func (p *Pacer) computeFloorTimeLocked() time.Duration {
	if p.computeFloorLocked() == 0 {
		return noDeadline
	}
	return p.contention.floorPaidAt
}

// SetRequiredRate sets the rate, in bytes per second, that the deadline needs. If yielding
// to another upload would leave less, the member takes half of the link.
func (p *Pacer) SetRequiredRate(bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requiredRate = bytesPerSecond
}

// IsContended reports whether another program has lately kept the uplink's queue full.
func (p *Pacer) IsContended() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c, now := &p.contention, p.readClock()
	return now < c.reportEnd || (c.leaseEnd > 0 && now < c.leaseEnd+reportMargin)
}
