package sim

import (
	"cmp"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
)

func (s *swarm) countMissing(m *member) int { return s.pieceCount - m.heldOrReserved.Count() }

// updateReserve reads the holdings of other members. A member learns at once that it has lost every origin.
func (s *swarm) updateReserve(m *member) {
	isOriginLost := m.findPrimaryOrigin() == nil
	for index := 0; isOriginLost && index < len(m.links); index++ {
		l := m.links[index]
		pieces := l.partner.announced
		canSwap := len(l.queue) > 0 || hasExtraPiece(pieces, m.heldOrReserved) && hasExtraPiece(m.announced, pieces)
		l.record.SetNeed(pieces.Words(), s.pieceCount-pieces.Count(), canSwap)
	}
	m.partners.UpdateReserve(toTime(s.now), partners.ReserveTerms{
		IsOriginLost: isOriginLost, Held: m.held, MissingCount: s.countMissing(m), TimeLeft: s.plan.Deadline() - s.now,
	})
}

// hasExtraPiece reports whether offered has a piece outside excluded.
func hasExtraPiece(offered, excluded *bitmap.Bitmap) bool {
	return picker.FindUnheld(offered, [][]uint64{excluded.Words()}).Count() > 0
}

func (s *swarm) countAllowedSwaps(l *link) int {
	return l.owner.partners.CountAllowedSwaps(l.record, s.countMissing(l.owner))
}

// getOffered returns the pieces that the partner announces to the owner.
func (l *link) getOffered() *bitmap.Bitmap {
	return cmp.Or(l.partner.partners.GetOffer(l.reverse.record), l.partner.announced)
}

// reserveLeavingPieces queues up to pieceCount pieces that only leaving partners hold, if the owner has lost
// every origin, and returns their number. It leaves the candidates for the other pieces in sample.
func (s *swarm) reserveLeavingPieces(l *link, sample *picker.PieceSample, choice picker.Choice, pieceCount int) int {
	m, queueLength := l.owner, len(l.queue)
	isLeaving := func(other *link) bool {
		return picker.IsLeaving(other.partner.announced.Count(), m.held.Count(), s.pieceCount)
	}
	if !isLeaving(l) || m.findPrimaryOrigin() != nil {
		return 0
	}
	var holders [][]uint64
	for _, other := range m.links {
		if !isLeaving(other) {
			holders = append(holders, other.partner.announced.Words())
		}
	}
	sample.Reset()
	sample.AddUnheld(pieceCount, holders, choice)
	l.enqueuePieces(sample.SelectRarest(nil, pieceCount, m.holders, m.random))
	reservedCount := len(l.queue) - queueLength
	l.sampleCandidates(sample, pieceCount-reservedCount)
	return reservedCount
}
