package trade

import (
	"bytes"
	"errors"
	"testing"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

const storedPieceLength = 7*wire.BlockSize + 100

// storedPiece is a swarm of one piece, of which only ReadPiece notices damage.
type storedPiece struct {
	Swarm
	data           []byte
	rangeErr       error
	wholeReadCount int
}

func (s *storedPiece) ReadPiece(_ wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	s.wholeReadCount++
	if !bytes.Equal(s.data, generateBytes(storedPieceLength)) {
		return nil, nil, ErrPieceLost
	}
	return nil, append(buffer[:0], s.data...), nil
}

func (s *storedPiece) ReadRange(_ wire.PieceID, offset int, data []byte) error {
	if s.rangeErr == nil {
		copy(data, s.data[offset:])
	}
	return s.rangeErr
}

func TestEvictedBlocksAreSentOnlyIfUnchanged(t *testing.T) {
	for name, test := range map[string]struct {
		change                 func(*storedPiece)
		expectedWholeReadCount int
		expectedErr            error
	}{
		"unchanged":      {func(*storedPiece) {}, 1, nil},
		"unreadable":     {func(s *storedPiece) { s.rangeErr = errors.ErrUnsupported }, 2, nil},
		"damaged":        {func(s *storedPiece) { s.data[storedPieceLength-1]++ }, 2, ErrPieceLost},
		"damaged before": {func(s *storedPiece) { s.data[0]++ }, 1, nil},
	} {
		stored := &storedPiece{data: generateBytes(storedPieceLength)}
		piece := outgoingPiece{swarm: &swarmState{Swarm: stored, info: SwarmInfo{PieceSize: 8 * wire.BlockSize}}}
		if err := piece.readWhole(); err != nil {
			t.Fatal(err)
		}
		piece.evictData()
		if piece.buffer != nil {
			t.Fatalf("%s: evictData kept the buffer", name)
		}
		test.change(stored)
		blocks := []wire.Block{
			piece.describeBlock(swap.Position{Offset: 6 * wire.BlockSize}), piece.describeBlock(swap.Position{Offset: 7 * wire.BlockSize}),
		}
		err := piece.loadBlocks(blocks)
		if !errors.Is(err, test.expectedErr) || stored.wholeReadCount != test.expectedWholeReadCount {
			t.Errorf("%s: actual %v after %d whole reads, expected %v after %d", name, err, stored.wholeReadCount, test.expectedErr, test.expectedWholeReadCount)
		}
		expected := generateBytes(storedPieceLength)[6*wire.BlockSize:]
		if err == nil && !bytes.Equal(append(bytes.Clone(blocks[0].Data), blocks[1].Data...), expected) {
			t.Errorf("%s: the blocks differ from the verified piece", name)
		}
		if piece.unloadBlocks(blocks); piece.buffer != nil {
			t.Errorf("%s: unloadBlocks kept the buffer", name)
		}
	}
}
