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

// ReadLastRate returns the mean at the last swap.
func (m *SwapMeter) ReadLastRate(header *manifest.Header) SwapRate {
	return m.ReadRate(m.lastSwap, header)
}

func computeRateWindow(header *manifest.Header) time.Duration {
	return max(header.Deadline.Sub(header.Published)/rateWindowDivisor, time.Second)
}

// EstimateShortfall returns how many pieces one-for-one swaps would leave missing at the
// deadline. It is zero after the deadline, and until the rate has been measured for long enough.
func EstimateShortfall(now time.Time, header *manifest.Header, progress Progress) int {
	return min(estimateShortfallAt(now, header, progress, header, 0), progress.MissingCount)
}

// estimateShortfallAt returns how many pieces of header's size would be missing at the deadline of due, if laterBytes are due by then too.
func estimateShortfallAt(now time.Time, header *manifest.Header, progress Progress, due *manifest.Header, laterBytes int64) int {
	target := grants.ComputeAssistTarget(due.Published, due.Deadline)
	rate, minMeasuredTime := progress.SwapRate, progress.Schedule.ComputeOnlineTime(now, target)/maxExtrapolation
	if rate.MeasuredTime <= minMeasuredTime {
		rate = progress.FormerSwapRate
	}
	if rate.MeasuredTime <= minMeasuredTime && progress.SwapRate.MeasuredTime == 0 && progress.HasPriority && !progress.TradingStart.IsZero() {
		rate = SwapRate{MeasuredTime: now.Sub(progress.TradingStart)} // A time without any swap measures a rate of zero.
	}
	if !now.Before(due.Deadline) || rate.MeasuredTime <= minMeasuredTime {
		return 0
	}
	reservedCount := header.PieceCount() - progress.HeldCount - progress.MissingCount
	download := completion.Download{
		Missing: float64(progress.MissingCount) + float64(reservedCount)/2 + float64(laterBytes)/float64(header.PieceSize), // The swaps of reserved pieces are half done.
		Rate:    rate.BytesPerSecond / float64(header.PieceSize), Schedule: progress.Schedule,
	}
	return int(math.Ceil(download.EstimateShortfall(now, target)))
}

// NeedsFullAssist reports whether the member is named for assist, and swaps would bring under 1/fullAssistDivisor of what it lacks. Its
// uplink then gains far more by acknowledging an origin's pieces, which a swap would delay.
func NeedsFullAssist(now time.Time, header *manifest.Header, progress Progress) bool {
	const fullAssistDivisor = 8
	return progress.HasPriority && fullAssistDivisor*(progress.MissingCount-EstimateShortfall(now, header, progress)) < progress.MissingCount
}

// LaterPack is a pack that waits for its turn.
type LaterPack struct {
	Header       *manifest.Header
	MissingBytes int64
}

// computeAssistClaim returns the pieces of this pack that the member asks of assist. Packs are traded one after another, so it is the largest shortfall
// of all packs that are due by any one deadline, as far as this pack can cover it. It claims nothing for a deadline that assist could not make it meet.
func computeAssistClaim(now time.Time, header *manifest.Header, progress Progress) int {
	maxCount := grants.ComputeMaxAssist(header.PieceCount(), progress.HasPriority)
	claimCount := EstimateShortfall(now, header, progress)
	if claimCount > maxCount || !now.Before(header.Deadline) {
		return 0
	}
	laterBytes, coveredBytes := int64(0), int64(maxCount)*int64(header.PieceSize)
	for _, later := range progress.LaterPacks {
		laterBytes += later.MissingBytes
		coveredBytes += int64(grants.ComputeMaxAssist(later.Header.PieceCount(), progress.HasPriority)) * int64(later.Header.PieceSize)
		if shortfall := estimateShortfallAt(now, header, progress, later.Header, laterBytes); int64(shortfall)*int64(header.PieceSize) <= coveredBytes {
			claimCount = max(claimCount, min(shortfall, maxCount, progress.MissingCount))
		}
	}
	return claimCount
}

// AreSwapsOverdue reports whether every missing piece is reserved for a swap, and the member lags, the deadline is imminent or a
// later pack that needs assist is waiting. The member then counts as stalled, so that one slow partner cannot make it late.
func AreSwapsOverdue(now time.Time, header *manifest.Header, progress Progress) bool {
	if progress.MissingCount > 0 {
		return false
	}
	isImminent := now.Before(header.Deadline) && now.After(grants.ComputeAssistTarget(header.Published, header.Deadline))
	progress.MissingCount = header.PieceCount() - progress.HeldCount
	return isImminent || progress.Lag.PieceCount > 0 || len(progress.LaterPacks) > 0 && computeAssistClaim(now, header, progress) > 0
}
