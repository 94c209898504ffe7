package download

import "pollen/internal/protocol/wire"

// MeasurePadding implements trade.PaddedStorage.
func (s *swarm) MeasurePadding(piece wire.PieceID) int {
	return s.store.MeasurePadding(piece.PackIndex())
}
