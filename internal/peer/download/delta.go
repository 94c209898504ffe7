package download

import (
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// HasDeltaBase implements trade.DeltaStorage.
func (s *swarm) HasDeltaBase(piece wire.PieceID) bool { return s.store.HasDeltaBase(piece.PackIndex()) }

// FindLocalBlocks implements trade.DeltaStorage.
func (s *swarm) FindLocalBlocks(piece wire.PieceID, offer *wire.DeltaOffer) delta.LocalBlocks {
	return s.Download.FindLocalBlocks(piece.PackIndex(), offer)
}

// FindLocalBlocks implements originclient.DeltaConsumer.
func (d *Download) FindLocalBlocks(piece int, offer *wire.DeltaOffer) delta.LocalBlocks {
	return d.store.FindLocalBlocks(piece, offer.Proof, offer.Fingerprints)
}

// CountLocalPieces implements originclient.DeltaConsumer.
func (d *Download) CountLocalPieces(piece int) int { return d.store.CountLocalPieces(piece) }

// AwaitsDeltaBase implements originclient.DeltaConsumer.
func (d *Download) AwaitsDeltaBase(piece int) bool { return d.store.AwaitsDeltaBase(piece) }
