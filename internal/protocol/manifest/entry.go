package manifest

import (
	"time"

	"pollen/internal/protocol/merkle"
)

const (
	// minEntryPieceSize is well above an origin's egress for all the seeds of one member.
	minEntryPieceSize = 64 << 10
	// With fewer than minEntryPieceCount pieces, every partner is too close to completion to barter.
	minEntryPieceCount = 64
	// minEntrySaving is the egress time from which entry swaps, which take minutes to reach a large audience, are worth it.
	minEntrySaving = 5 * time.Minute
	// The time of a barter grows with the piece, like the queue at an origin. So a piece counts as at most
	// maxQueuedPieceSize in that queue, at which a barter takes a tenth of minEntrySaving.
	maxQueuedPieceSize = 256 << 10
)

// UsesEntrySwaps reports whether memberCount members barter for their first pieces, because an origin
// with budgetRate bytes per second would take too long for those beyond one copy, or for those of half of the members (journal/entry-swaps.md).
func (h Header) UsesEntrySwaps(memberCount int, budgetRate float64) bool {
	canBarter := h.PieceSize >= minEntryPieceSize && h.PieceCount() >= minEntryPieceCount
	extraBytes := int64(memberCount-h.PieceCount()) * int64(h.PieceSize)
	medianQueueBytes := int64(memberCount/2) * int64(min(h.PieceSize, maxQueuedPieceSize))
	return canBarter && exceedsEntrySaving(max(extraBytes, medianQueueBytes), budgetRate)
}

// CountFragments returns the number of fragments of a piece, or zero if it is too short to be bartered.
func (h Header) CountFragments(pieceIndex int) int {
	if h.PieceSize < minEntryPieceSize || h.PieceLength(pieceIndex) != h.PieceSize {
		return 0
	}
	return h.PieceSize / merkle.FragmentSize
}

// chooseEntryPieceSize is ChoosePieceSize, but does not shrink the pieces for members that would then barter, unless
// the origin would give all of them a small piece within twice minEntrySaving.
func chooseEntryPieceSize(packSize int64, memberCount int, budgetRate float64) int {
	smallSize, large := ChoosePieceSize(packSize, memberCount), Header{TotalSize: packSize, PieceSize: ChoosePieceSize(packSize, 0)}
	if large.UsesEntrySwaps(memberCount, budgetRate) && exceedsEntrySaving(int64(memberCount)*int64(smallSize)/2, budgetRate) {
		return large.PieceSize
	}
	return smallSize
}

func exceedsEntrySaving(byteCount int64, budgetRate float64) bool {
	return budgetRate > 0 && float64(byteCount) >= minEntrySaving.Seconds()*budgetRate
}
