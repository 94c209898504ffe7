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
	// transmission time of one.
	blockBytes = 16 << 10
	// Disagreement between samples, up to maxNoise, raises the target noiseFactor times as much.
	maxNoise    = 150 * time.Millisecond
	noiseFactor = 4

	// A round ends when it has both minRoundDuration and minRoundSampleCount.
	minRoundDuration    = 100 * time.Millisecond
	minRoundSampleCount = 5
	maxRoundSampleCount = 256

	// The first capacity is measured over minOnsetDuration and minOnsetBytes, and
	// raised by onsetHeadroom because too low a value would idle the link.
	minOnsetDuration = 250 * time.Millisecond
	minOnsetBytes    = 3 * blockBytes
	onsetHeadroom    = 1.1

	// burstHeadroom is how far a burst can raise the capacity above the confirmed one.
	burstHeadroom = 1.04

	// minCapacity is in bytes per second.
	minCapacity = 2000
	// minCapacityShare is the part of the confirmed capacity that is kept when
	// another program fills the queue. It decays over yieldTimeConstant.
	minCapacityShare  = 0.25
	yieldTimeConstant = 30 * time.Second
	// smoothingRoundCount is the number of rounds that the averages cover.
	smoothingRoundCount = 8
)

// Ticket is the position of one write in the uplink's queue.
type Ticket struct {
	round     uint32
	offset    int64         // bytes admitted before the write
	departure time.Duration // predicted time at which its first byte leaves the queue
}

// sample is the measured queueing delay of one write.
type sample struct {
	Ticket
	sent, delay time.Duration
}

func (s sample) computeDeparture() time.Duration { return s.sent + s.delay }

// computeError returns how much later than predicted the write left the queue.
func (s sample) computeError() time.Duration { return s.computeDeparture() - max(s.departure, s.sent) }

// queueModel predicts the router's queue as a FIFO that drains at capacity.
// Once per round it compares prediction and measurement, and corrects both the
// queue length and the capacity. A round uses only writes made since the last
// correction, so late feedback slows the model down but cannot make it
// oscillate. Times are offsets on one monotonic clock.
type queueModel struct {
	capacity  float64 // bytes per second; 0 is unlimited, until a queue is seen
	confirmed float64 // average capacity of the rounds that predicted a queue correctly
	noise     time.Duration
	lead      time.Duration // by which recent rounds were shorter than their bytes take at capacity
	offset    int64
	emptyAt   time.Duration

	round      uint32
	roundStart time.Duration
	samples    []sample
	onset      sample // decided the first of the latest rounds with a queue, while capacity is 0
	previous   sample // decided the previous round
}

// enqueueWrite adds a write to the queue.
func (m *queueModel) enqueueWrite(now time.Duration, byteCount int) Ticket {
	ticket := Ticket{round: m.round, offset: m.offset, departure: max(m.emptyAt, now)}
	m.offset += int64(byteCount)
	m.emptyAt = ticket.departure + computeDuration(float64(byteCount), m.capacity)
	return ticket
}

// computeTarget returns the predicted delay up to which writes are admitted.
// The uplink's queue delays all samples alike. Their spread comes from CPU
// scheduling and other paths, and sending less would not reduce it.
func (m *queueModel) computeTarget() time.Duration {
	return max(minTargetDelay, computeDuration(blockBytes, m.capacity), minTargetDelay/2+noiseFactor*m.noise)
}

