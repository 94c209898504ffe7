package picker

import (
	"cmp"

	"pollen/internal/protocol/bitmap"
)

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

// isShortOfPayment reports whether the origin is lost and this peer has few pieces left that partner lacks. It must then take
// rare ones instead of the next in its order: once its partners hold all that it has, nothing gives it another.
func (p *Picker) isShortOfPayment(partner *Holdings) bool {
	const minPaymentCount = 16
	return p.isOriginLost && partner.neededCount > 0 && partner.neededCount < min(partner.pickableCount/2, minPaymentCount)
}

func (p *Picker) isLeaving(partner *Holdings) bool {
	return IsLeaving(partner.Count(), p.heldOrSkipped.Count(), p.held.Len())
}

// IsOutlastedBy reports whether this peer is a leaving partner of partner.
func (p *Picker) IsOutlastedBy(partner *Holdings) bool {
	return IsLeaving(p.heldOrSkipped.Count(), partner.Count(), p.held.Len())
}

// A peer has too few partners to tell a piece that is about to leave the swarm from one that they happen to lack.
// So while the origin is lost, each tells its partners of its retained pieces: those that it or a partner that is not leaving holds.

// ListRetainedPieces returns those of this peer.
func (p *Picker) ListRetainedPieces() *bitmap.Bitmap {
	retained := p.held.Clone()
	for _, partner := range p.partners {
		if !p.isLeaving(partner) {
			retained = retained.Union(partner.pieces)
		}
	}
	return retained
}

// SetRetainedPieces takes ownership of pieces, which partner has announced. It is an unverified claim.
func (h *Holdings) SetRetainedPieces(pieces *bitmap.Bitmap) { h.retained = pieces }

// ListOutlastingPieces returns the pieces that the partners which outlast this peer retain, or nil unless one has announced those.
// The peer announces them to those partners in place of its own retained pieces, which will leave with it.
func (p *Picker) ListOutlastingPieces() (pieces *bitmap.Bitmap) {
	for _, partner := range p.partners {
		if partner.retained != nil && p.IsOutlastedBy(partner) {
			pieces = cmp.Or(pieces, partner.retained).Union(partner.retained).Union(partner.pieces)
		}
	}
	return pieces
}

// CountEndangered returns how many held pieces no partner that outlasts this peer retains. It is zero unless one has announced those.
func (p *Picker) CountEndangered() int {
	return p.held.Difference(cmp.Or(p.ListOutlastingPieces(), p.held)).Count()
}

// PickEndangered is Pick for the file table and for the pieces of a leaving partner that no other partner retains, while the origin is lost.
func (p *Picker) PickEndangered(partner *Holdings) (piece int, ok bool) {
	if !p.isOriginLost {
		return 0, false
	}
	p.sampleTable(partner)
	p.sampleLeavingPieces(partner, true)
	return p.reserveRarest(p.holders)
}

// sampleLeavingPieces adds to an empty sample the candidates that only leaving partners hold, or with usesRetained that no other retains either.
func (p *Picker) sampleLeavingPieces(partner *Holdings, usesRetained bool) {
	if !p.isOriginLost || p.sample.CandidateCount() > 0 || !p.isLeaving(partner) {
		return
	}
	var holders [][]uint64
	for _, other := range p.partners {
		if p.isLeaving(other) {
			continue
		}
		if holders = append(holders, other.pieces.Words()); usesRetained && other.retained != nil {
			holders = append(holders, other.retained.Words())
		}
	}
	choice := p.buildChoice(partner.pieces, p.excluded)
	if usesRetained && partner.retained != nil { // It keeps only a few swaps for each piece that it knows to be endangered.
		p.sample.AddUnheld(1, append(holders, partner.retained.Words()), choice)
	}
	if p.sample.CandidateCount() == 0 {
		p.sample.AddUnheld(1, holders, choice)
	}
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
