package demand

import (
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// Donor is what a member's offer depends on besides its Progress.
type Donor struct {
	// DonatedBytes is the total so far, and RoomBytes what the operator's cap still allows.
	DonatedBytes, RoomBytes int64
	// LaterPacks is uneven.Member.LaterPacks.
	LaterPacks []manifest.Header
}

// UnevenPlanner builds a member's offer of or request for uneven swaps of one pack. The zero value is ready.
type UnevenPlanner struct {
	donationMeter completion.RateMeter
	donatedBytes  int64
}

// BuildTerms returns the terms without their Content. It adds the rate of donations to the swap rate,
// or a donor would take the effect of its own donations for a shortfall.
func (p *UnevenPlanner) BuildTerms(now time.Time, header *manifest.Header, progress Progress, donor Donor) wire.UnevenTerms {
	if p.donationMeter.ComputeAge(now) > progress.SwapRate.MeasuredTime {
		p.donationMeter = completion.RateMeter{}
	}
	window := computeRateWindow(header)
	p.donationMeter.AddBytes(now, donor.DonatedBytes-p.donatedBytes, window)
	p.donatedBytes = donor.DonatedBytes
	if progress.IsPaused {
		return wire.UnevenTerms{}
	}
	member := uneven.Member{
		MissingCount: header.PieceCount() - progress.HeldCount,
		SwapRate:     (progress.SwapRate.BytesPerSecond + max(p.donationMeter.ReadRate(now, window), 0)) / float64(header.PieceSize),
		MeasuredTime: progress.SwapRate.MeasuredTime,
		Hours:        progress.Hours,
		DonationRoom: int(donor.RoomBytes / int64(header.PieceSize)),
		LaterPacks:   donor.LaterPacks,
	}
	return member.ComputeTerms(now, header)
}
