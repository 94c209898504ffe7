package uplink

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

const (
	// FeedbackBytes is the size of the delay feedback: the number of writes received (16 bits)
	// and the arrival time of the last one in microseconds (32 bits), which both wrap, and
	// the sender's capacity in units of capacityUnit bytes per second (16 bits).
	FeedbackBytes = 8
	capacityUnit  = 4000
	// A partner whose capacity is higher by expediteRatio is served first. Every block is
	// reciprocated whoever gets it, so this costs the sender nothing, and the faster member
	// needs the throughput to fill its own link.
	expediteRatio = 1.5
	// historyLength is the number of recent writes whose feedback is used.
	historyLength = 32

	// baseDelayWindow is half the time for which a minimum delay is remembered.
	// Two clocks that differ by 100 ppm drift 6 ms apart in that time.
	baseDelayWindow = 30 * time.Second
)

// Flow is the pacing state of one connection.
type Flow struct {
	pacer    *Pacer
	waitSlot chan struct{}   // admits one Wait at a time
	admitted chan SendRecord // receives the result of that Wait

	// The fields below require pacer.mutex.
	hasFeedback    bool
	priority       Priority
	isSpare        bool // also after promoteWaiter
	overtakenCount int
	pendingBytes   int
	drainCount     int // pacer.drainCount when the flow last wrote into an empty queue

	history       [historyLength]sample
	sentCount     uint16
	reportedCount uint16
	base          baseDelay

	receivedCount   uint16
	lastArrival     time.Duration
	partnerCapacity uint16 // unverified
}

// NewFlow charges the handshake of a new connection. If hasFeedback, both ends
// start every write with delay feedback.
func (p *Pacer) NewFlow(hasFeedback bool) *Flow {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chargeLimitLocked(p.readClock(), handshakeBytes)
	return &Flow{pacer: p, hasFeedback: hasFeedback, drainCount: -1, waitSlot: make(chan struct{}, 1), admitted: make(chan SendRecord, 1)}
}

// Charge accounts for a small write that does not wait.
func (f *Flow) Charge(byteCount int) SendRecord {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	return f.pacer.chargeWriteLocked(f.pacer.readClock(), byteCount, false)
}

// ChargeReceived accounts for the acknowledgements of byteCount received bytes.
func (f *Flow) ChargeReceived(byteCount int) { f.pacer.receivedBytes.Add(int64(byteCount)) }

// ReserveAcknowledgements returns how long to wait before reading more, so that the acknowledgements
// of a download that needs no upload in return stay within the user's limit.
func (f *Flow) ReserveAcknowledgements(receivedBytes int) time.Duration {
	p := f.pacer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readClock()
	p.readsPaidAt = max(p.readsPaidAt, now) + computeDuration(float64(receivedBytes)*acknowledgementShare, p.limit*maxAcknowledgementLoad)
	return max(p.readsPaidAt-now-limitBurst, 0)
}

// IsBacklogged reports whether Wait is likely to block.
func (f *Flow) IsBacklogged() bool {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	now := f.pacer.readClock()
	return len(f.pacer.waiters) > 0 || f.pacer.computeAdmissionTimeLocked(f) > now
}

// IsPartnerFaster reports whether the partner's capacity is higher by expediteRatio.
func (f *Flow) IsPartnerFaster() bool {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	return float64(f.partnerCapacity) > expediteRatio*float64(f.pacer.encodeCapacityLocked())
}

