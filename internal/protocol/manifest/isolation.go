package manifest

// MaxSharedSize limits the bytes that a file of a new pack has in pieces with other files. Members
// need those pieces for the other files, so they keep that much of a file that is taken down.
const MaxSharedSize = 512 << 10

// needsPieceBoundary reports whether the file at index must start a piece to keep itself or the one before it within MaxSharedSize.
func (t *Table) needsPieceBoundary(index, pieceSize int) bool {
	return 2*pieceSize > MaxSharedSize && index > 0 && max(t.Files[index-1].Size, t.Files[index].Size) > MaxSharedSize
}

// lacksPieceBoundary is true only of a layout that an earlier release began.
func (t *Table) lacksPieceBoundary(pieceSize int) bool {
	for index, file := range t.Files {
		if t.needsPieceBoundary(index, pieceSize) && file.Offset%int64(pieceSize) != 0 {
			return true
		}
	}
	return false
}

// ComputeMaxSharedSize returns the most bytes that a file of t can have in pieces with other files.
func (t *Table) ComputeMaxSharedSize(pieceSize int) int64 {
	if t.lacksPieceBoundary(pieceSize) {
		return 2 * int64(pieceSize)
	}
	return min(2*int64(pieceSize), MaxSharedSize)
}

// layOutFiles is assignOffsets that gives each large file pieces of its own, unless that would move the files of a published
// version: one of tables, or the previous one of options if its table is lost.
func (t *Table) layOutFiles(tables []*Table, pieceSize int, options BuildOptions) int64 {
	for _, table := range tables {
		if table.lacksPieceBoundary(pieceSize) {
			return t.assignOffsets(tables, pieceSize, false)
		}
	}
	if lost := options.PreviousHeader; lost != nil && options.Previous == nil && lost.PieceSize == pieceSize {
		for _, isolatesLargeFiles := range []bool{true, false} { // Both layouts can have the size.
			if size := t.assignOffsets(tables, pieceSize, isolatesLargeFiles); size == lost.TotalSize-lost.DataOffset() {
				return size
			}
		}
	}
	return t.assignOffsets(tables, pieceSize, true)
}
