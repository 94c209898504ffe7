package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// archive reads the pieces of superseded versions, so that their open swaps can be
// settled. It loads file tables and spools on demand. It is safe for concurrent use.
type archive struct {
	mutex    sync.Mutex
	versions []*version // nil until loaded
	layouts  []*layout
	spools   map[*version]*spool
}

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
	proof, err = s.archive.readPiece(s.version, header, pieceIndex, data)
	if err != nil {
		return nil, nil, fmt.Errorf("read piece %d of version %d: %w", pieceIndex, header.Version, err)
	}
	s.config.Trace.Record(trace.Event{Kind: trace.PieceRestored, Content: header.ContentID(), Piece: uint64(pieceIndex), Length: 1})
	return proof, data, nil
}

// spoolOwedPieces copies the owed pieces of superseded versions into their spools, because a
// removal may trim the newer file that has taken over their bytes.
func (s *Store) spoolOwedPieces() {
	for _, older := range s.superseded {
		owed, _ := s.findOwedPieces(older.header)
		for piece := range owed.All() {
			data := make([]byte, older.header.PieceLength(piece))
			if proof, err := s.archive.readPiece(s.version, older.header, piece, data); err == nil {
				s.archive.spoolPiece(older, piece, proof, data)
			}
		}
	}
}

// spoolPiece must follow readPiece. It ignores errors, so that a removal works on a full disk.
func (a *archive) spoolPiece(older *version, pieceIndex int, proof, data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, spool := range a.spools {
		if spool.directory == older.directory && !spool.held.Has(pieceIndex) && spool.writePiece(pieceIndex, proof, data) == nil {
			_ = spool.commitPieces([]int{pieceIndex})
		}
	}
}

func (a *archive) readPiece(current *version, header manifest.Header, pieceIndex int, data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, ErrNotHeld
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	readers, err := a.listReadersLocked(current.location, header, pieceIndex)
	if err != nil {
		return nil, err
	}
	for _, reader := range readers {
		proof, err := reader.readPiece(pieceIndex, data)
		if !isDataLoss(err) {
			return proof, err
		}
	}
	// The files of an unplugged drive are missing, but not lost.
	if err := current.checkPresent(); err != nil {
		return nil, err
	}
	return nil, ErrNotHeld
}

// listReadersLocked returns the spools and files that may have a piece.
func (a *archive) listReadersLocked(location location, header manifest.Header, pieceIndex int) ([]pieceReader, error) {
	if err := a.loadLocked(location); err != nil {
		return nil, err
	}
	var readers []pieceReader
	for _, version := range a.versions {
		if version.header.ContentID() != header.ContentID() {
			continue
		}
		if a.spools[version] == nil {
			opened, err := openSpool(version)
			if err != nil {
				return nil, err
			}
			a.spools[version] = opened
		}
		if spool := a.spools[version]; spool.held.Has(pieceIndex) {
			readers = append(readers, spool)
		}
	}
	for _, layout := range a.layouts {
		if layout.header.Root == header.Root {
			readers = append(readers, layout.newFinder(a.layouts))
		}
	}
	return readers, nil
}

func (a *archive) loadLocked(location location) error {
	if a.versions != nil {
		return nil
	}
	versions, err := location.listVersions()
	if err != nil {
		return err
	}
	layouts, err := readLayouts(versions)
	if err != nil {
		return err
	}
	a.versions, a.layouts, a.spools = versions, layouts, map[*version]*spool{}
	return nil
}

// unload frees the file tables and closes the spools.
func (a *archive) unload() (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, spool := range a.spools {
		err = errors.Join(err, spool.close())
	}
	a.versions, a.layouts, a.spools = nil, nil, nil
	return err
}
