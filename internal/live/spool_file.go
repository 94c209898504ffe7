package live

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

const (
	maxSpoolFileSize = 4 * wire.MaxLiveChunkSize
	// maxFrameOverhead covers a frame's header, piece ID and proof length.
	maxFrameOverhead = 16
)

// spoolFile holds the pieces of one chunk as a sequence of wire.LivePiece frames.
type spoolFile struct {
	fileSystem disk.FS
	path       string
	verifier   *Verifier

	// mutex serializes the reads and writes. Only retainPieces holds it across a sync.
	mutex      sync.Mutex
	header     *Header
	handle     disk.File     // opened on demand
	offsets    map[int]int64 // by piece index
	size       int64
	syncedSize int64
	// cache holds verified pieces, by index, until the chunk is decoded or expires.
	cache   map[int]*wire.LivePiece
	decoded *Chunk
}

func (s *Spool) newFile(path string) *spoolFile {
	return &spoolFile{fileSystem: s.fileSystem, path: path, verifier: s.verifier, offsets: map[int]int64{}, cache: map[int]*wire.LivePiece{}}
}

// indexFrames indexes the frames up to the first one that is torn or corrupt.
func (f *spoolFile) indexFrames() error {
	contents, err := disk.ReadFile(f.fileSystem, f.path, maxSpoolFileSize)
	if err != nil {
		return err
	}
	f.offsets, f.size, f.syncedSize = map[int]int64{}, 0, 0
	for reader := bytes.NewReader(contents); ; {
		header, piece, ok := f.readFrame(reader)
		if !ok || f.header != nil && header.Sequence != f.header.Sequence {
			return f.releaseResourcesLocked()
		}
		f.header = header
		f.offsets[DecodePieceID(piece.Piece).Index], f.size = f.size, reader.Size()-int64(reader.Len())
	}
}

func (f *spoolFile) describeHolding(shouldDecode bool) Holding {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if shouldDecode {
		_ = f.decodeIfPossible() // After a failure the valid pieces are still listed.
	}
	return Holding{Header: f.header, Indexes: slices.Sorted(maps.Keys(f.offsets)), Chunk: f.decoded}
}

func (f *spoolFile) writePiece(piece *wire.LivePiece) (*Chunk, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := DecodePieceID(piece.Piece).Index
	if _, isStored := f.offsets[index]; isStored || f.decoded != nil {
		return nil, nil
	}
	frame, err := wire.Append(make([]byte, 0, maxFrameOverhead+len(piece.Proof)+len(piece.Data)), piece)
	if err != nil {
		return nil, err
	}
	if err := f.openHandle(); err != nil {
		return nil, err
	}
	if _, err := f.handle.WriteAt(frame, f.size); err != nil {
		return nil, err
	}
	f.offsets[index], f.size = f.size, f.size+int64(len(frame))
	// The frame ends with the proof and the data.
	dataOffset := len(frame) - len(piece.Data)
	f.cache[index] = &wire.LivePiece{Piece: piece.Piece, Proof: frame[dataOffset-len(piece.Proof) : dataOffset], Data: frame[dataOffset:]}
	err = f.decodeIfPossible()
	return f.decoded, err
}

func (f *spoolFile) readPiece(index int) (*wire.LivePiece, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.readPieceLocked(index)
}

