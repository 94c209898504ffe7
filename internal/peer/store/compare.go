package store

import "pollen/internal/protocol/manifest"

// tableFile is one file of one version. Its methods compare it with a file of
// another version by the two file tables alone.
type tableFile struct {
	manifest.File
	layout *layout
	index  int
}

func (l *layout) getFile(fileIndex int) tableFile {
	return tableFile{l.table.Files[fileIndex], l, fileIndex}
}

// findCounterpart returns the piece that covers the same offsets of other as piece
// does of f. There is none if the versions cut the two files differently.
func (f tableFile) findCounterpart(piece int, other tableFile) (counterpart int, exists bool) {
	pieceSize, shift := int64(f.layout.header.PieceSize), other.Offset-f.Offset
	counterpart = piece + int(shift/pieceSize)
	first, end := other.layout.header.PieceRange(other.File)
	isAligned := f.layout.header.PieceSize == other.layout.header.PieceSize && shift%pieceSize == 0
	return counterpart, isAligned && first <= counterpart && counterpart < end
}

// findEqualPiece returns the counterpart of piece if it has the same hash.
func (f tableFile) findEqualPiece(piece int, other tableFile) (counterpart int, exists bool) {
	counterpart, exists = f.findCounterpart(piece, other)
	return counterpart, exists && f.layout.tree.PieceHash(piece) == other.layout.tree.PieceHash(counterpart)
}

// differsAt reports whether the hash of piece proves that the files differ. The hash
// of a piece that extends beyond either file proves nothing.
func (f tableFile) differsAt(piece int, other tableFile) bool {
	start := f.layout.header.PieceOffset(piece) - f.Offset
	isInside := start >= 0 && start+int64(f.layout.header.PieceSize) <= min(f.Size, other.Size)
	counterpart, exists := f.findCounterpart(piece, other)
	return isInside && exists && f.layout.tree.PieceHash(piece) != other.layout.tree.PieceHash(counterpart)
}

// mayEqual reports whether no size, digest or piece hash tells the files apart.
func (f tableFile) mayEqual(other tableFile) bool {
	return !f.Differs(other.File) && !f.hasPiece(func(piece int) bool { return f.differsAt(piece, other) })
}

func (f tableFile) hasEqualPiece(other tableFile) bool {
	return f.hasPiece(func(piece int) bool {
		_, exists := f.findEqualPiece(piece, other)
		return exists
	})
}

// sharesContents reports whether the digests or most piece hashes are equal. Equal sizes
// alone show nothing.
func (f tableFile) sharesContents(other tableFile) bool {
	if f.HasSameDigest(other.File) {
		return true
	}
	first, end := f.layout.header.PieceRange(f.File)
	equalCount := 0
	for piece := first; piece < end; piece++ {
		if _, isEqual := f.findEqualPiece(piece, other); isEqual {
			equalCount++
		}
	}
	return 2*equalCount > end-first
}

// isEdge reports whether piece is the file's first or last, which it may share.
func (f tableFile) isEdge(piece int) bool {
	first, end := f.layout.header.PieceRange(f.File)
	return piece == first || piece == end-1
}

func (f tableFile) hasPiece(predicate func(piece int) bool) bool {
	for piece, end := f.layout.header.PieceRange(f.File); piece < end; piece++ {
		if predicate(piece) {
			return true
		}
	}
	return false
}
