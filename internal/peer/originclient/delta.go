package originclient

import (
	"fmt"
	"slices"

	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// maxOfferCount bounds the offers that await their grants. An origin keeps fewer grants outstanding.
const maxOfferCount = 1024

// DeltaConsumer is a Consumer that can set Demand.HasDeltaBase.
type DeltaConsumer interface {
	// FindLocalBlocks keeps nothing of offer.
	FindLocalBlocks(piece int, offer *wire.DeltaOffer) delta.LocalBlocks
	// AwaitsDeltaBase reports whether piece has no base only because the file table or an import is unfinished.
	AwaitsDeltaBase(piece int) bool
	// CountLocalPieces returns the number of consecutive stored pieces from piece on. It may wait for an import.
	CountLocalPieces(piece int) int
}

// acceptedOffer is what the grant of a piece omits after a wire.DeltaOffer.
type acceptedOffer struct {
	proof []byte
	local delta.LocalBlocks
	// grantCount grants are due. An origin can grant a piece again before the first transfer has ended.
	grantCount int
}

func (s *session) answerOffer(offer *wire.DeltaOffer) error {
	consumer, ok := s.Consumer.(DeltaConsumer)
	if !ok || len(s.offers) >= maxOfferCount {
		return fmt.Errorf("%w: unexpected delta offer of piece %d, after %d without a grant", wire.ErrMalformed, offer.Transfer, len(s.offers))
	}
	piece := wire.PieceID(offer.Transfer).PackIndex()
	accepted := s.offers[piece]
	accepted.proof, accepted.grantCount = slices.Clone(offer.Proof), accepted.grantCount+1
	// Without a reply the origin sends the whole piece later, unless the import has ended this session by then.
	if consumer.AwaitsDeltaBase(piece) {
		s.offers[piece] = accepted
		return nil
	}
	accepted.local = consumer.FindLocalBlocks(piece, offer)
	s.offers[piece] = accepted
	return s.conn.Send(&wire.DeltaReply{Transfer: offer.Transfer, Local: accepted.local.Set})
}

// takeOfferedProof returns the proof that a grant of piece has omitted, and forgets the offer after its last grant.
func (s *session) takeOfferedProof(piece int) []byte {
	offer := s.offers[piece]
	offer.grantCount--
	if s.offers[piece] = offer; offer.grantCount <= 0 {
		delete(s.offers, piece)
	}
	return slices.Clone(offer.proof)
}

// countLocalPieces returns the number of pieces, from a delta transfer's on, that the first copy may leave out
// like skipped ones. The member has probably imported them from an earlier version.
func (s *session) countLocalPieces(piece *grantedPiece) int {
	consumer, ok := s.Consumer.(DeltaConsumer)
	if !ok || !piece.isDelta {
		return 0
	}
	if pieceCount := consumer.CountLocalPieces(piece.grant.Piece); pieceCount > 1 {
		return pieceCount
	}
	return 0
}

// appendBlock appends the data of block, or else the local block, to data.
func (o acceptedOffer) appendBlock(data []byte, block *wire.Block) ([]byte, error) {
	if len(block.Data) > 0 || !o.local.Set.Has(block.Index) {
		return append(data, block.Data...), nil
	}
	data = slices.Grow(data, wire.BlockSize)
	local, err := o.local.Read(block.Index, data[len(data):][:wire.BlockSize])
	return data[:len(data)+len(local)], err
}
