package uplink

import "time"

// An upload that began before the member's hides the link's rate, and its queue is part of every flow's
// base delay. Only the long round trips show. A member whose deadline is at risk then sends more in steps.
// If the link delivers more, another program was using it (journal/competing-upload.md).
const (
	// A round trip of at least minStandingRoundTrip, and of twice the target delay, to every partner suggests a standing queue.
	minStandingRoundTrip = 200 * time.Millisecond
	roundTripWindow      = 5 * time.Second
	// Each step of probeStepDuration sends probeGrowth times what the last delivered, and must deliver minProbeGain times as much.
	probeStepDuration = 3 * time.Second
	probeGrowth       = 1.5
	minProbeGain      = 1.1
	// minElasticGain over a whole probe is more than the model's error on an uplink without another upload.
	minElasticGain = 1.4
	// saturatedShare is about what all of a member's connections take from one other.
	saturatedShare = 0.85
	// The pause after a probe doubles while probes find nothing, because each adds delay for some seconds.
	minProbeInterval = 10 * time.Second
	maxProbeInterval = 20 * time.Minute
)

// roundTripFilter is the least round trip without the measured queue, over one to two roundTripWindow.
type roundTripFilter struct{ current, previous, windowEnd time.Duration }

func (f *roundTripFilter) addSample(now time.Duration, measured sample) {
	roundTrip := now - measured.computeDeparture()
	if now >= f.windowEnd {
		f.current, f.previous, f.windowEnd = roundTrip, f.current, now+roundTripWindow
	}
	f.current = min(f.current, roundTrip)
}

func (f *roundTripFilter) suggestsQueue(targetDelay time.Duration) bool {
	return min(f.current, f.previous) > max(minStandingRoundTrip, 2*targetDelay)
}

// linkProbe finds the rate that the link delivers to a member that does not yield.
type linkProbe struct {
	rate                float64 // at which it admits writes, or 0 between probes
	firstRate, bestRate float64
	stepStart           sample // zero until a write of the step has been measured
	stepTime            time.Duration
	nextTime, interval  time.Duration
}

func (p *linkProbe) start(now time.Duration, currentRate float64) {
	p.rate, p.firstRate, p.bestRate, p.stepStart, p.stepTime = probeGrowth*currentRate, currentRate, currentRate, sample{}, now
}

// isRunning is false once the samples have ceased, too.
func (p *linkProbe) isRunning(now time.Duration) bool {
	return p.rate > 0 && now < p.stepTime+4*probeStepDuration
}

// addPeriod takes a write of the period that has just ended. It returns an estimate of the link's
// rate if the probe has ended and has found another upload, and otherwise 0.
func (p *linkProbe) addPeriod(now time.Duration, latest sample) (linkRate float64) {
	elapsed := latest.computeDeparture() - p.stepStart.computeDeparture()
	switch {
	case !p.isRunning(now):
	case p.stepStart.sent < p.stepTime:
		p.stepStart = latest
		return 0
	case elapsed < probeStepDuration:
		return 0
	default:
		if delivered := float64(latest.offset-p.stepStart.offset) / elapsed.Seconds(); delivered >= minProbeGain*p.bestRate {
			p.rate, p.bestRate, p.stepTime = probeGrowth*delivered, delivered, now
			return 0
		}
	}
	p.rate, p.interval = 0, min(max(2*p.interval, minProbeInterval), maxProbeInterval)
	if p.bestRate >= minElasticGain*p.firstRate {
		linkRate, p.interval = p.bestRate/saturatedShare, minProbeInterval
	}
	p.nextTime = now + p.interval
	return linkRate
}
