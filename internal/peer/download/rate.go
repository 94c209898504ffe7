package download

import (
	"math"
	"time"
)

const minMeasurementSeconds = 0.1

// rateMeter is an exponentially weighted mean of a rate in bytes per second.
type rateMeter struct {
	updated        time.Time
	bytes, seconds float64 // both decay, so a young meter is not biased to zero
}

func (m *rateMeter) addBytes(now time.Time, byteCount int64, window time.Duration) {
	if !m.updated.IsZero() {
		elapsed := max(now.Sub(m.updated), 0).Seconds()
		decay := math.Exp(-elapsed / window.Seconds())
		m.bytes = m.bytes*decay + float64(byteCount)
		m.seconds = m.seconds*decay + elapsed
	}
	m.updated = now
}

func (m *rateMeter) readRate(now time.Time, window time.Duration) float64 {
	current := *m
	current.addBytes(now, 0, window)
	// The first two pieces can arrive at the same moment.
	return current.bytes / max(current.seconds, minMeasurementSeconds)
}
