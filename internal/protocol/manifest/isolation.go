package manifest

import "math"

// MaxSharedSize is the size of the largest file that shares a piece with another in a new pack of the layout Isolated.
const MaxSharedSize = 512 << 10

// Small files are isolated too if that adds at most 1/smallPaddingDivisor of the pack, or freePaddingPieces.
const (
	smallPaddingDivisor = 64
	freePaddingPieces   = 64
)

// Layout says which new files get pieces of their own. Unchanged files keep the pieces of their published version in either.
type Layout int

const (
	// Packed lets any files share a piece. It is the default of Build.
	Packed Layout = iota + 1
	// Isolated lets only small files share one, and only if they are many. Members need a shared piece
	// whole, so they keep that part of a taken-down file, and a deleted file leaves its neighbours unfinished.
	Isolated
)

// layOutFiles is assignOffsets with the layout of options, or with the one that gives the size of a previous version whose table is lost.
func (t *Table) layOutFiles(tables []*Table, pieceSize int, options BuildOptions) int64 {
	maxSharedSize := int64(math.MaxInt64)
	if options.Layout == Isolated {
		maxSharedSize = t.chooseMaxSharedSize(pieceSize)
	}
	if lost := options.PreviousHeader; lost != nil && options.Previous == nil && lost.PieceSize == pieceSize {
		for _, candidate := range []int64{maxSharedSize, MaxSharedSize, math.MaxInt64} {
			if size := t.assignOffsets(tables, pieceSize, candidate); size == lost.TotalSize-lost.DataOffset() {
				return size
			}
		}
	}
	return t.assignOffsets(tables, pieceSize, maxSharedSize)
}

// chooseMaxSharedSize returns 0 if the padding of every file is affordable. It overwrites the offsets of t.
func (t *Table) chooseMaxSharedSize(pieceSize int) int64 {
	smallFileSize := min(MaxSharedSize, minAlignedRunPieces*int64(pieceSize))
	size := t.assignOffsets(nil, pieceSize, smallFileSize)
	if t.assignOffsets(nil, pieceSize, 0)-size <= max(size/smallPaddingDivisor, freePaddingPieces*int64(pieceSize)) {
		return 0
	}
	return smallFileSize
}

// MeasurePadding returns the number of zeros after the last file of a piece, or 0 for a piece that holds no file.
func (t *Table) MeasurePadding(header Header, pieceIndex int) (size int) {
	for extent := range t.Extents(header, pieceIndex) {
		size = header.PieceLength(pieceIndex) - extent.PieceOffset - extent.Length
	}
	return size
}

// SumPadding returns the number of bytes after the table that belong to no file.
func (t *Table) SumPadding(header Header) int64 {
	return header.TotalSize - header.DataOffset() - t.sumSizes()
}

// MeasureSharedSize returns how many bytes of the file at fileIndex are in pieces with other files.
func (t *Table) MeasureSharedSize(header Header, fileIndex int) (size int64) {
	first, end := header.PieceRange(t.Files[fileIndex])
	for piece := first; piece < end; piece = max(piece+1, end-1) {
		var ownLength, extentCount int
		for extent := range t.Extents(header, piece) {
			if extentCount++; extent.FileIndex == fileIndex {
				ownLength = extent.Length
			}
		}
		if extentCount > 1 {
			size += int64(ownLength)
		}
	}
	return size
}
