package playback

import (
	"maps"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/picker"
)

const (
	// maxReaderCount bounds the memory of the readers, which hold one piece each.
	maxReaderCount = 64
	// A file's last position outlasts its readers by lingerTime, for up to maxLingeringCount files.
	// Chromium closes its connection whenever its buffer is full, and every player returns from an index at the file's end.
	lingerTime        = 2 * time.Minute
	maxLingeringCount = 8
	inUseTime         = time.Hour
)

// position is the part of a file that a player has yet to read. Library.mutex guards it.
type position struct {
	path, version string
	content       uint64 // the version of the pack that pieces refers to
	pieces        picker.PieceRange
	closed        time.Time // zero while its reader is open
}

// positionList has the open positions, the lingering ones and that of Prepare. The former two are newest first.
type positionList struct {
	open, lingering []*position
	prepared        position
	closeTimes      map[string]time.Time // by path, within inUseTime
}

// ListPositions returns the positions in the version of a pack with content, the idle ones last.
// It does no I/O and calls no Member.
func (l *Library) ListPositions(content uint64) (positions []download.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list := &l.positions
	list.lingering = slices.DeleteFunc(list.lingering, func(p *position) bool { return time.Since(p.closed) > lingerTime })
	for index, p := range slices.Concat(list.open, list.lingering, []*position{&list.prepared}) {
		if p.content == content && !p.pieces.IsEmpty() {
			positions = append(positions, download.Position{PieceRange: p.pieces, IsIdle: index >= len(list.open)})
		}
	}
	return positions
}

// listOtherReads returns the pieces that the readers of other files have yet to read in the pack of found.
func (l *Library) listOtherReads(found location) (ranges []picker.PieceRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, p := range l.positions.open {
		if p.version != found.Version && p.content == found.pack.Header.ContentID() {
			ranges = append(ranges, p.pieces)
		}
	}
	return ranges
}

// IsInUse reports whether the file at path has a reader, or has had one within the last hour. A paused player may have no connection.
func (l *Library) IsInUse(path string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	closed, wasRead := l.positions.closeTimes[path]
	return wasRead && time.Since(closed) < inUseTime || slices.ContainsFunc(l.positions.open, func(p *position) bool { return p.path == path })
}

func (l *Library) openPosition(file File) (*position, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.positions.open) >= maxReaderCount {
		return nil, ErrTooManyReaders
	}
	opened := &position{path: file.Path, version: file.Version}
	l.positions.open = slices.Insert(l.positions.open, 0, opened)
	return opened, nil
}

// movePosition also ends the idle positions that the member has left: the prepared one of the same file or, for that one, all others.
func (l *Library) movePosition(moved *position, found location, offset int64) {
	_, end := found.pack.Header.PieceRange(found.getEntry())
	next := position{path: found.Path, version: found.Version, content: found.pack.Header.ContentID(), pieces: picker.PieceRange{First: found.findPiece(offset), End: end}}
	l.mutex.Lock()
	isContinuation := moved.content == next.content && moved.pieces.End == end && (moved.pieces.First == next.pieces.First || moved.pieces.First+1 == next.pieces.First)
	*moved = next
	if list := &l.positions; moved == &list.prepared {
		list.lingering = nil
	} else if list.prepared.version == found.Version {
		list.prepared = position{}
	}
	member := l.member
	l.mutex.Unlock()
	if !isContinuation && member != nil {
		member.NotifyPositions()
	}
}

func (l *Library) closePosition(closed *position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list := &l.positions
	list.open = slices.DeleteFunc(list.open, func(p *position) bool { return p == closed })
	if list.closeTimes == nil {
		list.closeTimes = map[string]time.Time{}
	}
	maps.DeleteFunc(list.closeTimes, func(_ string, closed time.Time) bool { return time.Since(closed) >= inUseTime })
	list.closeTimes[closed.path] = time.Now()
	if closed.pieces.End-closed.pieces.First <= 1 { // A file that was read to its end has nothing to fetch.
		return
	}
	list.lingering = slices.DeleteFunc(list.lingering, func(p *position) bool { return p.version == closed.version })
	closed.closed = time.Now()
	list.lingering = slices.Insert(list.lingering[:min(len(list.lingering), maxLingeringCount-1)], 0, closed)
}
