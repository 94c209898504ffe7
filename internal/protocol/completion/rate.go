package completion

import (
	"math"
	"time"
)

const minMeasurementSeconds = 0.1

// RateMeter is an exponentially weighted mean of a rate in bytes per second. The first AddBytes
// only starts the measurement.
type RateMeter struct {
	started, updated time.Time
	bytes, seconds   float64 // both decay, so a young meter is not biased to zero
}

// AddBytes records that byteCount bytes have arrived since the last call. window is the time constant.
func (m *RateMeter) AddBytes(now time.Time, byteCount int64, window time.Duration) {
	if m.started.IsZero() {
		m.started = now
	} else {
		elapsed := max(now.Sub(m.updated), 0).Seconds()
		decay := math.Exp(-elapsed / window.Seconds())
		m.bytes = m.bytes*decay + float64(byteCount)
		m.seconds = m.seconds*decay + elapsed
	}
	m.updated = now
}

// ReadRate returns the mean at now.
func (m *RateMeter) ReadRate(now time.Time, window time.Duration) float64 {
	current := *m
	current.AddBytes(now, 0, window)
	// The first two pieces can arrive at the same moment.
	return current.bytes / max(current.seconds, minMeasurementSeconds)
}

// ComputeAge returns the time from the start of the measurement to now, or zero before it.
func (m *RateMeter) ComputeAge(now time.Time) time.Duration {
	if m.started.IsZero() {
		return 0
	}
	return now.Sub(m.started)
}