// addSample reports whether measured ended a round.
func (m *queueModel) addSample(now time.Duration, measured sample) bool {
	if m.capacity > 0 && measured.round != m.round {
		return false
	}
	if len(m.samples) < maxRoundSampleCount {
		m.samples = append(m.samples, measured)
	}
	count := len(m.samples)
	if count < minRoundSampleCount || now-m.roundStart < minRoundDuration {
		return false
	}
	m.updateNoise()
	// The lower tercile ignores both slow partners and those that report no delay.
	slices.SortFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.computeError(), b.computeError()) })
	decisive := m.samples[count/3]
	if m.capacity == 0 {
		m.detectQueue(decisive)
	} else {
		m.correctCapacity(decisive, now-m.roundStart)
	}
	if m.capacity > 0 {
		m.emptyAt = decisive.computeDeparture() + computeDuration(float64(m.offset-decisive.offset), m.capacity)
	}
	m.round, m.roundStart, m.samples, m.previous = m.round+1, now, m.samples[:0], decisive
	return true
}

// updateNoise compares consecutive writes, which waited in the same queue. A
// wrong capacity or a few flows with a wrong base delay barely affect the result.
func (m *queueModel) updateNoise() {
	slices.SortFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.offset, b.offset) })
	differences := make([]time.Duration, 0, maxRoundSampleCount)
	for index, later := range m.samples[1:] {
		differences = append(differences, (later.computeError() - m.samples[index].computeError()).Abs())
	}
	slices.Sort(differences)
	m.noise += (min(differences[len(differences)/3], m.computeTarget()/2, maxNoise) - m.noise) / smoothingRoundCount
}

// detectQueue sets the first capacity, from the rate at which a queue that has
// lasted for several rounds drains.
func (m *queueModel) detectQueue(decisive sample) {
	byteCount := decisive.offset - m.onset.offset
	elapsed := decisive.computeDeparture() - m.onset.computeDeparture()
	switch {
	case decisive.delay < m.computeTarget()/2:
		m.onset = sample{}
	case m.onset.delay == 0:
		m.onset = decisive
	case elapsed >= minOnsetDuration && byteCount >= minOnsetBytes:
		m.confirmed = max(float64(byteCount)/elapsed.Seconds(), minCapacity)
		m.capacity = m.confirmed * onsetHeadroom
	}
}

func (m *queueModel) correctCapacity(decisive sample, roundDuration time.Duration) {
	target, lateness := m.computeTarget(), decisive.computeError()
	predicted := max(computeDuration(float64(decisive.offset-m.previous.offset), m.capacity), roundDuration/2)
	measured := m.capacity / min(max(1+lateness.Seconds()/predicted.Seconds(), 0.5), 2)
	isAccurate := lateness.Abs() < target/2
	ceiling := m.updateCeiling(decisive)
	switch {
	case lateness > 0 && decisive.delay <= target:
		// Lowering the capacity for a delay within the target would let noise pull
		// it down to whatever rate the application happens to send at.
	case isAccurate:
		m.capacity = (m.capacity + measured) / 2
	default:
		m.capacity = measured
	}
	m.capacity = max(min(m.capacity, ceiling), m.confirmed*minCapacityShare, minCapacity)
	if isAccurate && decisive.delay > target/2 {
		m.confirmed += (measured - m.confirmed) / smoothingRoundCount
	} else if m.capacity < m.confirmed {
		m.confirmed += (m.capacity - m.confirmed) * min(1, roundDuration.Seconds()/yieldTimeConstant.Seconds())
	}
}

// updateCeiling returns the highest capacity that a round can justify. After a
// pause, a token-bucket shaper passes a burst at line rate. Only a link that
// gains more time than the pauses explain is faster than its confirmed capacity.
func (m *queueModel) updateCeiling(decisive sample) float64 {
	predicted := computeDuration(float64(decisive.offset-m.previous.offset), m.capacity)
	requiredLead := 2 * m.computeTarget()
	m.lead = min(max(m.lead+predicted-(decisive.computeDeparture()-m.previous.computeDeparture()), 0), requiredLead)
	if m.lead == requiredLead {
		return math.Inf(1)
	}
	return max(m.capacity, m.confirmed*burstHeadroom)
}

// computeDuration returns the transmission time of byteCount bytes. A rate of 0 is unlimited.
func computeDuration(byteCount, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(byteCount / bytesPerSecond * float64(time.Second))
}
