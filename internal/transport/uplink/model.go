package uplink

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minTargetDelay is the queueing delay that a saturated uplink is held at.
	minTargetDelay = 35 * time.Millisecond
	// blockBytes is the usual size of a write. On a slow link the target is the
	// transmission time of slowLinkQueueBytes, to which each write adds its own.
	blockBytes         = 16 << 10
	slowLinkQueueBytes = blockBytes / 3
	// The target delay grows by noiseFactor times the jitter between samples, which is capped at maxNoise.
	// Jitter under minNoise is ignored: most of it comes from errors in the flows' base delays,
	// which a longer queue would increase.
	minNoise    = 25 * time.Millisecond
	maxNoise    = 150 * time.Millisecond
	noiseFactor = 4

	// A measurement period ends when it has both minPeriodDuration and minPeriodSampleCount.
	// One that has lasted longPeriodDuration, as on a slow link, needs only minLongPeriodSampleCount.
	minPeriodDuration        = 100 * time.Millisecond
	minPeriodSampleCount     = 5
	maxPeriodSampleCount     = 256
	longPeriodDuration       = 2 * time.Second
	minLongPeriodSampleCount = 3

	// The first capacity is measured over minDetectionDuration and minDetectionBytes, and
	// raised by detectionHeadroom because too low a value would idle the link.
	minDetectionDuration = 250 * time.Millisecond
	minDetectionBytes    = 3 * blockBytes
	detectionHeadroom    = 1.1

	// burstHeadroom is how far a burst can raise the capacity above confirmedRate.
	burstHeadroom = 1.04
	// From minEarlyPeriodCount early periods on, each raises the capacity, up to maxGrowth times.
	minEarlyPeriodCount = 4
	maxGrowth           = 2
	// A queue is long above longQueueFactor times the delay that the member's own writes explain.
	longQueueFactor = 2
	// A single late period that is shorter than maxPauseDuration lowers the capacity to no less than minSingleLateShare of confirmedRate.
	maxPauseDuration   = time.Second
	minSingleLateShare = 0.97

	// minCapacity is in bytes per second.
	minCapacity = 2000
	// minCapacityShare is the part of confirmedRate that is kept when
	// another program fills the queue. It decays over yieldTimeConstant.
	minCapacityShare  = 0.25
	yieldTimeConstant = 30 * time.Second
	// smoothingPeriodCount is the number of periods that the averages cover.
	smoothingPeriodCount = 8
)

// SendRecord is the position of one write in the uplink's queue.
type SendRecord struct {
	period    uint32
	offset    int64         // bytes admitted before the write
	departure time.Duration // predicted time at which its first byte leaves the queue
}

// sample is the measured queueing delay of one write.
type sample struct {
	SendRecord
	sent, delay time.Duration
	socketWait  time.Duration // see Flow.MarkTransmitted
	isDiscarded bool
}

func (s sample) computeDeparture() time.Duration { return s.sent + s.delay }

// computeError returns how much later than predicted the write left the queue.
func (s sample) computeError() time.Duration { return s.computeDeparture() - max(s.departure, s.sent) }

// queueModel predicts the router's queue as a FIFO that drains at capacity.
// Once per period it compares prediction and measurement, and corrects both the
// queue length and the capacity. A period uses only writes made since the last
// correction, so late feedback slows the model down but cannot make it
// oscillate. Only a sudden queue is checked with earlier writes. Times are offsets on one monotonic clock.
type queueModel struct {
	capacity      float64 // bytes per second; 0 is unlimited, until a queue is seen
	confirmedRate float64 // average capacity of the periods that predicted a queue correctly
	noise         time.Duration
	lead          time.Duration // how much sooner recent writes departed than capacity predicts
	emptyShare    float64       // of the recent periods that measured no queue
	offset        int64
	emptyAt       time.Duration

	// earlyPeriodCount counts the periods that predicted a queue and measured none, since the last that measured one.
	earlyPeriodCount int
	// hadLateQueue reports that the last correction found more delay than predicted, and above the target for nearly all writes.
	hadLateQueue bool
	// isQueueSudden holds from the first period with a long queue until that has ended or its drain rate is known.
	isQueueSudden bool
	// isLinkShared reports that a low capacity may be due to another upload. One block in its queue keeps the member a share.
	isLinkShared bool

	period      uint32
	periodStart time.Duration
	samples     []sample
	queueStart  sample // the tercile sample from which measureDrainRate counts; zero while capacity is 0 and there is no queue
	previous    sample // the tercile sample of the previous period
}

// enqueueWrite adds a write to the queue.
func (m *queueModel) enqueueWrite(now time.Duration, byteCount int) SendRecord {
	record := SendRecord{period: m.period, offset: m.offset, departure: max(m.emptyAt, now)}
	m.offset += int64(byteCount)
	m.emptyAt = record.departure + computeDuration(float64(byteCount), m.capacity)
	return record
}

// requeueWrite returns the position of an enqueued write that all others have overtaken.
func (m *queueModel) requeueWrite(now time.Duration, byteCount int) SendRecord {
	departure := m.emptyAt - computeDuration(float64(byteCount), m.capacity)
	return SendRecord{period: m.period, offset: m.offset - int64(byteCount), departure: max(departure, now)}
}