// Wait blocks until byteCount bytes may be written. It returns false if cancel
// is closed first.
func (f *Flow) Wait(byteCount int, priority Priority, cancel <-chan struct{}) (SendRecord, bool) {
	f.waitSlot <- struct{}{}
	defer func() { <-f.waitSlot }()
	pacer := f.pacer
	pacer.mutex.Lock()
	f.pendingBytes, f.priority, f.isSpare = byteCount, priority, priority == Spare
	pacer.addWaiterLocked(f)
	pacer.mutex.Unlock()
	if priority == Spare {
		defer time.AfterFunc(maxSpareWait, func() { pacer.promoteWaiter(f) }).Stop()
	}
	select {
	case record := <-f.admitted:
		return record, true
	case <-cancel:
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if index := slices.Index(pacer.waiters, f); index >= 0 {
		pacer.waiters = slices.Delete(pacer.waiters, index, index+1)
	} else {
		<-f.admitted
	}
	return SendRecord{}, false
}

// WriteFeedback fills in the feedback of the write that record describes. Calls must be
// in the order of the writes, each immediately before its write.
func (f *Flow) WriteFeedback(feedback *[FeedbackBytes]byte, record SendRecord) {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	f.hasFeedback = true
	f.sentCount++
	f.history[f.sentCount%historyLength] = sample{SendRecord: record, sent: f.pacer.readClock()}
	binary.BigEndian.PutUint16(feedback[:], f.receivedCount)
	binary.BigEndian.PutUint32(feedback[2:], uint32(f.lastArrival.Microseconds()))
	binary.BigEndian.PutUint16(feedback[6:], f.pacer.encodeCapacityLocked())
}

// encodeCapacityLocked returns the highest value for an uplink that has never been full and has
// no limit. An estimate would not do: a probe on a lossy path finds a tenth of a fast link.
func (p *Pacer) encodeCapacityLocked() uint16 {
	return uint16(min(cmp.Or(p.model.confirmedRate, math.Inf(1)), cmp.Or(p.limit, math.Inf(1)), math.MaxUint16*capacityUnit) / capacityUnit)
}

// MarkTransmitted reports that the latest write, of byteCount bytes, which had to wait in its socket, has
// only now begun to leave. That wait is not queueing delay of the uplink.
func (f *Flow) MarkTransmitted(byteCount int) {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	now := f.pacer.readClock()
	latest := &f.history[f.sentCount%historyLength]
	latest.SendRecord, latest.socketWait = f.pacer.model.requeueWrite(now, byteCount), now-latest.sent
}

// DiscardSample reports that the latest write waits in its socket for an unknown time.
func (f *Flow) DiscardSample() {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	f.history[f.sentCount%historyLength].isDiscarded = true
}

// ReadFeedback handles feedback that has just arrived. Any content is acceptable.
func (f *Flow) ReadFeedback(feedback *[FeedbackBytes]byte) {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	now := f.pacer.readClock()
	defer f.pacer.endDueWaitsLocked(now)
	f.receivedCount++
	f.lastArrival, f.partnerCapacity = now, binary.BigEndian.Uint16(feedback[6:])

	count, arrival := binary.BigEndian.Uint16(feedback[:]), binary.BigEndian.Uint32(feedback[2:])
	age := f.sentCount - count
	if age >= f.sentCount-f.reportedCount {
		return // It repeats an earlier report or names a write that was never made.
	}
	f.reportedCount = count
	if measured := f.history[count%historyLength]; age < historyLength && !measured.isDiscarded {
		measured.delay = f.base.subtractFrom(now, arrival-uint32(measured.sent.Microseconds()))
		// socketWait is too long if its goroutine ran late, so it must not lower the base.
		socketWait := min(measured.socketWait, measured.delay)
		measured.sent, measured.delay = measured.sent+socketWait, measured.delay-socketWait
		f.pacer.addSampleLocked(now, measured)
	}
}

// baseDelay is the recent minimum of a one-way delay in microseconds. It
// includes the offset between two clocks, so values are compared modulo 2^32.
type baseDelay struct {
	current, previous uint32
	windowEnd         time.Duration
}

// subtractFrom records oneWayDelay and returns its excess over the minimum.
func (b *baseDelay) subtractFrom(now time.Duration, oneWayDelay uint32) time.Duration {
	if b.windowEnd == 0 {
		b.current = oneWayDelay
	}
	if now >= b.windowEnd {
		b.current, b.previous, b.windowEnd = oneWayDelay, b.current, now+baseDelayWindow
	}
	if int32(oneWayDelay-b.current) < 0 {
		b.current = oneWayDelay
	}
	return time.Duration(max(int32(oneWayDelay-b.current), int32(oneWayDelay-b.previous))) * time.Microsecond
}
