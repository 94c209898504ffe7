package trade

import (
	"bytes"
	"fmt"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// PaddedStorage is a Storage whose pieces can end with zeros that need no transfer.
type PaddedStorage interface {
	// MeasurePadding returns their number, which is below the piece's length, or 0 if it is unknown. It must not block.
	MeasurePadding(piece wire.PieceID) int
}

func (s *swarmState) measurePadding(piece wire.PieceID) int {
	if storage, ok := s.Swarm.(PaddedStorage); ok {
		return storage.MeasurePadding(piece)
	}
	return 0
}

// computeTransferLength returns the bytes of a piece that the transfer at position has. A transfer has at least one block.
func computeTransferLength(position swap.Position, pieceLength int) int {
	return max(pieceLength-position.OmittedSize, 1)
}

// appendPaddedBlocks is appendVerifiedBlock for the last data of a transfer and for the zeros that the partner has omitted after it.
func (r *receiver) appendPaddedBlocks(piece wire.PieceID, blockIndex int, data []byte) error {
	var block [wire.BlockSize]byte
	copy(block[:], data)
	for ; blockIndex*wire.BlockSize < r.verifier.Length(); blockIndex++ {
		if err := r.appendVerifiedBlock(piece, blockIndex, block[:min(wire.BlockSize, r.verifier.Length()-blockIndex*wire.BlockSize)]); err != nil {
			return err
		}
		clear(block[:len(data)])
	}
	return nil
}

func (r *receiver) appendVerifiedBlock(piece wire.PieceID, blockIndex int, data []byte) error {
	if err := r.verifier.VerifyBlock(blockIndex, data); err != nil {
		return fmt.Errorf("%w: block %d of piece %d: %w", errInvalidData, blockIndex, piece, err)
	}
	r.blocks.AppendCopy(data)
	if r.isResumed {
		if length := len(bytes.TrimRight(data, "\x00")); length > 0 {
			r.nonzeroLength = blockIndex*wire.BlockSize + length
		}
	}
	return nil
}
