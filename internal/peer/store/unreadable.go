package store

import (
	"maps"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// The pieces of a file that cannot be opened stay held, but must not be offered: a partner
// that has requested one can swap nothing else until it is sent.

func (p *pack) isUnreadable(fileIndex int) bool {
	info, err := p.Lstat(p.getCurrentPath(fileIndex))
	if err == nil && info.Type.IsRegular() { // Opening a FIFO would block.
		err = p.checkReadable(p.getCurrentPath(fileIndex))
	}
	return disk.IsInaccessible(err)
}

func (p *pack) markUnreadable(fileIndex int) {
	if p.unreadableFiles[fileIndex] == "" {
		p.unreadableFiles[fileIndex], p.unreadablePieces = p.table.Files[fileIndex].Path, nil
	}
}

// findUnreadableFiles precedes the first swap of a download. It leaves the files of
// up to one piece, which can be many, to their hashing.
func (p *pack) findUnreadableFiles() {
	if p.record.held.IsFull() {
		return
	}
	for index, file := range p.table.Files {
		if file.Size > int64(p.header.PieceSize) && p.files[index].isFinalized() && p.isUnreadable(index) {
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
		p.unreadablePieces = bitmap.New(p.header.PieceCount())
		for index := range p.unreadableFiles {
			p.unreadablePieces.SetRange(p.header.PieceRange(p.table.Files[index]))
		}
	}
	return p.unreadablePieces
}
