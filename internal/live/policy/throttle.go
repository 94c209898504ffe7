package policy

import (
	"math"
	"time"
)

const (
	// MinPackRate, in blocks per second, lets the agreed pack swaps finish.
	MinPackRate = 2
	// The factors are applied eight times per chunk.
	packRateDecrease = 0.75
	packRateIncrease = 1.05
)

// PackThrottle limits the pack upload of a member that also watches a stream. Priority
// in the pacer is not enough: once the pack has filled the router's queue, the sparse
// live connections lose packets and wait. The zero value has no limit.
type PackThrottle struct {
	limit      float64 // blocks per second
	blockCount int
	updatedAt  time.Duration
}

// CountBlock records that one block of the pack is sent.
func (t *PackThrottle) CountBlock() { t.blockCount++ }

// UpdateLimit returns the limit in blocks per second, or math.MaxFloat64 for none. It
// falls while the picker's swaps are slow and rises otherwise.
func (t *PackThrottle) UpdateLimit(picker *Picker) float64 {
	if t.limit == 0 || !picker.IsActive() {
		t.limit, t.blockCount, t.updatedAt = math.MaxFloat64, 0, picker.now
	}
	elapsed := picker.now - t.updatedAt
	if elapsed < picker.parameters.ChunkDuration/8 {
		return t.limit
	}
	if picker.latency > picker.parameters.OverdueTimeout/4+2*picker.parameters.RoundInterval {
		t.limit = max(MinPackRate, packRateDecrease*min(t.limit, float64(t.blockCount)/elapsed.Seconds()))
	} else {
		t.limit = min(packRateIncrease*t.limit, math.MaxFloat64)
	}
	t.blockCount, t.updatedAt = 0, picker.now
	return t.limit
}
