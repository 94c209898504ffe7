package download

import "pollen/internal/protocol/wire"

// ReadProof implements trade.RangeStorage.
func (s *swarm) ReadProof(piece wire.PieceID, buffer []byte) (proof []byte, length int, err error) {
	proof, err = s.store.ReadProof(piece.PackIndex(), buffer)
	return proof, s.config.Header.PieceLength(piece.PackIndex()), s.explainReadError(piece.PackIndex(), err)
}

// ReadBlocks implements trade.RangeStorage.
func (s *swarm) ReadBlocks(piece wire.PieceID, blockIndex int, data []byte) bool {
	return s.store.ReadBlocks(piece.PackIndex(), blockIndex, data)
}
