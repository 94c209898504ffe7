package picker

import "pollen/internal/protocol/bitmap"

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

// FindUnheld returns the part of pieces that none of holders contains. Each holder is the Words of a bitmap.
func FindUnheld(pieces *bitmap.Bitmap, holders [][]uint64) *bitmap.Bitmap {
	unheld := bitmap.New(pieces.Len())
	for wordIndex, word := range pieces.Words() {
		unheld.SetWord(wordIndex, removeHeld(word, wordIndex, holders))
	}
	return unheld
}

func removeHeld(word uint64, wordIndex int, holders [][]uint64) uint64 {
	for i := 0; i < len(holders) && word != 0; i++ {
		word &^= holders[i][wordIndex]
	}
	return word
}

// Words returns the partner's pieces as a holder. The caller must not modify the result.
func (h *Holdings) Words() []uint64 { return h.pieces.Words() }

// PeakCount returns the most pieces that the partner has announced at once. A leaving one withdraws those that others hold.
func (h *Holdings) PeakCount() int { return max(h.formerPeakCount, h.Count()) }

// SetOriginLost states whether no origin can replace a piece that leaves the swarm. While that is so, Pick
// ignores the file order for the pieces that only leaving partners hold.
func (p *Picker) SetOriginLost(isLost bool) { p.isOriginLost = isLost }

// sampleLeavingPieces adds to an empty sample the candidates that only leaving partners hold.
func (p *Picker) sampleLeavingPieces(partner *Holdings) {
	isLeaving := func(other *Holdings) bool { return IsLeaving(other.PeakCount(), p.heldOrSkipped.Count(), p.held.Len()) }
	if !p.isOriginLost || p.sample.CandidateCount() > 0 || !isLeaving(partner) {
		return
	}
	var holders [][]uint64
	for _, other := range p.partners {
		if !isLeaving(other) {
			holders = append(holders, other.Words())
		}
	}
	p.sample.AddUnheld(1, holders, p.buildChoice(partner.pieces, p.excluded))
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
