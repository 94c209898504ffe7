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
	rate   float64 // bytes per second
	window time.Duration
	start  time.Time
	// startBytes is the most that may have been spent at start.
	startBytes int64
	// samples has one that is at least a window old, if there is any, and all later ones.
	samples []sample
	// minOffset is the least of sentBytes − admissionShare × rate × time, over the instants before samples[1].
	minOffset float64
}

// sample has a lower bound of the bytes that were sent until time, which counts from history.start.
type sample struct {
	time      time.Duration
	sentBytes int64
}

func newHistory(bytesPerSecond int64, now time.Time, sentBytes, startBytes int64) history {
	return history{
		rate: float64(bytesPerSecond), window: ComputeLimits(bytesPerSecond).Window, start: now, startBytes: startBytes,
		samples: []sample{{0, sentBytes}}, minOffset: math.Inf(1),
	}
}

// recordCount takes a lower bound of the bytes sent until now.
func (h *history) recordCount(now time.Time, sentBytes int64) {
	elapsed := now.Sub(h.start)
	if elapsed-h.samples[len(h.samples)-1].time >= h.window/samplesPerWindow {
		h.samples = append(h.samples, sample{elapsed, sentBytes})
	}
	for ; len(h.samples) > 1 && h.samples[1].time <= elapsed-h.window; h.samples = h.samples[1:] {
		h.minOffset = min(h.minOffset, float64(h.samples[0].sentBytes)-admissionShare*h.rate*h.samples[1].time.Seconds())
	}
}

// computeAdmissionBound returns the count up to which bytes may be sent or reserved at now, after recordCount. In the first
// window it assumes that a former process or rate has used all that a Bucket allows.
func (h *history) computeAdmissionBound(now time.Time) int64 {
	elapsed := now.Sub(h.start)
	if elapsed < h.window {
		return h.startBytes + int64(refillShare*h.rate*elapsed.Seconds())
	}
	rate := admissionShare * h.rate
	return int64(min(h.minOffset+rate*elapsed.Seconds(), float64(h.samples[0].sentBytes)+rate*h.window.Seconds()))
}

// computeResetBound is computeAdmissionBound for resetShare.
func (h *history) computeResetBound(now time.Time) int64 {
	return h.computeAdmissionBound(now) + int64((resetShare-admissionShare)*h.rate*h.window.Seconds())
}
