package trade

import (
	"cmp"
	"fmt"
	"time"

	"pollen/internal/peer/blocklist"
	"pollen/internal/peer/swap"
	"pollen/internal/platform/bufferpool"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// delaySmoothing is the number of samples that PartnerStats.AgreementDelay averages.
const delaySmoothing = 4

// receiver is the goroutine that reads from a session's connection.
type receiver struct {
	*session

	// The piece being received.
	source   *swarmState
	blocks   blocklist.List
	proof    []byte
	verifier BlockVerifier
	// nonzeroLength is the offset after its last byte that is not zero, and at least 1. It is valid only if isResumed.
	isResumed     bool
	nonzeroLength int
	// isOffered means that a wire.DeltaOffer has set proof and local.
	isOffered bool
	local     delta.LocalBlocks
}

func (r *receiver) run() error {
	defer r.blocks.ReleaseAll()
	for {
		message, err := r.conn.Receive()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *wire.Block:
			err = r.handleBlock(message)
		case *wire.DeltaOffer:
			err = r.handleDeltaOffer(message)
		case *wire.DeltaReply:
			err = r.updateState(func() error { return r.handleDeltaReplyLocked(message) })
		case *wire.Confirm:
			err = r.updateState(func() error {
				if r.swaps.IsProvisional() {
					r.engine.Wake() // The session's output waits for the next commit.
				}
				r.sampleAgreementDelayLocked(time.Now(), message.Sequence)
				return r.swaps.HandleConfirm(message)
			})
			r.sendable.Notify()
		default:
			err = r.updateState(func() error { return r.handleControlLocked(time.Now(), message) })
		}
		if err != nil {
			return err
		}
	}
}

func (r *receiver) handleControlLocked(now time.Time, message wire.Message) error {
	r.engine.Wake()
	switch message := message.(type) {
	case *wire.Holdings:
		if r.partner == nil {
			return nil
		}
		return r.partner.ApplyAnnouncement(message.Data)
	case *wire.Request:
		if r.swaps.CrossesOtherUnit(message) {
			return r.handleRejectLocked(now, &wire.Reject{Sequence: message.Sequence})
		}
		agreement, agreed, err := r.swaps.HandleRequest(message)
		if agreed {
			r.retryInterval = 0
			r.traceAgreement(agreement)
		}
		return err
	case *wire.Reject:
		return r.handleRejectLocked(now, message)
	case *wire.SlowSync:
		r.hasSlowPartner = true
		return nil
	case *wire.Close:
		if err := r.swaps.HandleClose(message); err != nil {
			return err
		}
		r.startDrainLocked()
		return r.checkFinishedLocked()
	default:
		return fmt.Errorf("%w: unexpected %T", swap.ErrProtocol, message)
	}
}

func (r *receiver) handleRejectLocked(now time.Time, message *wire.Reject) error {
	rejected, err := r.swaps.HandleReject(message)
	for _, entry := range rejected {
		if r.takeReservationLocked(entry) {
			r.swarm.Release(entry.DownloadPiece)
		}
	}
	if message.Sequence <= r.timedSequence {
		r.proposedAt = time.Time{}
	}
	r.retryInterval = max(r.swarm.config.RetryInterval, min(2*r.retryInterval, r.swarm.config.MaxRetryInterval))
	r.retryAt = now.Add(r.retryInterval)
	return err
}

// sampleAgreementDelayLocked ends the timing if confirmedSequence covers the timed request. An earlier swap's confirmation would understate the delay.
func (r *receiver) sampleAgreementDelayLocked(now time.Time, confirmedSequence uint64) {
	if r.proposedAt.IsZero() || confirmedSequence < r.timedSequence {
		return
	}
	delay := now.Sub(r.proposedAt)
	previous := cmp.Or(r.stats.AgreementDelay, delay)
	r.stats.AgreementDelay = previous + (delay-previous)/delaySmoothing
	r.proposedAt = time.Time{}
}

