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
