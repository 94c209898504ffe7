package live

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pollen/internal/disk"
	"pollen/internal/wire"
)

const maxSpoolFileSize = 4 * wire.MaxLiveChunkSize

// spoolFile holds the pieces of one chunk as a sequence of wire.LivePiece frames.
type spoolFile struct {
	path     string
	verifier *Verifier

	// mutex serializes the I/O on this file.
	mutex      sync.Mutex
	header     *Header
	handle     *os.File      // opened on demand
	offsets    map[int]int64 // by piece index
	size       int64
	syncedSize int64
	frame      []byte // scratch space for writing
	decoder    wire.Decoder
	decoded    *Chunk
}

// indexFrames indexes the frames up to the first one that is torn or corrupt.
func (f *spoolFile) indexFrames() error {
	contents, err := disk.ReadFile(disk.OS{}, f.path, maxSpoolFileSize)
	if err != nil {
		return err
	}
	f.offsets, f.size, f.syncedSize = nil, 0, 0
	for reader := bytes.NewReader(contents); ; {
		header, piece, ok := f.readFrame(reader)
		if !ok || f.header != nil && header.Sequence != f.header.Sequence {
			return f.releaseResourcesLocked()
		}
		f.header = header
		f.addFrame(piece, reader.Size()-int64(reader.Len())-f.size)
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

func (f *spoolFile) writePiece(piece *wire.LivePiece) (_ *Chunk, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isStored := f.offsets[DecodePieceID(piece.Piece).Index]; isStored || f.decoded != nil {
		return nil, nil
	}
	if f.frame, err = wire.Append(f.frame[:0], piece); err != nil {
		return nil, err
	}
	if err := f.openHandle(); err != nil {
		return nil, err
	}
	if _, err := f.handle.WriteAt(f.frame, f.size); err != nil {
		return nil, err
	}
	f.addFrame(piece, int64(len(f.frame)))
	err = f.decodeIfPossible()
	return f.decoded, err
}

func (f *spoolFile) copyPiece(index int, buffer []byte) (*wire.LivePiece, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	piece, err := f.loadPiece(index)
	if err != nil || f.decoded != nil {
		return piece, err
	}
	return &wire.LivePiece{Piece: piece.Piece, Proof: slices.Clone(piece.Proof), Data: append(buffer[:0], piece.Data...)}, nil
}

// syncPieces makes the file and its directory entry durable.
func (f *spoolFile) syncPieces() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncedSize == f.size {
		return nil
	}
	err := f.openHandle()
	if err == nil {
		err = f.handle.Sync()
	}
	if err == nil && f.syncedSize == 0 {
		err = disk.OS{}.SyncDirectory(filepath.Dir(f.path))
	}
	if err == nil {
		f.syncedSize = f.size
	}
	return err
}

// retainPieces durably reduces the file to those of indexes that it can produce. With
// no indexes it removes the file.
func (f *spoolFile) retainPieces(indexes []int) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handle == nil && len(indexes) > 0 && slices.Equal(indexes, slices.Sorted(maps.Keys(f.offsets))) {
		return nil
	}
	var contents []byte
	for _, index := range indexes {
		piece, err := f.loadPiece(index)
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
		f.offsets, f.size, f.syncedSize = nil, 0, 0
		return os.RemoveAll(f.path)
	}
	if err := disk.WriteFile(f.path, contents, 0o600); err != nil {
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

// loadPiece returns a piece that is valid until the next read. Like the methods
// below, it requires f.mutex.
func (f *spoolFile) loadPiece(index int) (*wire.LivePiece, error) {
	// A corrupt piece prevents decoding, but not reading the others.
	if err := f.decodeIfPossible(); err != nil && !errors.Is(err, ErrNotHeld) {
		return nil, err
	}
	if f.decoded != nil {
		return f.decoded.ReadPiece(index)
	}
	return f.readPiece(index)
}

func (f *spoolFile) decodeIfPossible() error {
	if f.decoded != nil || len(f.offsets) < f.header.DataPieceCount {
		return nil
	}
	chunk, err := decodeChunk(f.header, slices.Collect(maps.Keys(f.offsets)), f.readPiece)
	if err == nil {
		f.decoded = chunk
	}
	return err
}

// readPiece reads and verifies a stored piece, and forgets it if it is corrupt.
func (f *spoolFile) readPiece(index int) (*wire.LivePiece, error) {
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
	message, err := f.decoder.Decode(reader)
	piece, isPiece := message.(*wire.LivePiece)
	if err != nil || !isPiece {
		return nil, nil, false
	}
	header, err := f.verifier.VerifyPiece(piece)
	return header, piece, err == nil
}

func (f *spoolFile) addFrame(piece *wire.LivePiece, frameSize int64) {
	if f.offsets == nil {
		f.offsets = map[int]int64{}
	}
	f.offsets[DecodePieceID(piece.Piece).Index] = f.size
	f.size += frameSize
}

func (f *spoolFile) openHandle() (err error) {
	if f.handle != nil {
		return nil
	}
	if err := disk.MakeDirectories(disk.OS{}, filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	f.handle, err = os.OpenFile(f.path, os.O_RDWR|os.O_CREATE, 0o600)
	return err
}

func (f *spoolFile) releaseResourcesLocked() error {
	f.frame, f.decoder, f.decoded = nil, wire.Decoder{}, nil
	if f.handle == nil {
		return nil
	}
	defer func() { f.handle = nil }()
	return f.handle.Close()
}
