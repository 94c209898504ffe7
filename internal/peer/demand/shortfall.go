package demand

import (
	"math"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
)

const (
	// rateWindowDivisor relates the averaging time of the swap rate to the time from publication
	// to the deadline. An error of 1% in the rate is as large as a typical shortfall.
	rateWindowDivisor = 12
	// maxExtrapolation is how many times longer than its measurement a rate is assumed to last.
	maxExtrapolation = 16
	// minSwapGap is longer than the time between two swaps on a slow link.
	minSwapGap = time.Minute
)

// SwapMeter measures the rate at which swaps, and not grants, bring a member pieces.
type SwapMeter struct {
	meter    completion.RateMeter
	lastSwap time.Time
}

// SwapRate is the reading of a SwapMeter. The zero value is unknown.
type SwapRate struct {
	BytesPerSecond float64
	// MeasuredTime is the time since the first swap.
	MeasuredTime time.Duration
}

// AddBytes records that swaps of byteCount bytes have completed. After a long gap, such as a pause or
// an outage, it starts a new measurement.
func (m *SwapMeter) AddBytes(now time.Time, header *manifest.Header, byteCount int64) {
	window := computeRateWindow(header)
	if now.Sub(m.lastSwap) > max(window/maxExtrapolation, minSwapGap) {
		m.meter = completion.RateMeter{}
	}
	m.meter.AddBytes(now, byteCount, window)
	m.lastSwap = now
}

// ReadRate returns the mean at now.
func (m *SwapMeter) ReadRate(now time.Time, header *manifest.Header) SwapRate {
	return SwapRate{m.meter.ReadRate(now, computeRateWindow(header)), m.meter.ComputeAge(now)}
}

func computeRateWindow(header *manifest.Header) time.Duration {
	return max(header.Deadline.Sub(header.Published)/rateWindowDivisor, time.Second)
}

// EstimateShortfall returns how many pieces one-for-one swaps would leave missing at the
// deadline. It is zero after the deadline, and until the rate has been measured for long enough.
func EstimateShortfall(now time.Time, header *manifest.Header, progress Progress) int {
	target := grants.ComputeAssistTarget(header.Published, header.Deadline)
	if !now.Before(header.Deadline) || progress.SwapRate.MeasuredTime <= progress.Schedule.ComputeOnlineTime(now, target)/maxExtrapolation {
		return 0
	}
	reservedCount := header.PieceCount() - progress.HeldCount - progress.MissingCount
	download := completion.Download{
		Missing: float64(progress.MissingCount) + float64(reservedCount)/2, // Their swaps are half done.
		Rate:    progress.SwapRate.BytesPerSecond / float64(header.PieceSize), Schedule: progress.Schedule,
	}
	return min(int(math.Ceil(download.EstimateShortfall(now, target))), progress.MissingCount)
}

// AreSwapsOverdue reports whether the deadline is imminent and every missing piece is reserved for a
// swap. The member then counts as stalled, so that one slow partner cannot make it late.
func AreSwapsOverdue(now time.Time, header *manifest.Header, progress Progress) bool {
	return progress.MissingCount == 0 && now.Before(header.Deadline) && now.After(grants.ComputeAssistTarget(header.Published, header.Deadline))
}
