package picker

// A partner is leaving if it lacks at most leavingMissingShare of the pack, and this member lacks
// leavingRatio times as many pieces (journal/lost-origin.md).
const (
	leavingMissingShare = 0.5
	leavingRatio        = 1.5
)

// IsLeaving reports whether a partner with partnerCount of pieceCount pieces will complete, and
// stop trading, long before a member with heldCount.
func IsLeaving(partnerCount, heldCount, pieceCount int) bool {
	missingCount := float64(pieceCount - partnerCount)
	return missingCount <= leavingMissingShare*float64(pieceCount) && leavingRatio*missingCount <= float64(pieceCount-heldCount)
}

// SetOriginLost states whether no origin can replace a piece that leaves the swarm. While that is so, Pick
// ignores the file order for the pieces that only leaving partners hold.
func (p *Picker) SetOriginLost(isLost bool) { p.isOriginLost = isLost }

// sampleLeavingPieces adds to an empty sample the candidates that only leaving partners hold.
func (p *Picker) sampleLeavingPieces(partner *Holdings) {
	isLeaving := func(other *Holdings) bool { return IsLeaving(other.Count(), p.heldOrSkipped.Count(), p.held.Len()) }
	if !p.isOriginLost || p.sample.CandidateCount() > 0 || !isLeaving(partner) {
		return
	}
	var holders [][]uint64
	for _, other := range p.partners {
		if !isLeaving(other) {
			holders = append(holders, other.pieces.Words())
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
		candidates := offered[wordIndex] &^ excluded[wordIndex]
		for i := 0; i < len(holders) && candidates != 0; i++ {
			candidates &^= holders[i][wordIndex]
		}
		if candidates != 0 {
			s.Add(wordIndex, candidates)
		}
	}
}
