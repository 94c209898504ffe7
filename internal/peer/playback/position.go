package playback

import (
	"slices"
	"time"

	"pollen/internal/peer/picker"
)

const (
	// maxReaderCount bounds the memory of the readers, which hold one piece each.
	maxReaderCount = 64
	// A file's last position outlasts its readers by lingerTime, for up to maxLingeringCount files.
	// Chromium closes its connection whenever its buffer is full.
	lingerTime        = 2 * time.Minute
	maxLingeringCount = 8
)

// position is the part of a file that a player has yet to read. Library.mutex guards it.
type position struct {
	version string
	content uint64 // the version of the pack that pieces refers to
	pieces  picker.PieceRange
	closed  time.Time // zero while its reader is open
}

// positionList has the open positions, the lingering ones and that of Prepare. The former two are newest first.
type positionList struct {
	open, lingering []*position
	prepared        position
}

// ListPositions returns the ranges of pieces that players will read in order, in the version of a
// pack with content. A range that comes first is more urgent. It does no I/O and calls no Member.
func (l *Library) ListPositions(content uint64) (ranges []picker.PieceRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list := &l.positions
	list.lingering = slices.DeleteFunc(list.lingering, func(p *position) bool { return time.Since(p.closed) > lingerTime })
	for _, p := range slices.Concat(list.open, list.lingering, []*position{&list.prepared}) {
		if p.content == content && !p.pieces.IsEmpty() {
			ranges = append(ranges, p.pieces)
		}
	}
	return ranges
}

func (l *Library) openPosition(file File) (*position, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.positions.open) >= maxReaderCount {
		return nil, ErrTooManyReaders
	}
	opened := &position{version: file.Version}
	l.positions.open = slices.Insert(l.positions.open, 0, opened)
	return opened, nil
}

// movePosition also ends the file's lingering position, which the player has left.
func (l *Library) movePosition(moved *position, found location, offset int64) {
	_, end := found.pack.Header.PieceRange(found.getEntry())
	next := position{version: found.Version, content: found.pack.Header.ContentID(), pieces: picker.PieceRange{First: found.findPiece(offset), End: end}}
	l.mutex.Lock()
	isContinuation := moved.content == next.content && moved.pieces.End == end && (moved.pieces.First == next.pieces.First || moved.pieces.First+1 == next.pieces.First)
	*moved = next
	l.positions.removeLingering(found.Version)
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
	hasSuccessor := slices.ContainsFunc(list.open, func(p *position) bool { return p.version == closed.version && !p.pieces.IsEmpty() })
	if hasSuccessor || closed.pieces.End-closed.pieces.First <= 1 { // A file that was read to its end has nothing to fetch.
		return
	}
	list.removeLingering(closed.version)
	closed.closed = time.Now()
	list.lingering = slices.Insert(list.lingering[:min(len(list.lingering), maxLingeringCount-1)], 0, closed)
}

func (l *positionList) removeLingering(version string) {
	l.lingering = slices.DeleteFunc(l.lingering, func(p *position) bool { return p.version == version })
}
