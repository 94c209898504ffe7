package originclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// maxVerifierCount pieces are hashed and written at once. That keeps up with the
// one core that decrypts the connection.
const maxVerifierCount = 4

// grantedPiece is a piece between the connection and the store.
type grantedPiece struct {
	grant       *wire.PackGrant
	proof, data []byte
	isDelta     bool
}

// receiveMessages reads the connection until it fails, and passes the cause to cancel.
func (s *session) receiveMessages(ctx context.Context, cancel context.CancelCauseFunc) {
	var verifiers errgroup.Group
	verifiers.SetLimit(maxVerifierCount)
	pieces := sync.Pool{New: func() any { return &grantedPiece{data: make([]byte, 0, s.header.PieceSize)} }}
	for ctx.Err() == nil {
		grant, err := s.receiveGrant(ctx)
		if err != nil {
			cancel(err)
			break
		}
		piece, _ := pieces.Get().(*grantedPiece)
		if err := s.receiveBlocks(grant, piece); err != nil {
			cancel(err)
			break
		}
		verifiers.Go(func() error {
			defer pieces.Put(piece)
			if err := s.storePiece(piece); err != nil {
				cancel(err)
			}
			s.postEvent(ctx, grant)
			return nil
		})
	}
	cancel(verifiers.Wait())
}

// receiveGrant handles messages up to the next PackGrant.
func (s *session) receiveGrant(ctx context.Context) (*wire.PackGrant, error) {
	for {
		message, err := s.conn.Receive()
		if err != nil {
			return nil, err
		}
		if status, isStatus := message.(*wire.PackStatus); !isStatus || !status.IsRepetition {
			s.hasReceived.Store(true)
		}
		switch message := message.(type) {
		case *wire.PackGrant:
			return message, nil
		case *wire.DeltaOffer:
			if err := s.answerOffer(message); err != nil {
				return nil, err
			}
		case *wire.SeedTime:
			if s.OnSeedTime != nil {
				s.OnSeedTime(message.Delay)
			}
		case *wire.PackRelease:
			return nil, &releaseError{*message}
		case *wire.PackUploadRequest:
			s.uploads.setRequest(message)
		case *wire.PackStatus, *wire.PackHoldingsRequest:
			s.postEvent(ctx, message)
		default:
			return nil, fmt.Errorf("%w: unexpected %T", wire.ErrMalformed, message)
		}
	}
}

func (s *session) receiveBlocks(grant *wire.PackGrant, piece *grantedPiece) error {
	offer := s.offers[grant.Piece]
	piece.isDelta = offer.local.Set != 0
	piece.grant, piece.proof, piece.data = grant, piece.proof[:0], piece.data[:0]
	pieceLength := s.header.PieceLength(grant.Piece)
	if grant.OmittedSize < 0 || grant.OmittedSize > pieceLength {
		return fmt.Errorf("%w: the grant of piece %d omits %d of %d bytes", wire.ErrMalformed, grant.Piece, grant.OmittedSize, pieceLength)
	}
	for blockIndex := 0; blockIndex*wire.BlockSize < pieceLength-grant.OmittedSize; blockIndex++ {
		message, err := s.conn.Receive()
		if err != nil {
			return err
		}
		s.hasReceived.Store(true)
		block, ok := message.(*wire.Block)
		if !ok || block.Index != blockIndex {
			return fmt.Errorf("%w: expected block %d of piece %d", wire.ErrMalformed, blockIndex, grant.Piece)
		}
		piece.proof = append(piece.proof, block.Proof...)
		if piece.data, err = offer.appendBlock(piece.data, block); err != nil {
			return fmt.Errorf("read block %d of piece %d from an earlier version: %w", blockIndex, grant.Piece, err)
		}
	}
	piece.data = append(piece.data, make([]byte, grant.OmittedSize)...)
	if len(piece.proof) == 0 {
		piece.proof = s.takeOfferedProof(grant.Piece)
	}
	return nil
}

// storePiece reserves the piece only once it is whole, so an origin that stalls
// never keeps the peer from getting it in a swap.
func (s *session) storePiece(piece *grantedPiece) error {
	pieceIndex := piece.grant.Piece
	if err := s.header.VerifyPiece(pieceIndex, piece.proof, piece.data); err != nil {
		return errors.Join(wire.ErrMalformed, err)
	}
	defer acquireSlots(s.receiptSlots, 1)()
	isMissing := s.Consumer.Reserve(pieceIndex)
	if isMissing || s.isStalled.Load() && s.Consumer.SupersedeSwap(pieceIndex) {
		s.storedCount.Add(1)
		s.traceGrant(piece)
		if err := s.Consumer.WritePiece(pieceIndex, piece.proof, piece.data); err != nil {
			if isMissing {
				s.Consumer.Release(pieceIndex)
			}
			return fmt.Errorf("store piece %d: %w", pieceIndex, err)
		}
	}
	receipt := s.buildReceipt(pieceIndex, !isMissing)
	receipt.SkippedCount = max(receipt.SkippedCount, s.countLocalPieces(piece))
	defer acquireSlots(s.demandLock, 1)()
	return s.conn.Send(receipt)
}

func (s *session) traceGrant(piece *grantedPiece) {
	event := trace.Event{Kind: trace.PieceGranted, Content: s.header.ContentID(), Piece: uint64(piece.grant.Piece), Length: uint32(len(piece.data))}
	if piece.grant.IsMatchedRescue {
		event.Offset = trace.MatchedGrant
	}
	s.Trace.Record(event)
}

func (s *session) postEvent(ctx context.Context, event wire.Message) {
	select {
	case s.events <- event:
	case <-ctx.Done():
	}
}
