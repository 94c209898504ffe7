package demand

import (
	"time"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// BuildUnevenTerms returns the member's offer of or request for uneven swaps, without its Content.
// donationRoom is the number of pieces that the operator's cap still lets it give.
func BuildUnevenTerms(now time.Time, header *manifest.Header, progress Progress, donationRoom int, laterPacks ...manifest.Header) wire.UnevenTerms {
	if progress.IsPaused {
		return wire.UnevenTerms{}
	}
	return uneven.Member{
		MissingCount: header.PieceCount() - progress.HeldCount, DonationRoom: donationRoom, LaterPacks: laterPacks,
		SwapRate: progress.SwapRate.BytesPerSecond / float64(header.PieceSize), MeasuredTime: progress.SwapRate.MeasuredTime,
		HasStatedHours: progress.HasStatedHours, Schedule: progress.Schedule,
	}.ComputeTerms(now, header)
}
