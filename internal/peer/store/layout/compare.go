package layout

import "pollen/internal/protocol/manifest"

// TableFile is one file of one version. Its methods compare it with a file of
// another version by the two file tables alone.
type TableFile struct {
	manifest.File
	Layout *Layout
	Index  int
}

// GetFile returns the file at fileIndex of the table.
func (l *Layout) GetFile(fileIndex int) TableFile {
	return TableFile{l.Table.Files[fileIndex], l, fileIndex}
}

// findCounterpart returns the piece that covers the same offsets of other as piece
// does of f. There is none if the versions cut the two files differently.
func (f TableFile) findCounterpart(piece int, other TableFile) (counterpart int, exists bool) {
	pieceSize, shift := int64(f.Layout.Header.PieceSize), other.Offset-f.Offset
	counterpart = piece + int(shift/pieceSize)
	first, end := other.Layout.Header.PieceRange(other.File)
	isAligned := f.Layout.Header.PieceSize == other.Layout.Header.PieceSize && shift%pieceSize == 0
	return counterpart, isAligned && first <= counterpart && counterpart < end
}

// FindEqualPiece returns the counterpart of piece if it has the same hash.
func (f TableFile) FindEqualPiece(piece int, other TableFile) (counterpart int, exists bool) {
	counterpart, exists = f.findCounterpart(piece, other)
	return counterpart, exists && f.Layout.Tree.PieceHash(piece) == other.Layout.Tree.PieceHash(counterpart)
}

// DiffersAt reports whether the hash of piece proves that the files differ. The hash
// of a piece that extends beyond either file proves nothing.
func (f TableFile) DiffersAt(piece int, other TableFile) bool {
	start := f.Layout.Header.PieceOffset(piece) - f.Offset
	isInside := start >= 0 && start+int64(f.Layout.Header.PieceSize) <= min(f.Size, other.Size)
	counterpart, exists := f.findCounterpart(piece, other)
	return isInside && exists && f.Layout.Tree.PieceHash(piece) != other.Layout.Tree.PieceHash(counterpart)
}

// MayEqual reports whether no size, digest or piece hash tells the files apart.
func (f TableFile) MayEqual(other TableFile) bool {
	return !f.Differs(other.File) && !f.HasPiece(func(piece int) bool { return f.DiffersAt(piece, other) })
}

// HasEqualPiece reports whether FindEqualPiece succeeds for any piece of f.
func (f TableFile) HasEqualPiece(other TableFile) bool {
	return f.HasPiece(func(piece int) bool {
		_, exists := f.FindEqualPiece(piece, other)
		return exists
	})
}

// SharesContents reports whether the digests or most piece hashes are equal. Equal sizes
// alone show nothing.
func (f TableFile) SharesContents(other TableFile) bool {
	if f.HasSameDigest(other.File) {
		return true
	}
	first, end := f.Layout.Header.PieceRange(f.File)
	equalCount := 0
	for piece := first; piece < end; piece++ {
		if _, isEqual := f.FindEqualPiece(piece, other); isEqual {
			equalCount++
		}
	}
	return 2*equalCount > end-first
}

// IsEdge reports whether piece is the file's first or last, which it may share.
func (f TableFile) IsEdge(piece int) bool {
	first, end := f.Layout.Header.PieceRange(f.File)
	return piece == first || piece == end-1
}

// HasPiece reports whether predicate holds for any piece of f.
func (f TableFile) HasPiece(predicate func(piece int) bool) bool {
	for piece, end := f.Layout.Header.PieceRange(f.File); piece < end; piece++ {
		if predicate(piece) {
			return true
		}
	}
	return false
}
