// Package demand decides what a member requests from an origin, and when.
//
// It performs no I/O and reads no clock, so the product and the simulator run the
// same code. No type is safe for concurrent use, and none has durable state.
package demand

import (
	"math"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// deadlineMargin is the share of the time to the deadline that a projection leaves unused.
const deadlineMargin = 0.02

// Progress is a snapshot of a member's download of one pack.
type Progress struct {
	// HeldCount includes the pieces of Skipped, which the member does not fetch. That may be nil.
	HeldCount int
	Skipped   *bitmap.Bitmap
	// PreferredFirst and PreferredEnd are the results of picker.Picker.FindPreferredRange.
	PreferredFirst, PreferredEnd int
	// MissingCount counts the pieces that are neither held nor reserved.
	MissingCount int
	// IsStarved reports that no partner can swap with the member and that looking
	// for one has not helped.
	IsStarved    bool
	PartnerCount int
	// UploadRate is in bytes per second, zero if unknown.
	UploadRate int64
	// ProjectedFinish is when trading alone would complete the pack, zero if unknown.
	ProjectedFinish time.Time
	// IsPaused reports that the member cannot store pieces at present.
	IsPaused bool
}

// Build returns the demand for one origin, without its Content and Candidates. Only the
// primary origin is asked for pieces. A stalled member counts reserved pieces as missing.
func Build(now time.Time, header *manifest.Header, progress Progress, isStalled, isPrimary bool) wire.PackDemand {
	pieceCount := header.PieceCount()
	if isStalled {
		progress.IsStarved, progress.MissingCount = true, pieceCount-progress.HeldCount
	}
	demand := wire.PackDemand{UploadRate: progress.UploadRate, MissingCount: progress.MissingCount}
	if progress.MissingCount == 0 || !isPrimary {
		return demand
	}
	demand.IsEmpty = progress.MissingCount == pieceCount
	demand.IsStarved = progress.IsStarved && !demand.IsEmpty
	shortfall := computeShortfall(now, header.Published, header.Deadline, progress.ProjectedFinish, progress.MissingCount)
	if shortfall <= superseed.ComputeMaxAssist(pieceCount) {
		demand.Shortfall = shortfall
	}
	return demand
}

// computeShortfall returns how many of its missingCount pieces a member needs
// from the origin in order to meet deadline, if trading alone would finish at
// projectedFinish. It is zero in the first half of the time from start to
// deadline, when projections are unreliable, and if a time is unknown.
func computeShortfall(now, start, deadline, projectedFinish time.Time, missingCount int) int {
	remaining := deadline.Sub(now)
	if remaining <= 0 || remaining > now.Sub(start) || !projectedFinish.After(now) {
		return 0
	}
	tradedShare := (1 - deadlineMargin) * remaining.Seconds() / projectedFinish.Sub(now).Seconds()
	return int(math.Ceil(float64(missingCount) * max(1-tradedShare, 0)))
}
