package live

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"pollen/internal/protocol/wire"
)

// Assembly collects the pieces of one chunk in memory, and serves each as soon as it has
// arrived. It is safe for concurrent use.
type Assembly struct {
	*Header

	mutex   sync.Mutex
	pieces  map[int]*wire.LivePiece // by index, until the chunk is decoded
	decoded *Chunk
}

// NewAssembly returns an Assembly without pieces.
func NewAssembly(header *Header) *Assembly {
	return &Assembly{Header: header, pieces: map[int]*wire.LivePiece{}}
}

// AddPiece copies a piece that was verified under the header. It reports whether this
// piece completed the chunk.
func (a *Assembly) AddPiece(piece *wire.LivePiece) (isCompleted bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.decoded != nil {
		return false, nil
	}
	a.pieces[DecodePieceID(piece.Piece).Index] = &wire.LivePiece{Piece: piece.Piece, Proof: slices.Clone(piece.Proof), Data: slices.Clone(piece.Data)}
	if len(a.pieces) < a.DataPieceCount {
		return false, nil
	}
	chunk, err := decodeChunk(a.Header, slices.Collect(maps.Keys(a.pieces)), a.readPieceLocked)
	if err != nil {
		return false, err
	}
	a.decoded, a.pieces = chunk, nil
	return true, nil
}

// ReadPiece returns piece index, which the caller must not modify.
func (a *Assembly) ReadPiece(index int) (*wire.LivePiece, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.readPieceLocked(index)
}

func (a *Assembly) readPieceLocked(index int) (*wire.LivePiece, error) {
	if a.decoded != nil {
		return a.decoded.ReadPiece(index)
	}
	if piece := a.pieces[index]; piece != nil {
		return piece, nil
	}
	return nil, fmt.Errorf("piece %d of chunk %d: %w", index, a.Sequence, ErrNotHeld)
}
