package manifest

import "pollen/internal/protocol/bitmap"

// ListMissingPieces returns the lowest pieces that held lacks, at most limit. While it
// lacks one of the first tablePieceCount it returns only those, because without the
// file table a member cannot tell which data it already has on disk.
func ListMissingPieces(held *bitmap.Bitmap, tablePieceCount, limit int) (pieces []int) {
	for piece := range held.Missing() {
		lacksTable := len(pieces) > 0 && pieces[0] < tablePieceCount
		if len(pieces) >= limit || lacksTable && piece >= tablePieceCount {
			break
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

// SumPieceLengths returns the size in bytes of a set of the pack's pieces.
func (h Header) SumPieceLengths(pieces *bitmap.Bitmap) int64 {
	size := int64(pieces.Count()) * int64(h.PieceSize)
	if last := pieces.Len() - 1; pieces.Has(last) {
		size -= int64(h.PieceSize - h.PieceLength(last))
	}
	return size
}