// computeTarget returns the predicted delay up to which writes are admitted.
// The uplink's queue delays all samples alike. Their spread comes from CPU
// scheduling and other paths, and sending less would not reduce it.
func (m *queueModel) computeTarget() time.Duration {
	target := max(minTargetDelay, computeDuration(slowLinkQueueBytes, m.capacity))
	if m.isLinkShared {
		target = max(target, computeDuration(blockBytes, m.capacity))
	}
	if m.noise < minNoise {
		return target
	}
	return max(target, minTargetDelay/2+noiseFactor*m.noise)
}

// computeTolerance returns the measured delay up to which the member's own writes explain a queue.
func (m *queueModel) computeTolerance() time.Duration {
	return max(m.computeTarget(), computeDuration(blockBytes, m.capacity))
}

// isQueueLong reports whether measured has more delay than the usual errors of the model explain.
func (m *queueModel) isQueueLong(measured sample) bool {
	return measured.delay > longQueueFactor*m.computeTolerance()
}

// isCapacityDoubtful reports whether most recent periods measured no queue. Retransmissions
// can resemble a queue for long enough to set a capacity that is too low.
func (m *queueModel) isCapacityDoubtful() bool {
	const minEmptyShare = 0.6
	return m.capacity > 0 && m.emptyShare > minEmptyShare
}

// addSample reports whether measured ended a period.
func (m *queueModel) addSample(now time.Duration, measured sample) bool {
	if m.capacity > 0 && measured.period != m.period {
		if !m.isQueueSudden || measured.offset <= m.previous.offset {
			return false
		}
		// A write from before the correction tells a pause from a slower link without a wait for the longer queue.
		measured.departure = max(measured.departure, m.previous.computeDeparture()+computeDuration(float64(measured.offset-m.previous.offset), m.capacity))
	}
	if len(m.samples) < maxPeriodSampleCount {
		m.samples = append(m.samples, measured)
	}
	count, duration := len(m.samples), now-m.periodStart
	if (count < minPeriodSampleCount || duration < minPeriodDuration) && (count < minLongPeriodSampleCount || duration < longPeriodDuration) {
		return false
	}
	m.updateNoise()
	slices.SortFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.computeError(), b.computeError()) })
	// The lower tercile ignores both slow partners and those that report no delay.
	// A queue delays every write, and a busy CPU only most, so the lower sextile decides whether there is one.
	tercile, sextile := m.samples[count/3], m.samples[max(count/6, 1)]
	m.emptyShare -= m.emptyShare / smoothingPeriodCount
	if m.samples[count/2].delay < minTargetDelay/2 {
		m.emptyShare += 1.0 / smoothingPeriodCount
	}
	switch {
	case m.capacity == 0:
		m.detectQueue(tercile, sextile)
	case m.isQueueSudden:
		m.confirmSuddenQueue(tercile)
	default:
		m.queueStart, m.isQueueSudden = tercile, m.isQueueLong(tercile) && !m.isQueueLong(m.previous)
		m.correctCapacity(tercile, sextile, duration)
	}
	if m.capacity > 0 {
		m.emptyAt = tercile.computeDeparture() + computeDuration(float64(m.offset-tercile.offset), m.capacity)
	}
	m.period, m.periodStart, m.samples, m.previous = m.period+1, now, m.samples[:0], tercile
	return true
}

// updateNoise compares consecutive writes, which waited in the same queue. A
// wrong capacity or a few flows with a wrong base delay barely affect the result.
func (m *queueModel) updateNoise() {
	slices.SortFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.offset, b.offset) })
	differences := make([]time.Duration, 0, maxPeriodSampleCount)
	for index, later := range m.samples[1:] {
		differences = append(differences, (later.computeError() - m.samples[index].computeError()).Abs())
	}
	slices.Sort(differences)
	const minStep = 10 * time.Millisecond
	// Bounded steps follow the median of the periods, which retransmissions do not raise.
	maxStep := max(m.noise/2, minStep)
	m.noise += min(max(min(differences[len(differences)/3], maxNoise)-m.noise, -maxStep), maxStep) / smoothingPeriodCount
}

// detectQueue sets the first capacity, from the rate at which a queue that has
// lasted for several periods drains.
func (m *queueModel) detectQueue(tercile, sextile sample) {
	if sextile.delay < m.computeTarget()/2 {
		m.queueStart = sample{}
	} else if m.queueStart.delay == 0 {
		m.queueStart = tercile
	} else if rate := m.measureDrainRate(tercile); rate > 0 {
		m.confirmedRate, m.capacity = rate, rate*detectionHeadroom
		m.earlyPeriodCount = minEarlyPeriodCount - 1 // A busy CPU may have imitated the queue.
	}
}

// confirmSuddenQueue lowers the capacity if a sudden queue lasts. That of a pause is gone with the next writes.
func (m *queueModel) confirmSuddenQueue(tercile sample) {
	if !m.isQueueLong(tercile) {
		m.isQueueSudden, m.hadLateQueue = false, false
	} else if rate := m.measureDrainRate(tercile); rate > 0 {
		m.capacity, m.isQueueSudden = max(min(m.capacity, rate), m.computeMinCapacity()), false
	}
}

