package download

import (
	"slices"

	"pollen/internal/protocol/wire"
)

// A pair's log is sequential, so a piece that this member owes and no longer has, as after the member has moved its
// file away, blocks all swaps of that pair. It is therefore fetched before any other: from a partner, or else from an origin.

// awaitOwedPieces follows a failed read of an owed piece. It must not be called by the engine's events.
func (s *swarm) awaitOwedPieces() {
	if s.config.FindOwedPieces == nil {
		return
	}
	owed, _ := s.config.FindOwedPieces(s.config.Header)
	absent := slices.Collect(owed.Difference(s.store.Held()).All())
	s.config.Engine.Submit(func() {
		s.owedPieces = absent
		s.publishProgress()
		s.notifyStatusChange()
	})
}

// IsAwaited implements trade.OwingPolicy.
func (s *swarm) IsAwaited(piece wire.PieceID) bool {
	return slices.Contains(s.listAwaitedPieces(), piece.PackIndex())
}

func (s *swarm) listAwaitedPieces() []int {
	s.owedPieces = slices.DeleteFunc(s.owedPieces, s.picker.HeldOrSkipped().Has)
	return s.owedPieces
}

// reserveAwaitedPiece reserves an awaited piece that p holds.
func (p *partner) reserveAwaitedPiece() (piece int, ok bool) {
	for _, piece := range p.swarm.listAwaitedPieces() {
		if p.holdings.Has(piece) && p.swarm.picker.Reserve(piece) {
			return piece, true
		}
	}
	return 0, false
}

// listUnobtainablePieces returns the awaited pieces that are not reserved, and that no partner can swap.
func (s *swarm) listUnobtainablePieces() []int {
	return slices.DeleteFunc(slices.Clone(s.listAwaitedPieces()), func(piece int) bool {
		return s.picker.IsReserved(piece) || slices.ContainsFunc(s.partners, func(p *partner) bool {
			return p.holdings != nil && p.holdings.Has(piece) && p.holdings.NeededCount() > 0
		})
	})
}
