package picker

import (
	"math/bits"

	"pollen/internal/protocol/bitmap"
)

// A member is leaving another behind if it lacks at most leavingMissingShare of the pack, and the other lacks
// leavingRatio times as many pieces (journal/lost-origin.md).
const (
	leavingMissingShare = 0.5
	leavingRatio        = 1.5
)

// IsLeaving reports whether a member with heldCount of pieceCount pieces will complete, and
// stop trading, long before one with otherCount.
func IsLeaving(heldCount, otherCount, pieceCount int) bool {
	missingCount := float64(pieceCount - heldCount)
	return missingCount <= leavingMissingShare*float64(pieceCount) && leavingRatio*missingCount <= float64(pieceCount-otherCount)
}

// CountUnheld returns the number of pieces that none of holders contains, or 0 without a holder.
func CountUnheld(pieces *bitmap.Bitmap, holders [][]uint64) (pieceCount int) {
	for wordIndex := 0; wordIndex < len(pieces.Words()) && len(holders) > 0; wordIndex++ {
		pieceCount += bits.OnesCount64(removeHeld(pieces.Words()[wordIndex], wordIndex, holders))
	}
	return pieceCount
}

func removeHeld(word uint64, wordIndex int, holders [][]uint64) uint64 {
	for i := 0; i < len(holders) && word != 0; i++ {
		word &^= holders[i][wordIndex]
	}
	return word
}

// CountLeavingPieces returns the number of held pieces that all of the partners lack which this member is
// leaving behind. It is 0 while an origin can replace them.
func (p *Picker) CountLeavingPieces() int {
	if !p.isOriginLost {
		return 0
	}
	return CountUnheld(p.held, p.listHolders(func(other *Holdings) bool { return IsLeaving(p.heldOrSkipped.Count(), other.Count(), p.held.Len()) }))
}

func (p *Picker) listHolders(isIncluded func(*Holdings) bool) (holders [][]uint64) {
	for _, partner := range p.partners {
		if isIncluded(partner) {
			holders = append(holders, partner.pieces.Words())
		}
	}
	return holders
}

// SetOriginLost states whether no origin can replace a piece that leaves the swarm. While that is so, Pick
// ignores the file order for the pieces that only leaving partners hold.
func (p *Picker) SetOriginLost(isLost bool) { p.isOriginLost = isLost }

// sampleLeavingPieces adds to an empty sample the candidates that only leaving partners hold.
func (p *Picker) sampleLeavingPieces(partner *Holdings) {
	isStaying := func(other *Holdings) bool { return !IsLeaving(other.Count(), p.heldOrSkipped.Count(), p.held.Len()) }
	if p.isOriginLost && p.sample.CandidateCount() == 0 && !isStaying(partner) {
		p.sample.AddUnheld(1, p.listHolders(isStaying), p.buildChoice(partner.pieces, p.excluded))
	}
}

// AddUnheld adds the candidates, for a choice of pieceCount pieces, that none of holders contains.
// It reads the whole bitmap if there are few.
func (s *PieceSample) AddUnheld(pieceCount int, holders [][]uint64, choice Choice) {
	offered, excluded := choice.Offered.Words(), choice.Excluded.Words()
	start := choice.Random.IntN(len(offered))
	for offset := 0; offset < len(offered) && !s.IsSufficient(pieceCount); offset++ {
		wordIndex := (start + offset) % len(offered)
		if candidates := removeHeld(offered[wordIndex]&^excluded[wordIndex], wordIndex, holders); candidates != 0 {
			s.Add(wordIndex, candidates)
		}
	}
}
