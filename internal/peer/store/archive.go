package store

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// ListSuperseded returns the headers of the other versions that Open found.
func (s *Store) ListSuperseded() []manifest.Header { return slices.Clone(s.supersededHeaders) }

// ReadSupersededPiece is ReadPiece for the superseded version with header. A piece
// whose bytes are no longer on disk is ErrNotHeld.
func (s *Store) ReadSupersededPiece(header manifest.Header, pieceIndex int, buffer []byte) (proof, data []byte, err error) {
	s.ioMutex.RLock()
	defer s.ioMutex.RUnlock()
	if s.storage == nil {
		return nil, nil, ErrPaused
	}
	length := header.PieceLength(pieceIndex)
	data = slices.Grow(buffer[:0], length)[:length]
	proof, err = s.archive.ReadPiece(s.version, header, pieceIndex, data)
	if errors.Is(err, correction.ErrNotStored) {
		err = ErrNotHeld
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read piece %d of version %d: %w", pieceIndex, header.Version, err)
	}
	s.config.Trace.Record(trace.Event{Kind: trace.PieceRestored, Content: header.ContentID(), Piece: uint64(pieceIndex), Length: 1})
	return proof, data, nil
}

// listStoredDataPieces returns those of candidates, except the file table's, whose bytes may still be on disk.
func (s *Store) listStoredDataPieces(older *layout.Version, candidates *bitmap.Bitmap) []int {
	return slices.DeleteFunc(slices.Collect(candidates.All()), func(piece int) bool {
		if piece < older.Header.TablePieceCount() {
			return true
		}
		_, err := s.archive.ReadPiece(s.version, older.Header, piece, make([]byte, older.Header.PieceLength(piece)))
		return errors.Is(err, correction.ErrNotStored)
	})
}

// spoolOwedPieces copies the owed pieces of superseded versions into their spools, because a
// removal may trim the newer file that has taken over their bytes.
func (s *Store) spoolOwedPieces() {
	for _, older := range s.superseded {
		owed, _ := s.findOwedPieces(older.Header)
		for piece := range owed.All() {
			data := make([]byte, older.Header.PieceLength(piece))
			if proof, err := s.archive.ReadPiece(s.version, older.Header, piece, data); err == nil {
				s.archive.SpoolPiece(older, piece, proof, data)
			}
		}
	}
}
