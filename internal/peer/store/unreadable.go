package store

import (
	"maps"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

// The pieces of a file that cannot be opened stay held, but must not be offered: a partner
// that has requested one can swap nothing else until it is sent. A piece that is already owed is therefore
// suspended: it stays in the record, but counts as missing, so that a download fetches it again into the spool.

// updateSuspendedPieces suspends the owed pieces that a download cannot read, and restores all others.
func (s *Store) updateSuspendedPieces() {
	p, unreadable := s.pack, bitmap.New(s.config.Header.PieceCount())
	if state, _ := p.classifyProgress(s.Selection()); state == Downloading && len(p.unreadableFiles) > 0 {
		owed, _ := s.config.FindOwedPieces(s.config.Header)
		buffer := make([]byte, p.Header.PieceSize)
		for piece := range owed.Difference(s.Selection().Removed).All() {
			if !p.record.Held.Has(piece) || !p.getUnreadablePieces().Has(piece) {
				continue
			}
			if _, err := p.ReadPiece(piece, buffer[:p.Header.PieceLength(piece)]); disk.IsInaccessible(err) {
				unreadable.Set(piece)
			}
		}
	}
	if s.suspendedCount+unreadable.Count() == 0 {
		return
	}
	s.mutex.Lock()
	suspended := slices.DeleteFunc(slices.Collect(unreadable.All()), func(piece int) bool { return !s.held.Has(piece) })
	restored := slices.DeleteFunc(pieces.Subtract(p.record.Held, unreadable), func(piece int) bool { return !s.accepted.Set(piece) })
	s.mutex.Unlock()
	s.suspendedCount = unreadable.Count()
	hasChangedSelection := s.unskipPieces(unreadable)
	s.announceWithdrawn(suspended)
	s.announceHeld(trace.PieceRestored, restored)
	if len(suspended)+len(restored) > 0 || hasChangedSelection {
		p.unreadablePieces = nil // A new bitmap makes the next status announce which of them are held.
	}
}

// unskipPieces replaces the selection with one that skips none of suspended, and skips again those of the last call.
func (s *Store) unskipPieces(suspended *bitmap.Bitmap) (isChanged bool) {
	selected := *s.Selection()
	skipped := selected.Skipped.Clone()
	for _, piece := range s.unskippedPieces {
		skipped.Set(piece)
	}
	unskipped := slices.DeleteFunc(slices.Collect(suspended.All()), func(piece int) bool { return !skipped.Clear(piece) })
	if slices.Equal(unskipped, s.unskippedPieces) {
		return false
	}
	selected.Skipped, s.unskippedPieces = skipped, unskipped
	s.selection.Store(&selected)
	return true
}

func (p *pack) isUnreadable(fileIndex int) bool {
	info, err := p.Lstat(p.getCurrentPath(fileIndex))
	if err == nil && info.Type.IsRegular() { // Opening a FIFO would block.
		err = fileio.CheckReadable(p.FS, p.getCurrentPath(fileIndex))
	}
	return disk.IsInaccessible(err)
}

func (p *pack) markUnreadable(fileIndex int) {
	if p.unreadableFiles[fileIndex] == "" {
		p.unreadableFiles[fileIndex], p.unreadablePieces = p.Table.Files[fileIndex].Path, nil
	}
}

// findUnreadableFiles precedes the first swap of a download. It leaves the files of
// up to one piece, which can be many, to their hashing.
func (p *pack) findUnreadableFiles() {
	if p.record.Held.IsFull() {
		return
	}
	for index, file := range p.Table.Files {
		if file.Size > int64(p.Header.PieceSize) && p.files[index].isFinalized() && p.isUnreadable(index) {
			p.markUnreadable(index)
		}
	}
}

func (p *pack) recheckUnreadableFiles() {
	count := len(p.unreadableFiles)
	if maps.DeleteFunc(p.unreadableFiles, func(index int, _ string) bool { return !p.isUnreadable(index) }); len(p.unreadableFiles) < count {
		p.unreadablePieces = nil
	}
}

// getUnreadablePieces returns Status.UnreadablePieces.
func (p *pack) getUnreadablePieces() *bitmap.Bitmap {
	if p.unreadablePieces == nil && len(p.unreadableFiles) > 0 {
		p.unreadablePieces = bitmap.New(p.Header.PieceCount())
		for index := range p.unreadableFiles {
			p.unreadablePieces.SetRange(p.Header.PieceRange(p.Table.Files[index]))
		}
	}
	return p.unreadablePieces
}
