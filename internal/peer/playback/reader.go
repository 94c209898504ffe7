package playback

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"pollen/internal/peer/playback/filmindex"
	"pollen/internal/platform/wait"
)

// The first Read at an offset waits for startPieceCount pieces, or for up to maxBufferingTime if it has the first. About that many are in flight
// and arrive out of order, and a player starts with less, so it would stall at once (journal/playing.md).
const (
	startPieceCount  = 12
	maxBufferingTime = 9 * time.Second
)

// Reader is an io.ReadSeekCloser for the contents of one File. Read waits for a missing piece, and makes the
// pieces from its offset on urgent. A Reader is not safe for concurrent use.
type Reader struct {
	library  *Library
	ctx      context.Context
	file     File
	offset   int64
	position *position // nil once closed
	buffer   contentsBuffer
	// bufferingStart is the time of the first Read since Open or a Seek to another offset. isBuffered ends that wait.
	bufferingStart time.Time
	isBuffered     bool
	hasHeader      bool // The first piece was held at Open.
	// faultStart is the time since which a stand-in has failed to read the piece at offset, or zero.
	faultStart time.Time
}

// Open returns a reader whose calls fail once ctx is done. Without file.Version it takes the current
// contents of file.Path. It waits up to 30 s for a member that is starting. The caller must close the reader.
func (l *Library) Open(ctx context.Context, file File) (*Reader, error) {
	found, err := l.awaitFile(ctx, file)
	if err == nil && found.isSkipped() {
		err = ErrSkipped
	}
	reader := &Reader{library: l, ctx: ctx, file: found.File}
	if err == nil {
		reader.hasHeader = found.pack.Store.Held().Has(found.findPiece(0))
		reader.position, err = l.openPosition(found.File)
	}
	if err == nil && found.pack.IsStandIn && found.Size > 0 { // A deleted file must fail before a response begins.
		if _, err = reader.Read(nil); err != nil {
			err = errors.Join(err, reader.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", file.Path, err)
	}
	return reader, nil
}

// isSkipped reports whether the file is removed, or lacks a piece that will not be fetched.
func (l location) isSkipped() bool {
	first, end := l.pack.Header.PieceRange(l.getEntry())
	if l.selection.IsRemoved(l.index) {
		return true
	}
	return l.selection.Skipped.CountRange(first, end) > 0 && l.selection.Skipped.Difference(l.pack.Store.Held()).CountRange(first, end) > 0
}

// hasBuffer reports whether startPieceCount pieces from offset on are held, or will not be fetched.
func (l location) hasBuffer(offset int64) bool {
	first := l.findPiece(offset)
	end := min(first+startPieceCount, l.findPiece(l.Size-1)+1)
	return l.pack.IsPaused || l.pack.Store.Held().Union(l.selection.Skipped).CountRange(first, end) == end-first
}

// File returns the contents that r reads.
func (r *Reader) File() File { return r.file }

// Read implements io.Reader.
func (r *Reader) Read(data []byte) (int, error) {
	if r.position == nil {
		return 0, fs.ErrClosed
	}
	if r.offset >= r.file.Size {
		return 0, io.EOF
	}
	if r.bufferingStart.IsZero() {
		r.bufferingStart = time.Now()
	}
	for r.ctx.Err() == nil {
		isLoaded, err := r.loadContents()
		if err != nil {
			return 0, fmt.Errorf("read %q at offset %d: %w", r.file.Path, r.offset, err)
		}
		if isLoaded {
			count := copy(data, r.buffer.getFrom(r.offset))
			r.offset += int64(count)
			return count, nil
		}
		wait.Sleep(r.ctx, pollInterval)
	}
	return 0, r.ctx.Err()
}

// loadContents reports whether r.buffer includes r.offset, and may be served.
func (r *Reader) loadContents() (isLoaded bool, err error) {
	found, err := r.library.locateFile(r.file)
	switch {
	case errors.Is(err, ErrUnavailable):
		return false, nil
	case errors.Is(err, ErrNotFound):
		return false, ErrReplaced
	case err != nil:
		return false, err
	case found.selection.IsRemoved(found.index):
		return false, ErrSkipped
	case r.isBuffered && len(r.buffer.getFrom(r.offset)) > 0:
		return true, nil
	}
	r.library.movePosition(r.position, found, r.offset)
	// After an error the store fetches a missing or damaged piece, or resumes from a fault of the disk.
	if len(r.buffer.getFrom(r.offset)) == 0 && r.buffer.loadPiece(found, r.offset) != nil {
		if found.selection.Skipped.Has(found.findPiece(r.offset)) {
			return false, ErrSkipped
		}
		if !found.pack.IsStandIn || r.faultStart.IsZero() {
			r.faultStart = time.Now()
		}
		if time.Since(r.faultStart) >= startTimeout { // Nothing fetches the piece for a stand-in.
			return false, ErrUnavailable
		}
		return false, nil
	}
	r.faultStart = time.Time{}
	// The player reads on elsewhere if it resumes, or needs an MP4 index.
	isHeader := r.offset == 0 && (r.hasHeader || filmindex.IsMP4(r.buffer.contents))
	r.isBuffered = r.isBuffered || isHeader || time.Since(r.bufferingStart) >= maxBufferingTime || found.hasBuffer(r.offset)
	return r.isBuffered, nil
}

// Seek implements io.Seeker. It does not wait, and fetches nothing.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.file.Size
	}
	if offset < 0 {
		return r.offset, fmt.Errorf("seek %q: offset is %d, expected at least 0", r.file.Path, offset)
	}
	if offset != r.offset {
		r.offset, r.bufferingStart, r.isBuffered = offset, time.Time{}, false
	}
	return offset, nil
}

// Close implements io.Closer. The pieces after the last read stay urgent for a while, since players reconnect.
func (r *Reader) Close() error {
	if r.position != nil {
		r.library.closePosition(r.position)
		r.position = nil
	}
	return nil
}
