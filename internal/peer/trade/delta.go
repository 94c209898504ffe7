package trade

import (
	"fmt"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// A delta transfer omits the data of the blocks that the receiver has in an earlier version of a file. Those
// count towards the pair's balance and credit like any others, so the limits on sending are the same.

// DeltaStorage is a Storage that may have blocks of the pieces that it lacks.
type DeltaStorage interface {
	// HasDeltaBase reports whether to request piece as a delta. It must not block.
	HasDeltaBase(piece wire.PieceID) bool
	// FindLocalBlocks keeps nothing of offer.
	FindLocalBlocks(piece wire.PieceID, offer *wire.DeltaOffer) delta.LocalBlocks
}

// deltaExchange is the state of the last wire.DeltaOffer that a session has sent.
type deltaExchange struct {
	sequence   uint64
	isAnswered bool
	omitted    delta.BlockSet
}

func (s *session) requestDeltaLocked(piece wire.PieceID) {
	if storage, ok := s.swarm.Swarm.(DeltaStorage); ok && storage.HasDeltaBase(piece) {
		s.swaps.RequestDelta()
	}
}

// takeOfferLocked adds the piece's offer to the batch once, and reports whether the partner has answered it.
func (s *sender) takeOfferLocked(position swap.Position) (isAnswered bool) {
	if s.offered.sequence != position.Sequence {
		s.offered = deltaExchange{sequence: position.Sequence}
		s.batch = append(s.batch, &wire.DeltaOffer{Transfer: position.Sequence, Proof: s.piece.proof, Fingerprints: s.piece.fingerprints})
		s.piece.proof = nil
		s.swaps.MarkOffered()
	}
	s.piece.omitted = s.offered.omitted
	return s.offered.isAnswered
}

func (s *session) handleDeltaReplyLocked(reply *wire.DeltaReply) error {
	if s.offered.sequence == 0 || s.offered.sequence != reply.Transfer || s.offered.isAnswered {
		return fmt.Errorf("%w: unexpected delta reply for swap %d", swap.ErrProtocol, reply.Transfer)
	}
	s.offered.isAnswered, s.offered.omitted = true, reply.Local
	s.sendable.Notify()
	return nil
}

func (r *receiver) handleDeltaOffer(offer *wire.DeltaOffer) error {
	if r.isOffered {
		return fmt.Errorf("%w: second delta offer for swap %d", swap.ErrProtocol, offer.Transfer)
	}
	position, err := r.expectBlock(&wire.Block{Sequence: offer.Transfer})
	if err != nil {
		return err
	}
	if err := r.verifyProof(position.DownloadPiece, offer.Proof); err != nil {
		return err
	}
	r.isOffered = true
	if storage, ok := r.source.Swarm.(DeltaStorage); ok {
		r.local = storage.FindLocalBlocks(position.DownloadPiece, offer)
	}
	return r.updateState(func() error {
		r.lastProgress = time.Now()
		r.enqueueMessagesLocked(&wire.DeltaReply{Transfer: offer.Transfer, Local: r.local.Set})
		r.sendable.Notify()
		return nil
	})
}
