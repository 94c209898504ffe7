package sim

import (
	"slices"

	"pollen/internal/peer/picker"
	"pollen/internal/scenario"
)

// newFileOrder returns the order of a starting member, which is nil for the other policies.
func (s *swarm) newFileOrder(m *member) *picker.FileOrder {
	if s.plan.Scenario.Policy.PieceChoice != scenario.PieceChoiceFiles {
		return nil
	}
	return picker.NewFileOrder(s.header, s.files, s.fileRanks, m.held, m.random)
}

// rankPieces returns the order of the origins' first copy, which is random for the other policies.
func (s *swarm) rankPieces() []uint8 {
	if s.plan.Scenario.Policy.PieceChoice != scenario.PieceChoiceFiles {
		return nil
	}
	return s.header.RankPieces(s.files, s.fileRanks)
}

// reservePieces appends pieceCount pieces to the queue of l. The sample of side has at least as many.
func (s *swarm) reservePieces(l *link, buffers *choiceBuffers, side, pieceCount int) {
	m, sample := l.owner, &buffers.samples[side]
	choice := picker.Choice{Held: m.held, Excluded: m.heldOrReserved, Offered: l.partner.announced, Random: m.random}
	holders := m.holders
	if s.plan.Scenario.Policy.PieceChoice == scenario.PieceChoiceRandom {
		holders = nil
	}
	l.queue = slices.Grow(l.queue, pieceCount)
	queueLength := len(l.queue) + pieceCount
	pieceCount -= s.reserveLeavingPieces(l, sample, choice, pieceCount)
	rarestCount := pieceCount - m.fileOrder.CountOrderedPicks(pieceCount, buffers.possibleCounts[side], buffers.possibleCounts[1-side], m.random)
	if s.picksRarest(m) {
		rarestCount = pieceCount
	}
	if rarestCount > 0 {
		buffers.selection = sample.SelectRarest(buffers.selection[:0], rarestCount, holders, m.random)
		l.enqueuePieces(buffers.selection)
	}
	sample.Reset()
	for len(l.queue) < queueLength {
		sample.AddEarliestFiles(queueLength-len(l.queue), m.fileOrder, choice)
		buffers.selection = sample.SelectRarest(buffers.selection[:0], queueLength-len(l.queue), holders, m.random)
		l.enqueuePieces(buffers.selection)
	}
}

// picksRarest reports whether m is at its final pieces, and far ahead of a partner.
func (s *swarm) picksRarest(m *member) bool {
	return s.countMissing(m) < m.partners.CountFinalPieces() && m.fileOrder.IsOptional() && slices.ContainsFunc(m.links, func(l *link) bool {
		return picker.IsLeaving(m.held.Count(), l.partner.announced.Count(), s.pieceCount)
	})
}

func (l *link) enqueuePieces(selection []picker.PieceWord) {
	for _, word := range selection {
		l.owner.heldOrReserved.SetWord(word.Index, word.Mask)
	}
	for piece := range picker.IteratePieces(selection) {
		l.queue = append(l.queue, int32(piece))
	}
}