// expectBlock checks that block is due, and sets source at the start of a piece.
func (r *receiver) expectBlock(block *wire.Block) (position swap.Position, err error) {
	err = r.updateState(func() (err error) {
		position, err = r.swaps.ExpectBlock(block)
		if err == nil && block.Index == 0 {
			r.isResumed, r.nonzeroLength = r.swaps.IsResumed(position), 1
			r.source, err = r.findSourceLocked(position.Content, position.DownloadPiece)
		}
		return err
	})
	return position, err
}

func (r *receiver) handleBlock(block *wire.Block) error {
	position, err := r.expectBlock(block)
	if err != nil {
		return err
	}
	length, err := r.appendBlock(position, block)
	if err != nil {
		return err
	}
	whole := position.Offset+length == computeTransferLength(position, r.verifier.Length())

	var reserved bool
	err = r.updateState(func() error {
		r.creditBlockLocked(position, length, whole)
		r.engine.totals.ReceivedBytes += int64(len(block.Data))
		reserved = whole && r.takeReservationLocked(position.Swap)
		return nil
	})
	if err == nil && whole {
		r.storePiece(position.DownloadPiece, reserved)
		r.isOffered, r.local = false, delta.LocalBlocks{}
	}
	return err
}

// appendBlock verifies block and adds it to blocks.
func (r *receiver) appendBlock(position swap.Position, block *wire.Block) (length int, err error) {
	piece := position.DownloadPiece
	if block.Index == 0 && !r.isOffered {
		if err := r.verifyProof(piece, block.Proof); err != nil {
			return 0, err
		}
	}
	data := block.Data
	if len(data) == 0 && r.local.Set.Has(block.Index) {
		buffer := bufferpool.Get(wire.BlockSize)
		defer bufferpool.Put(buffer)
		// That is no fault of the partner. The next session repeats the transfer with all of its blocks.
		if data, err = r.local.Read(block.Index, (*buffer)[:wire.BlockSize]); err != nil {
			return 0, fmt.Errorf("read block %d of piece %d from an earlier version: %w", block.Index, piece, err)
		}
	}
	remainingLength := computeTransferLength(position, r.verifier.Length()) - position.Offset
	switch {
	case position.OmittedSize == 0 || remainingLength > wire.BlockSize:
		return len(data), r.appendVerifiedBlock(piece, block.Index, data)
	case len(data) != remainingLength:
		return 0, fmt.Errorf("%w: block %d of piece %d has %d bytes, expected %d", errInvalidData, block.Index, piece, len(data), remainingLength)
	}
	return len(data), r.appendPaddedBlocks(piece, block.Index, data)
}

func (r *receiver) verifyProof(piece wire.PieceID, proof []byte) (err error) {
	r.proof = append(r.proof[:0], proof...)
	if r.verifier, err = r.source.VerifyProof(piece, r.proof); err != nil {
		return fmt.Errorf("%w: proof of piece %d: %w", errInvalidData, piece, err)
	}
	return nil
}

func (r *receiver) creditBlockLocked(position swap.Position, length int, whole bool) {
	r.tracePiece(trace.BlockReceived, position, position.DownloadPiece, length)
	if whole {
		r.tracePiece(trace.PieceReceived, position, position.DownloadPiece, 0)
		r.hasReceivedPiece = true
		r.engine.Wake()
	}
	r.swaps.MarkReceived(length, whole)
	if whole && r.isResumed {
		r.swaps.DiscountZeros(position.Offset + length - r.nonzeroLength)
	}
	r.stats.ReceivedBytes += int64(length)
	r.lastProgress = time.Now()
	if _, ok := r.swaps.NextBlock(); ok {
		r.sendable.Notify()
	}
}

// storePiece hands a whole piece to its swarm. The received counter has advanced even
// if WritePiece fails, so this side still uploads its piece of the swap.
func (r *receiver) storePiece(piece wire.PieceID, reserved bool) {
	buffer := bufferpool.Get(r.verifier.Length())
	defer bufferpool.Put(buffer)
	data, err := r.blocks.MoveTo(*buffer)
	if err == nil {
		err = r.source.WritePiece(piece, r.proof, data)
	}
	if err == nil {
		return
	}
	r.engine.config.Logger.Debug("discarded a received piece", "piece", piece, "error", err)
	if reserved {
		r.engine.mutex.Lock()
		defer r.engine.mutex.Unlock()
		r.source.Release(piece)
	}
}
