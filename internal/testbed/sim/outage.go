package sim

import (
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
		canSwap := len(l.queue) > 0 || hasExtraPiece(l.partner.announced, m.heldOrReserved) && hasExtraPiece(m.announced, l.partner.announced)
		l.record.SetNeed(s.pieceCount-l.partner.announced.Count(), canSwap)
	}
	m.partners.UpdateReserve(toTime(s.now), partners.ReserveTerms{IsOriginLost: isOriginLost, MissingCount: s.countMissing(m), TimeLeft: s.plan.Deadline() - s.now})
}

// hasExtraPiece reports whether offered has a piece outside excluded.
func hasExtraPiece(offered, excluded *bitmap.Bitmap) bool {
	for index, word := range offered.Words() {
		if word&^excluded.Words()[index] != 0 {
			return true
		}
	}
	return false
}

func (s *swarm) countAllowedSwaps(l *link) int {
	return l.owner.partners.CountAllowedSwaps(l.record, s.countMissing(l.owner))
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
