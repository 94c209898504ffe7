package budget

import (
	"math"
	"time"
)

const (
	// A write is admitted while every interval stays within admissionShare of the budget even if all unacknowledged
	// data is sent once more. Beyond resetShare, sockets that retransmit are reset.
	admissionShare = 0.995
	resetShare     = 0.999
	// samplesPerWindow bounds the memory. The bytes between two samples count in both of their intervals.
	samplesPerWindow = 1000
)

// history bounds the count of sent bytes by the counts at all instants that are at least one window ago. The bound never
// falls, so room that it leaves for a retransmission is still there when the kernel sends that.
type history struct {
	window time.Duration
	start  time.Time
	// startBytes is the most that may have been spent at start.
	startBytes int64
	// samples has one that is at least a window old, if there is any, and all later ones.
	samples []sample
	// minOffset is the least of sentBytes − admissionShare × allottedBytes, over the instants before samples[1].
	minOffset float64
}

// sample has a lower bound of the bytes that were sent until time, which counts from history.start.
type sample struct {
	time      time.Duration
	sentBytes int64
	// allottedBytes is the integral of Portion.Rate until time, and rate is Portion.Rate until the next sample.
	allottedBytes, rate float64
}

func (s sample) computeAllottedBytes(elapsed time.Duration) float64 {
	return s.allottedBytes + s.rate*(elapsed-s.time).Seconds()
}

func newHistory(portion Portion, now time.Time, sentBytes, startBytes int64) history {
	return history{
		window: portion.ComputeLimits().Window, start: now, startBytes: startBytes,
		samples: []sample{{sentBytes: sentBytes, rate: float64(portion.Rate)}}, minOffset: math.Inf(1),
	}
}

// recordCount takes a lower bound of the bytes sent until now, and the rate from now on.
func (h *history) recordCount(now time.Time, sentBytes, bytesPerSecond int64) {
	elapsed, last := now.Sub(h.start), h.samples[len(h.samples)-1]
	if elapsed-last.time >= h.window/samplesPerWindow || float64(bytesPerSecond) != last.rate {
		h.samples = append(h.samples, sample{elapsed, sentBytes, last.computeAllottedBytes(elapsed), float64(bytesPerSecond)})
	}
	for ; len(h.samples) > 1 && h.samples[1].time <= elapsed-h.window; h.samples = h.samples[1:] {
		h.minOffset = min(h.minOffset, float64(h.samples[0].sentBytes)-admissionShare*h.samples[1].allottedBytes)
	}
}

// computeAdmissionBound returns the count up to which bytes may be sent or reserved at now, after recordCount. In the first
// window it assumes that a former process or budget has used all that a Bucket allows.
func (h *history) computeAdmissionBound(now time.Time) int64 {
	elapsed := now.Sub(h.start)
	allottedBytes := h.samples[len(h.samples)-1].computeAllottedBytes(elapsed)
	if elapsed < h.window {
		return h.startBytes + int64(refillShare*allottedBytes)
	}
	return int64(min(h.minOffset+admissionShare*allottedBytes, float64(h.samples[0].sentBytes)+admissionShare*h.computeWindowBytes(elapsed)))
}

// computeResetBound is computeAdmissionBound for resetShare.
func (h *history) computeResetBound(now time.Time) int64 {
	return h.computeAdmissionBound(now) + int64((resetShare-admissionShare)*h.computeWindowBytes(now.Sub(h.start)))
}

// computeWindowBytes returns the bytes allotted in the window that ends at elapsed. The first rate also counts for the time before the start.
func (h *history) computeWindowBytes(elapsed time.Duration) float64 {
	return h.samples[len(h.samples)-1].computeAllottedBytes(elapsed) - h.samples[0].computeAllottedBytes(elapsed-h.window)
}
