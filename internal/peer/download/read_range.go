package download

import "pollen/internal/protocol/wire"

// ReadRange implements trade.RangeStorage.
func (s *swarm) ReadRange(piece wire.PieceID, offset int, data []byte) error {
	return s.store.ReadRange(piece.PackIndex(), offset, data)
}