// syncPieces makes the file and its path durable. The caller must hold Spool.syncMutex.
func (f *spoolFile) syncPieces() error {
	handle, syncedSize, size, err := f.prepareSync()
	if err != nil || syncedSize == size {
		return err
	}
	if err := handle.Sync(); err != nil {
		return err
	}
	if directory := filepath.Dir(f.path); syncedSize == 0 {
		if err := errors.Join(f.fileSystem.SyncDirectory(directory), f.fileSystem.SyncDirectory(filepath.Dir(directory))); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.syncedSize = size
	return nil
}

// prepareSync opens the handle if size exceeds syncedSize.
func (f *spoolFile) prepareSync() (handle disk.File, syncedSize, size int64, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncedSize < f.size {
		err = f.openHandle()
	}
	return f.handle, f.syncedSize, f.size, err
}

// retainPieces atomically reduces the file to those of indexes that it can produce. With
// no indexes it removes the file.
func (f *spoolFile) retainPieces(indexes []int) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(indexes) > 0 && slices.Equal(indexes, slices.Sorted(maps.Keys(f.offsets))) {
		return nil
	}
	var contents []byte
	for _, index := range indexes {
		piece, err := f.readPieceLocked(index)
		if err == nil {
			contents, err = wire.Append(contents, piece)
		}
		if err != nil && !errors.Is(err, ErrNotHeld) {
			return err
		}
	}
	if err := f.releaseResourcesLocked(); err != nil {
		return err
	}
	if len(contents) == 0 {
		f.offsets, f.size, f.syncedSize = map[int]int64{}, 0, 0
		if err := f.fileSystem.Remove(f.path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if err := disk.ReplaceFile(f.fileSystem, f.path, contents, 0o600); err != nil {
		return err
	}
	return f.indexFrames()
}

// releaseResources frees the handle and the memory of a file that is not in use.
func (f *spoolFile) releaseResources() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.releaseResourcesLocked()
}

// readPieceLocked requires f.mutex, like the methods below.
func (f *spoolFile) readPieceLocked(index int) (*wire.LivePiece, error) {
	// A corrupt piece prevents decoding, but not reading the others.
	if err := f.decodeIfPossible(); err != nil && !errors.Is(err, ErrNotHeld) {
		return nil, err
	}
	if f.decoded != nil {
		return f.decoded.ReadPiece(index)
	}
	return f.readStoredPiece(index)
}

func (f *spoolFile) decodeIfPossible() error {
	if f.decoded != nil || len(f.offsets) < f.header.DataPieceCount {
		return nil
	}
	chunk, err := decodeChunk(f.header, slices.Collect(maps.Keys(f.offsets)), f.readStoredPiece)
	if err == nil {
		f.decoded = chunk
		clear(f.cache)
	}
	return err
}

// readStoredPiece verifies what it reads from disk, and drops a corrupt piece.
func (f *spoolFile) readStoredPiece(index int) (*wire.LivePiece, error) {
	if piece := f.cache[index]; piece != nil {
		return piece, nil
	}
	offset, isStored := f.offsets[index]
	if !isStored {
		return nil, ErrNotHeld
	}
	if err := f.openHandle(); err != nil {
		return nil, err
	}
	header, piece, ok := f.readFrame(io.NewSectionReader(f.handle, offset, f.size-offset))
	if !ok || header.Sequence != f.header.Sequence || DecodePieceID(piece.Piece).Index != index {
		delete(f.offsets, index)
		return nil, fmt.Errorf("piece %d in %s is corrupt: %w", index, f.path, ErrNotHeld)
	}
	return piece, nil
}

// readFrame returns false unless reader starts with a piece that verifies.
func (f *spoolFile) readFrame(reader io.Reader) (*Header, *wire.LivePiece, bool) {
	message, err := new(wire.Decoder).Decode(reader)
	piece, isPiece := message.(*wire.LivePiece)
	if err != nil || !isPiece {
		return nil, nil, false
	}
	header, err := f.verifier.VerifyPiece(piece)
	return header, piece, err == nil
}

func (f *spoolFile) openHandle() (err error) {
	if f.handle != nil {
		return nil
	}
	// disk.MakeDirectories would wait for a sync.
	if err := f.fileSystem.MakeDirectory(filepath.Dir(f.path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	f.handle, err = f.fileSystem.OpenFile(f.path, os.O_RDWR|os.O_CREATE, 0o600)
	return err
}

func (f *spoolFile) releaseResourcesLocked() error {
	clear(f.cache)
	f.decoded = nil
	if f.handle == nil {
		return nil
	}
	defer func() { f.handle = nil }()
	return f.handle.Close()
}
