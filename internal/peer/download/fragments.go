package download

import (
	"fmt"
	"sync"
	"sync/atomic"

	"pollen/internal/peer/swap"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// collection is a piece that arrives in fragments. Like the blocks of any other, they stay in memory until it is whole.
// It is safe for concurrent use.
type collection struct {
	download *Download
	piece    int
	// heldCount fragments are verified and traced, and may be offered.
	heldCount atomic.Int64
	// isWritten means that the store has taken over the piece's reservation.
	isWritten atomic.Bool

	mutex    sync.Mutex
	assembly *merkle.Assembly
}

func (d *Download) newCollection(piece int) *collection {
	return &collection{download: d, piece: piece, assembly: merkle.NewAssembly(func(proof []byte) (merkle.PieceVerifier, error) {
		return d.config.Header.VerifyProof(piece, proof)
	})}
}

func (c *collection) countHeld() int { return int(c.heldCount.Load()) }

func (c *collection) verifyFragment(fragment merkle.Fragment) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.assembly.AddFragment(fragment)
}

func (c *collection) copyForRecord(index int) *swap.RetainedFragment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &swap.RetainedFragment{ID: wire.NewFragmentID(c.piece, index), Fragment: c.assembly.GetResumedFragment(index)}
}

// holdFragment follows verifyFragment, and writes the piece once it is whole.
func (c *collection) holdFragment() error {
	d := c.download
	defer d.config.Engine.Wake()
	if int(c.heldCount.Add(1)) < d.config.Header.CountFragments(c.piece) {
		return nil
	}
	proof, data := c.assembly.GetPiece() // A whole assembly never changes.
	d.config.Trace.Record(trace.Event{Kind: trace.PieceAssembled, Content: d.config.Header.ContentID(), Piece: uint64(c.piece), Length: uint32(len(data))})
	err := d.store.WritePiece(c.piece, proof, data)
	c.isWritten.Store(err == nil)
	return err
}

// fragmentStorage is the trade.Storage of one entry swap.
type fragmentStorage struct {
	taken *collection
	// given has the fragments of a newcomer. It is nil for its partner, which reads them from whole pieces.
	given *collection
}

// ReadPiece implements trade.Storage.
func (f fragmentStorage) ReadPiece(id wire.PieceID, _ []byte) (proof, data []byte, err error) {
	piece, index := id.SplitFragment()
	var fragment merkle.Fragment
	switch {
	case f.given == nil:
		if proof, data, err = f.taken.download.store.ReadPiece(piece, nil); err != nil {
			return nil, nil, err
		}
		fragment = merkle.CutFragment(proof, data, index)
	case piece == f.given.piece && index < f.given.countHeld():
		f.given.mutex.Lock()
		defer f.given.mutex.Unlock()
		fragment = f.given.assembly.GetFragment(index)
	default:
		return nil, nil, fmt.Errorf("fragment %d of piece %d was not offered: %w", index, piece, trade.ErrPieceLost)
	}
	return fragment.Proof, fragment.Data, nil
}

// VerifyProof implements trade.Storage. The proof is checked together with the data.
func (f fragmentStorage) VerifyProof(_ wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	return trade.FragmentVerifier(func(data []byte) error { return f.taken.verifyFragment(merkle.Fragment{Proof: proof, Data: data}) }), nil
}

// WritePiece implements trade.Storage.
func (f fragmentStorage) WritePiece(wire.PieceID, []byte, []byte) error {
	return f.taken.holdFragment()
}
