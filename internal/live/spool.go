package live

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

const (
	// spoolExtension states the version of the file format.
	spoolExtension = ".pieces1"
	// The limits on expired data: 17 MB of pieces and, at 3 Mbit/s and a deadline of 12 s, 38 MB of chunks.
	maxOwedPieceCount = 1024
	// keptChunkFactor chunks are kept for each publication of the answer distance.
	keptChunkFactor   = 8
	minAnswerDistance = 3
)

// ComputeAnswerDistance returns how many publications apart the two pieces of a swap can be. The zero Stream gives the most for any.
func (s Stream) ComputeAnswerDistance() int {
	if s.ChunkDuration == 0 {
		return maxDeadlineChunks
	}
	return max(minAnswerDistance, int((s.Deadline+s.ChunkDuration-1)/s.ChunkDuration))
}

// ErrNotHeld reports a piece that the Spool cannot produce. It wraps fs.ErrNotExist.
var ErrNotHeld = fmt.Errorf("live piece is not held: %w", fs.ErrNotExist)

// Spool keeps a viewer's pieces on disk, one file per chunk. A pair settles an
// interrupted swap by sending the same pieces again, so an owed piece must outlive
// both its deadline and the process.
//
// A written piece survives SIGKILL. It survives a power loss only after Sync, or once
// Prune has kept it beyond its deadline, and must not count as held before. Reading and writing
// the pieces of an unexpired chunk never waits for a sync.
type Spool struct {
	fileSystem disk.FS
	directory  string
	verifier   *Verifier

	// syncMutex serializes Sync, Prune and Close, so that a handle stays open during its sync.
	syncMutex sync.Mutex

	mutex sync.Mutex
	files map[uint64]*spoolFile // by chunk sequence
}

// OpenSpool verifies the pieces in directory, which need not exist yet, and
// removes every file that has none.
func OpenSpool(fileSystem disk.FS, directory string, verifier *Verifier) (*Spool, error) {
	s := &Spool{fileSystem: fileSystem, directory: directory, verifier: verifier, files: map[uint64]*spoolFile{}}
	names, err := fileSystem.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open the live spool: %w", err)
	}
	for _, name := range names {
		file := s.newFile(filepath.Join(directory, name))
		if file.indexFrames() == nil && file.header != nil && file.path == s.getPath(file.header) {
			s.files[file.header.Sequence] = file
			continue
		}
		if err := fileSystem.Remove(file.path); err != nil {
			return nil, fmt.Errorf("clean the live spool: %w", err)
		}
	}
	return s, nil
}

// Holding lists pieces of one chunk that a Spool has.
type Holding struct {
	Header  *Header
	Indexes []int
	// Chunk is set if the pieces have been decoded.
	Chunk *Chunk
}

// ListHoldings returns the chunks from firstSequence on, in sequence order. With
// shouldDecode, it decodes those that have enough pieces.
func (s *Spool) ListHoldings(firstSequence uint64, shouldDecode bool) (holdings []Holding) {
	files := s.cloneFiles()
	for _, sequence := range slices.Sorted(maps.Keys(files)) {
		if sequence >= firstSequence {
			holdings = append(holdings, files[sequence].describeHolding(shouldDecode))
		}
	}
	return holdings
}

// WritePiece stores a piece that was verified under header. It returns the chunk
// if this piece made it decodable.
func (s *Spool) WritePiece(header *Header, piece *wire.LivePiece) (*Chunk, error) {
	s.mutex.Lock()
	file := s.files[header.Sequence]
	if file == nil {
		file = s.newFile(s.getPath(header))
		file.header = header
		s.files[header.Sequence] = file
	}
	s.mutex.Unlock()
	return file.writePiece(piece)
}

// ReadPiece returns a verified piece, which the caller must not modify.
func (s *Spool) ReadPiece(id wire.PieceID) (*wire.LivePiece, error) {
	piece := DecodePieceID(id)
	s.mutex.Lock()
	file := s.files[piece.Sequence]
	s.mutex.Unlock()
	if file == nil {
		return nil, ErrNotHeld
	}
	return file.readPiece(piece.Index)
}

// Prune discards the chunks below firstSequence, except what a partner may still claim:
// the pieces of owed, and the chunks from which it may have answered a request in
// unanswered, up to answerDistance publications away. Beyond the limits, the newest of each are kept. What it keeps is durable.
func (s *Spool) Prune(firstSequence uint64, answerDistance int, owed, unanswered []wire.PieceID) (err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	owedIndexes := map[uint64][]int{}
	owed = slices.Compact(slices.Sorted(slices.Values(owed)))
	for _, id := range owed[max(0, len(owed)-maxOwedPieceCount):] {
		piece := DecodePieceID(id)
		owedIndexes[piece.Sequence] = append(owedIndexes[piece.Sequence], piece.Index)
	}
	files, keptCount := s.cloneFiles(), 0
	for _, sequence := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		switch file := files[sequence]; {
		case sequence >= firstSequence:
		case keptCount < keptChunkFactor*answerDistance && mayHoldAnswer(file.header, answerDistance, unanswered):
			keptCount++
			err = errors.Join(err, file.syncPieces(), file.releaseResources())
		case len(owedIndexes[sequence]) > 0:
			err = errors.Join(err, file.retainPieces(owedIndexes[sequence]), file.syncPieces(), file.releaseResources())
		default:
			s.mutex.Lock()
			delete(s.files, sequence)
			s.mutex.Unlock()
			err = errors.Join(err, file.retainPieces(nil))
		}
	}
	return err
}

func mayHoldAnswer(header *Header, answerDistance int, requests []wire.PieceID) bool {
	sequence, renditionCount := header.Sequence, uint64(max(1, header.RenditionCount))
	return slices.ContainsFunc(requests, func(id wire.PieceID) bool {
		requested := DecodePieceID(id).Sequence
		return max(sequence, requested)-min(sequence, requested) < uint64(answerDistance+1)*renditionCount
	})
}

// Sync makes every written piece durable.
func (s *Spool) Sync() (err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	for _, file := range s.cloneFiles() {
		err = errors.Join(err, file.syncPieces())
	}
	return err
}

// Close releases the file handles.
func (s *Spool) Close() (err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	for _, file := range s.cloneFiles() {
		err = errors.Join(err, file.releaseResources())
	}
	return err
}

func (s *Spool) cloneFiles() map[uint64]*spoolFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.files)
}

func (s *Spool) getPath(header *Header) string {
	return filepath.Join(s.directory, strconv.FormatUint(header.Sequence, 10)+spoolExtension)
}
