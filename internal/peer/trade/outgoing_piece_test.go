package trade

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

const storedPieceLength = 7*wire.BlockSize + 100

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

// storedPiece is a swarm of one piece.
type storedPiece struct {
	Swarm
	data           []byte
	hasLostTags    bool
	wholeReadCount int
}

func (s *storedPiece) ReadPiece(_ wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	s.wholeReadCount++
	if !bytes.Equal(s.data, generateBytes(storedPieceLength)) {
		return nil, nil, ErrPieceLost
	}
	return nil, append(buffer[:0], s.data...), nil
}

func (s *storedPiece) ReadProof(wire.PieceID, []byte) (proof []byte, length int, err error) {
	return nil, len(s.data), nil
}

func (s *storedPiece) ReadBlocks(_ wire.PieceID, blockIndex int, data []byte) bool {
	offset := blockIndex * wire.BlockSize
	return !s.hasLostTags && bytes.HasPrefix(generateBytes(storedPieceLength)[offset:], data[:copy(data, s.data[offset:])])
}

func TestBlocksAreSentOnlyIfVerified(t *testing.T) {
	for name, test := range map[string]struct {
		change                 func(*storedPiece)
		expectedWholeReadCount int
		expectedErr            error
	}{
		"unchanged":      {func(*storedPiece) {}, 0, nil},
		"without tags":   {func(s *storedPiece) { s.hasLostTags = true }, 1, nil},
		"damaged":        {func(s *storedPiece) { s.data[storedPieceLength-1]++ }, 1, ErrPieceLost},
		"damaged before": {func(s *storedPiece) { s.data[0]++ }, 0, nil},
	} {
		stored := &storedPiece{data: generateBytes(storedPieceLength)}
		piece := outgoingPiece{swarm: &swarmState{Swarm: stored, info: SwarmInfo{PieceSize: 8 * wire.BlockSize}}}
		if err := piece.readProof(); err != nil {
			t.Fatal(err)
		}
		if piece.buffer != nil {
			t.Fatalf("%s: readProof kept the buffer", name)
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
		for index := range blocks {
			_, _ = wire.Append(nil, &blocks[index])
		}
		if piece.buffer != nil {
			t.Errorf("%s: the buffer is still held after the blocks were encoded", name)
		}
	}
}
