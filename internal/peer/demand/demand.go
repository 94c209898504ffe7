// Package demand decides what a member requests from an origin or from donors, and when.
//
// It performs no I/O and reads no clock, so the product and the simulator run the
// same code. No type is safe for concurrent use, and none has durable state.
package demand

import (
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

// Progress is a snapshot of a member's download of one pack.
type Progress struct {
	// HeldCount includes the pieces of Skipped, which the member does not fetch. That may be nil.
	HeldCount int
	Skipped   *bitmap.Bitmap
	// MissingTableCount is positive while the member fetches only the file table, and counts its missing pieces.
	MissingTableCount int
	// PreferredFirst and PreferredEnd are the next pieces of a player, or else the results of picker.Picker.FindPreferredRange.
	PreferredFirst, PreferredEnd int
	// MissingCount counts the pieces that are neither held nor reserved.
	MissingCount int
	// IsStarved reports that no partner can swap with the member and that looking
	// for one has not helped.
	IsStarved bool
	// IsOwing reports that a pair cannot trade until the origin sends a piece which the member owes and has lost.
	IsOwing      bool
	PartnerCount int
	// HasOpenSwaps reports that a piece is reserved for a swap.
	HasOpenSwaps bool
	// UploadRate is in bytes per second, zero if unknown.
	UploadRate int64
	// ProjectedFinish is when the pack would be complete at the current rate, zero if unknown.
	ProjectedFinish time.Time
	SwapRate        SwapRate
	// FormerSwapRate is the last one of an earlier pack, or zero. It stands in until SwapRate has been measured for long enough.
	FormerSwapRate SwapRate
	// TradingStart is since when the member could have swapped, or zero.
	TradingStart time.Time
	// Schedule holds the absences that the member has stated.
	Schedule completion.Schedule
	// Hours predicts the member's online time.
	Hours presence.Model
	// HasPriority reports that the catalog names the member for assist.
	HasPriority bool
	// Ticket is the coordinator's latest confirmation of a shortfall.
	Ticket wire.ShortfallTicket
	// LaterPacks are the incomplete packs that the member trades after this one, earliest deadline first.
	LaterPacks []LaterPack
	// MatchedShare is the part of the budget that matched rescue may take, for a pack of MemberCount members.
	MatchedShare float64
	MemberCount  int
	// IsFirstCopyOver reports that the origin has stated that it has assigned its part of the first copy.
	IsFirstCopyOver bool
	// GrantedCount counts the pieces from origins, before HeldCount does.
	GrantedCount int
	// MayUploadFaster reports that no upload to an origin has confirmed UploadRate, which may come from a probe over a lossy path.
	MayUploadFaster bool
	// IsViewer reports that a live stream goes before the pack on the uplink.
	IsViewer bool
	// IsEdition reports that the pack is a smaller edition, which is only there to meet the deadline.
	IsEdition bool
	// Lag is the latest result of LagMeter.MeasureLag.
	Lag Lag
	// HasDeltaBase reports that an earlier version may have blocks of missing pieces.
	HasDeltaBase bool
	// MayBarter reports that the member expects its first pieces from entry swaps.
	MayBarter bool
	// IsPaused reports that the member cannot store pieces at present.
	IsPaused bool
}

// Build returns the demand for one origin, without its Content and Candidates. Only the
// primary origin is asked for pieces. A stalled member counts reserved pieces as missing.
func Build(now time.Time, header *manifest.Header, progress Progress, isStalled, isPrimary bool) wire.PackDemand {
	if progress.MissingTableCount > 0 {
		return wire.PackDemand{UploadRate: progress.UploadRate, MissingCount: progress.MissingTableCount, IsStarved: isPrimary, NeedsOnlyTable: true}
	}
	pieceCount := header.PieceCount()
	if isStalled {
		progress.IsStarved, progress.MissingCount = true, pieceCount-progress.HeldCount
	}
	demand := wire.PackDemand{UploadRate: progress.UploadRate, MissingCount: progress.MissingCount}
	if progress.MissingCount == 0 || !isPrimary {
		return demand
	}
	if progress.MayBarter {
		demand.IsBartering = true
		return demand
	}
	demand.IsEmpty = progress.MissingCount == pieceCount
	demand.IsStarved = (progress.IsStarved || progress.IsOwing) && !demand.IsEmpty
	demand.IsOwing = progress.IsOwing && demand.IsStarved
	demand.Lag, demand.SlowLag, demand.DeadlineLag = progress.Lag.PieceCount, progress.Lag.SlowCount, progress.Lag.DeadlineCount
	demand.IsAtRisk = progress.Lag.IsAtRisk
	if shortfall := computeAssistClaim(now, header, progress); shortfall > 0 {
		demand.Shortfall, demand.Ticket = shortfall, progress.Ticket
	}
	return demand
}
