package store

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

const (
	// maxQueuedCandidateCount bounds deltaBase.candidates. A piece whose candidate is dropped is fetched as a delta.
	maxQueuedCandidateCount = 1024
	// candidateTimeout is well below the time that an origin allows for a receipt.
	candidateTimeout      = time.Second
	candidatePollInterval = 5 * time.Millisecond
)

// baseFile is a file of a superseded version, or its file table.
type baseFile struct {
	paths    []string // those of layout.TableFile.pieces.ListPaths, since it may move
	contents []byte   // instead of paths
}

// deltaBase has the earlier files from which delta transfers take blocks. It is immutable.
type deltaBase struct {
	*layout.Version
	layout *layout.Layout // nil while the pieces are those of the file table
	pieces *bitmap.Bitmap
	files  []baseFile // by delta.Location.File
	index  delta.Index
	// candidates passes the neighbours of a matched piece to Run, or is nil.
	candidates chan pieceCandidate
}

// pieceCandidate is a location at which a whole piece may start.
type pieceCandidate struct {
	piece int
	start delta.Location
}

// newTableBase returns the base for the pieces of the file table of v, or nil without a previous one.
func newTableBase(v *layout.Version, previous *layout.Layout) *deltaBase {
	if previous == nil {
		return nil
	}
	var builder delta.IndexBuilder
	builder.AddData(delta.Location{}, previous.Table.Encode())
	base := &deltaBase{Version: v, pieces: bitmap.New(v.Header.PieceCount()), files: []baseFile{{contents: previous.Table.Encode()}}, index: builder.Build()}
	base.pieces.SetRange(0, v.Header.TablePieceCount())
	return base
}

// HasAnyDeltaBase reports whether HasDeltaBase is true for some piece.
func (s *Store) HasAnyDeltaBase() bool { return s.deltaBase.Load() != nil }

// HasDeltaBase reports whether an earlier version may have blocks of piece. It does not block.
func (s *Store) HasDeltaBase(piece int) bool {
	base := s.deltaBase.Load()
	return base != nil && base.pieces.Has(piece)
}

// AwaitsDeltaBase reports whether piece belongs to files, and the store has yet to find out what it keeps of them.
func (s *Store) AwaitsDeltaBase(piece int) bool {
	status := s.Status()
	return piece >= s.config.Header.TablePieceCount() && (!status.hasTable || status.IsImporting)
}

// FindLocalBlocks returns the blocks of piece that are on disk and match proof. It keeps neither slice.
func (s *Store) FindLocalBlocks(piece int, proof []byte, fingerprints []delta.Fingerprint) (local delta.LocalBlocks) {
	verifier, err := s.config.Header.VerifyProof(piece, slices.Clone(proof))
	if err != nil {
		return local
	}
	readers, buffer := make([]rangeReader, merkle.CountBlocks(verifier.Length())), make([]byte, merkle.BlockSize)
	local.Read = func(blockIndex int, buffer []byte) ([]byte, error) {
		offset := blockIndex * merkle.BlockSize
		data := buffer[:min(merkle.BlockSize, verifier.Length()-offset)]
		if err := readers[blockIndex](offset, data); err != nil {
			return nil, err
		}
		return data, verifier.VerifyBlock(blockIndex, data)
	}
	tryReader := func(blockIndex int, reader rangeReader) bool {
		readers[blockIndex] = reader
		if _, err := local.Read(blockIndex, buffer); err == nil {
			local.Set |= 1 << blockIndex
		}
		return local.Set.Has(blockIndex)
	}
	for blockIndex := range readers { // An origin cannot know which pieces the member has imported.
		tryReader(blockIndex, s.newStoredReader(piece))
	}
	base := s.deltaBase.Load()
	if base == nil || !base.pieces.Has(piece) {
		return local
	}
	base.index.FindBlocks(verifier.Length(), fingerprints, func(blockIndex int, start delta.Location) bool {
		if local.Set.Has(blockIndex) {
			return true
		}
		if !tryReader(blockIndex, base.newReader(pieceCandidate{piece, start})) {
			return false
		}
		if blockIndex == 0 {
			s.queueCandidate(base, pieceCandidate{piece, start}.move(base.Header, -1))
		}
		if blockIndex == len(readers)-1 {
			s.queueCandidate(base, pieceCandidate{piece, start}.move(base.Header, +1))
		}
		return true
	})
	return local
}

func (s *Store) queueCandidate(base *deltaBase, candidate pieceCandidate) {
	select {
	case base.candidates <- candidate:
		s.hasCandidates.Store(true)
		s.wakeup.Notify()
	default:
	}
}

// CountLocalPieces returns the number of consecutive written pieces from piece on. It first waits, for at most
// candidateTimeout, until Run has imported the pieces around those that FindLocalBlocks has matched.
func (s *Store) CountLocalPieces(piece int) (pieceCount int) {
	for deadline := time.Now().Add(candidateTimeout); s.hasCandidates.Load() && s.HasAnyDeltaBase() && time.Now().Before(deadline); {
		time.Sleep(candidatePollInterval)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.accepted.Has(piece + pieceCount) {
		pieceCount++
	}
	return pieceCount
}

// move returns the candidate of the piece that is pieceCount pieces further on in both files.
func (c pieceCandidate) move(header manifest.Header, pieceCount int) pieceCandidate {
	return pieceCandidate{c.piece + pieceCount, c.start.Add(pieceCount * header.PieceSize)}
}

// rangeReader fills data from offset in a piece.
type rangeReader func(offset int, data []byte) error

// newStoredReader reads a piece that has been written. Of any other it has only the padding.
func (s *Store) newStoredReader(piece int) rangeReader {
	return func(offset int, data []byte) error {
		s.ioMutex.RLock()
		defer s.ioMutex.RUnlock()
		if s.pack == nil {
			return ErrNotHeld
		}
		if s.isAccepted(piece) {
			return pieces.ReadRange(s.pack.Layout, piece, offset, data, s.pack.readExtent)
		}
		return pieces.ReadRange(s.pack.Layout, piece, offset, data, func(manifest.Extent, []byte) error { return ErrNotHeld })
	}
}

func (s *Store) isAccepted(piece int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accepted.Has(piece)
}

func (b *deltaBase) newReader(candidate pieceCandidate) rangeReader {
	return func(offset int, data []byte) error {
		if b.layout != nil {
			return pieces.ReadRange(b.layout, candidate.piece, offset, data, func(extent manifest.Extent, data []byte) error {
				return b.readAt(candidate.start.Add(extent.PieceOffset), data)
			})
		}
		length := min(max(b.Header.TableSize-b.Header.PieceOffset(candidate.piece)-int64(offset), 0), int64(len(data)))
		if clear(data[length:]); length == 0 {
			return nil
		}
		return b.readAt(candidate.start.Add(offset), data[:length])
	}
}

// readAt keeps no file open, so that a base file can be renamed or deleted at any time.
func (b *deltaBase) readAt(start delta.Location, data []byte) (err error) {
	file := b.files[start.File]
	if start.Offset < 0 {
		return io.EOF
	}
	if file.contents != nil {
		_, err := bytes.NewReader(file.contents).ReadAt(data, start.Offset)
		return err
	}
	for _, path := range file.paths {
		err = fileio.UseFile(b.FS, path, os.O_RDONLY, 0, fileio.ReadInto(data, start.Offset))
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}