// measureDrainRate returns the rate at which the writes from queueStart to tercile left
// the queue, and starts the next measurement. It returns 0 while they are too few.
func (m *queueModel) measureDrainRate(tercile sample) float64 {
	byteCount, elapsed := tercile.offset-m.queueStart.offset, tercile.computeDeparture()-m.queueStart.computeDeparture()
	if elapsed < minDetectionDuration || byteCount < minDetectionBytes {
		return 0
	}
	m.queueStart = tercile
	return max(float64(byteCount)/elapsed.Seconds(), minCapacity)
}

func (m *queueModel) computeMinCapacity() float64 {
	return max(m.confirmedRate*minCapacityShare, minCapacity)
}

// correctCapacity trusts no single period. A pause of this process or of its partners makes one period late,
// and a shaper's burst makes one early. A wrong capacity repeats its error in the next (journal/pacer-under-bursts.md).
func (m *queueModel) correctCapacity(tercile, sextile sample, periodDuration time.Duration) {
	target, lateness := m.computeTarget(), tercile.computeError()
	predicted := max(computeDuration(float64(tercile.offset-m.previous.offset), m.capacity), periodDuration/2)
	measured := m.capacity / min(max(1+lateness.Seconds()/predicted.Seconds(), 0.5), 2)
	isAccurate, isLate := lateness.Abs() < target/2, lateness > 0 && tercile.delay > target
	floor, ceiling := m.computeMinCapacity(), m.updateCeiling(tercile)
	hasLateQueue := isLate && sextile.delay > target
	if isRepeated := hasLateQueue && m.hadLateQueue || m.isQueueLong(m.previous); !isRepeated && periodDuration < maxPauseDuration {
		floor = max(floor, min(m.capacity, m.confirmedRate)*minSingleLateShare)
	}
	m.hadLateQueue = hasLateQueue
	switch growth := m.updateGrowth(tercile, sextile, periodDuration); {
	case growth > 1 && max(measured, m.capacity*growth) > m.confirmedRate && m.capacity < m.confirmedRate*minSingleLateShare:
		m.capacity, m.earlyPeriodCount, isAccurate = m.confirmedRate, 0, false // A rate beyond that needs new evidence.
	case growth > 1:
		m.capacity, ceiling, isAccurate = max(measured, m.capacity*growth), math.Inf(1), false
	case lateness > 0 && !isLate:
		// Lowering the capacity for a delay within the target would let noise pull
		// it down to whatever rate the application happens to send at.
	case isAccurate:
		m.capacity = (m.capacity + measured) / 2
	default:
		m.capacity = measured
	}
	m.capacity = max(min(m.capacity, ceiling), floor)
	if isAccurate && tercile.delay > target/2 {
		m.confirmedRate += (measured - m.confirmedRate) / smoothingPeriodCount
	} else if m.capacity < m.confirmedRate {
		m.confirmedRate += (m.capacity - m.confirmedRate) * min(1, periodDuration.Seconds()/yieldTimeConstant.Seconds())
	}
}

// updateGrowth returns the least factor by which a period raises the capacity. An empty queue shows
// that the capacity is too low, but not by how much, so each such period risks half a target delay more.
func (m *queueModel) updateGrowth(tercile, sextile sample, periodDuration time.Duration) float64 {
	switch target := m.computeTarget(); {
	case sextile.delay >= target/2 || tercile.delay > target:
		m.earlyPeriodCount = 0
	case sextile.computeError() < -target/3, sextile.delay < minTargetDelay/2 && sextile.computeError() < -minTargetDelay/3:
		m.earlyPeriodCount++
		addedDelay := time.Duration(max(m.earlyPeriodCount+1-minEarlyPeriodCount, 0)) * target / 2
		return min(1+addedDelay.Seconds()/periodDuration.Seconds(), maxGrowth)
	case tercile.departure <= tercile.sent: // The member had little to send, so a shaper regained its burst.
		m.earlyPeriodCount = max(m.earlyPeriodCount-1, 0)
	}
	return 1
}

// updateCeiling returns the highest capacity that a period can justify. After a
// pause, a token-bucket shaper passes a burst at line rate. Only a link that
// gains more time than the pauses explain is faster than confirmedRate.
func (m *queueModel) updateCeiling(tercile sample) float64 {
	predicted := computeDuration(float64(tercile.offset-m.previous.offset), m.capacity)
	requiredLead := 2 * m.computeTolerance()
	m.lead = min(max(m.lead+predicted-(tercile.computeDeparture()-m.previous.computeDeparture()), 0), requiredLead)
	if m.lead == requiredLead {
		return math.Inf(1)
	}
	return max(m.capacity, m.confirmedRate*burstHeadroom)
}

// computeDuration returns the transmission time of byteCount bytes. A rate of 0 is unlimited.
func computeDuration(byteCount, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(byteCount / bytesPerSecond * float64(time.Second))
}
