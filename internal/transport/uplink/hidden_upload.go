package uplink

import (
	"cmp"
	"time"
)

// An upload that began before the member's hides the link's rate, and its queue is part of every flow's base delay.
// Only the long round trips show, as on a distant link. A member whose deadline is at risk then sends what
// that needs, until its own sending adds a queue (journal/competing-upload.md).
const (
	// A round trip of at least minStandingRoundTrip, and of twice the target delay, to every partner suggests a standing queue.
	minStandingRoundTrip = 200 * time.Millisecond
	roundTripWindow      = 5 * time.Second
	// The floor is deadlineMargin times what the deadline needs, up to maxTrialGrowth times the most that the link has delivered.
	deadlineMargin = 1.25
	maxTrialGrowth = 3
	// minElasticGain is more than the model's error on an uplink without another upload.
	minElasticGain = 1.4
	// The pause after a trial that has only added delay doubles each time.
	minTrialInterval = 30 * time.Second
	maxTrialInterval = 20 * time.Minute
)

// roundTripFilter is the least round trip without the measured queue, over one to two roundTripWindow.
type roundTripFilter struct {
	current, previous, windowEnd time.Duration
	lowest                       time.Duration // in this network
}

func (f *roundTripFilter) addSample(now time.Duration, measured sample) {
	roundTrip := now - measured.computeDeparture()
	if now >= f.windowEnd {
		f.current, f.previous, f.windowEnd = roundTrip, f.current, now+roundTripWindow
	}
	f.current = min(f.current, roundTrip)
	f.lowest = min(cmp.Or(f.lowest, roundTrip), roundTrip)
}

func (f *roundTripFilter) getRoundTrip() time.Duration {
	return min(f.current, cmp.Or(f.previous, f.current))
}

// hiddenUpload is the state of a member that suspects such an upload.
type hiddenUpload struct {
	roundTrips roundTripFilter
	// floorRate is 0 between trials. firstRate is the capacity at the start of the latest.
	floorRate, firstRate float64
	ownQueueDuration     time.Duration
	nextTime, interval   time.Duration
}

func (h *hiddenUpload) hasStandingQueue(model *queueModel) bool {
	return h.roundTrips.getRoundTrip() > max(minStandingRoundTrip, 2*model.computeTolerance())
}

// addPeriod starts, continues or ends a trial. It reports whether sending more has gained throughput,
// which only another upload explains. requiredRate is 0 if no trial is needed.
func (h *hiddenUpload) addPeriod(now, elapsed time.Duration, model *queueModel, requiredRate float64) (isElastic bool) {
	// A trial lowers the target delay, so only its start depends on that.
	if requiredRate == 0 || now < h.nextTime || h.roundTrips.getRoundTrip() <= minStandingRoundTrip || (h.floorRate == 0 && !h.hasStandingQueue(model)) {
		h.floorRate = 0
		return false
	}
	if h.floorRate == 0 {
		h.firstRate, h.ownQueueDuration = model.confirmedRate, 0
	}
	h.floorRate = min(deadlineMargin*requiredRate, maxTrialGrowth*model.confirmedRate)
	isElastic = model.confirmedRate >= minElasticGain*h.firstRate
	// The queue of a CUBIC upload varies by under half of its least length.
	if model.previous.delay > h.roundTrips.getRoundTrip()/2+model.computeTolerance() {
		h.ownQueueDuration += elapsed
	} else {
		h.ownQueueDuration = max(h.ownQueueDuration-elapsed, 0)
	}
	if h.ownQueueDuration >= minForeignDuration {
		h.interval = min(max(2*h.interval, minTrialInterval), maxTrialInterval)
		if isElastic {
			h.interval = minTrialInterval
		}
		h.floorRate, h.nextTime = 0, now+h.interval
	}
	return isElastic
}
