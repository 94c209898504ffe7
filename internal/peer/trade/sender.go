package trade

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

const (
	// batchDuration is the uplink time that the blocks of one write may take.
	// Larger writes cost less CPU but hold up the other sessions.
	batchDuration = 25 * time.Millisecond
	maxBatchBytes = 256 << 10
	// A Request or Confirm waits behind the previous write, so that is also limited to
	// pairBatchDuration at the pair's own rate, or to minPairBatchBlocks.
	pairBatchDuration  = 250 * time.Millisecond
	minPairBatchBlocks = 4
)

// sender is the goroutine that writes to a session's connection.
type sender struct {
	*session
	piece outgoingPiece
	batch []wire.Message
	// The first blockCount of blocks are in batch.
	blocks     [maxBatchBytes / wire.BlockSize]wire.Block
	blockCount int
}

// PacedConn is a Conn that can wait for the uplink before the blocks of a write are in memory.
type PacedConn interface {
	// Admit may send a prefix of messages that has no block. It returns the rest, which the
	// next Send writes without a wait. It uses only the length of a block's Data.
	Admit(messages []wire.Message) (unsent []wire.Message, err error)
}

func (s *sender) run() error {
	defer s.releasePiece()
	s.conn.SetExpedited(s.isUneven && s.stats.IsInbound)
	var isExpedited, wasExpedited bool
	for {
		blockLimit := s.computeBlockLimit(s.engine.config.Network.UploadRate())
		if err := s.updateState(func() error {
			s.fillBatchLocked(blockLimit)
			isExpedited = s.isExpeditedLocked(wasExpedited)
			return nil
		}); err != nil {
			return err
		}
		if isExpedited != wasExpedited {
			s.conn.SetExpedited(isExpedited)
			wasExpedited = isExpedited
		}
		var err error
		switch {
		case s.piece.needsRead():
			err = s.readPiece()
		case len(s.batch) > 0:
			err = s.sendBatch()
		default:
			select {
			case <-s.sendable:
			case <-s.stopped:
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *sender) computeBlockLimit(uploadRate float64) int {
	if uploadRate == 0 {
		return len(s.blocks) // The uplink has never been the bottleneck.
	}
	return min(1+int(uploadRate*batchDuration.Seconds())/wire.BlockSize, len(s.blocks))
}

func (s *sender) computePairBlockLimitLocked() int {
	byteCount := s.stats.ReceivedBytes / int64(1+time.Since(s.created)/pairBatchDuration)
	return max(int(min(byteCount, maxBatchBytes))/wire.BlockSize, minPairBatchBlocks)
}

// fillBatchLocked moves the outbox and the permitted blocks of one piece to the batch.
func (s *sender) fillBatchLocked(blockLimit int) {
	// A Request must precede the blocks of its swap, and a message ahead of the
	// blocks may get a write of its own. Any other message can follow them.
	if slices.ContainsFunc(s.outbox, hasType[*wire.Request]) {
		s.takeOutboxLocked()
	}
	s.takeBlocksLocked(min(blockLimit, s.computePairBlockLimitLocked()))
	if !s.piece.needsRead() {
		s.takeOutboxLocked()
	}
}

func (s *sender) takeOutboxLocked() {
	s.batch = append(s.batch, s.outbox...)
	clear(s.outbox)
	s.outbox = s.outbox[:0]
}

// takeBlocksLocked takes at most blockLimit blocks that have data.
func (s *sender) takeBlocksLocked(blockLimit int) {
	for index := 0; index < len(s.blocks) && blockLimit > 0 && !s.piece.batched; index++ {
		position, ok := s.swaps.NextBlock()
		if !ok {
			return
		}
		if !s.piece.isRead() {
			// A removed swarm leaves this nil, and the session stalls.
			s.piece.swarm, _ = s.findSourceLocked(position.Content, position.UploadPiece)
			s.piece.id = position.UploadPiece
			s.piece.isDelta = s.swaps.IsDeltaRequested()
			return
		}
		if s.piece.isDelta && !s.takeOfferLocked(position) {
			return
		}
		block, length := &s.blocks[index], s.piece.getBlockLength(position)
		if *block = s.piece.describeBlock(position); len(block.Data) > 0 {
			blockLimit--
		}
		s.batch, s.blockCount = append(s.batch, block), index+1
		s.piece.batched = position.Offset+length == computeTransferLength(position, s.piece.length)
		s.swaps.MarkSent(s.piece.batched)
		if s.piece.batched && position.OmittedSize > 0 {
			s.swaps.CreditOmission(min(position.OmittedSize, s.piece.swarm.measurePadding(position.UploadPiece)))
		}
		s.writingLastBlock = s.piece.batched
		s.tracePiece(trace.BlockSent, position, position.UploadPiece, length)
		s.engine.totals.SentBytes += int64(len(block.Data))
	}
}

func (s *sender) readPiece() error {
	err := s.piece.readProof()
	if errors.Is(err, ErrPieceLost) {
		s.releasePiece()
		return s.updateState(func() error {
			s.swaps.MarkPieceLost()
			s.startDrainLocked()
			s.engine.Wake()
			return nil
		})
	}
	if err != nil && s.piece.swarm.info.Content != s.swarm.info.Content {
		err = fmt.Errorf("%w: %w", errUnsettledContent, err)
	}
	if err != nil {
		return fmt.Errorf("read piece %d: %w", s.piece.id, err)
	}
	return nil
}

func (s *sender) sendBatch() error {
	if err := s.writeBatch(); err != nil {
		return err
	}
	hasBlock := s.blockCount > 0
	hasClose := slices.ContainsFunc(s.batch, hasType[*wire.Close])
	clear(s.batch)
	s.batch, s.blockCount = s.batch[:0], 0
	if s.piece.batched {
		s.releasePiece()
	}
	return s.updateState(func() error {
		if hasBlock {
			s.lastProgress = time.Now() // The partner may have been waiting for it.
		}
		s.writingLastBlock = false
		s.closeSent = s.closeSent || hasClose
		return s.checkFinishedLocked()
	})
}

// writeBatch reads the blocks only after its wait for the uplink.
func (s *sender) writeBatch() (err error) {
	unsent, blocks := s.batch, s.blocks[:s.blockCount]
	if conn, ok := s.conn.(PacedConn); ok {
		if unsent, err = conn.Admit(unsent); err != nil {
			return err
		}
	}
	if err := s.piece.loadBlocks(blocks); err != nil {
		return fmt.Errorf("read blocks of piece %d: %w", s.piece.id, err)
	}
	defer s.piece.unloadBlocks(blocks)
	return s.conn.Send(unsent...)
}

func (s *sender) releasePiece() {
	s.piece.releaseBuffer()
	s.piece = outgoingPiece{}
	clear(s.blocks[:])
}

func hasType[M wire.Message](message wire.Message) bool {
	_, ok := message.(M)
	return ok
}
