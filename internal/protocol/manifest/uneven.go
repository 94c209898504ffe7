package manifest

// ChooseDefaultPieceSize is chooseEntryPieceSize, but up to four times as large for uneven swaps. A pair
// can move only two extra pieces, so larger ones bring a recipient more, over fewer connections (journal/uneven-policy.md).
func ChooseDefaultPieceSize(packSize int64, memberCount int, budgetRate float64, hasUnevenSwaps bool) int {
	const maxGrowth, minPieceCount = 4, 1024
	pieceSize := chooseEntryPieceSize(packSize, memberCount, budgetRate)
	limit := min(maxGrowth*pieceSize, MaxPieceSize)
	for hasUnevenSwaps && pieceSize < limit && countPieces(packSize, 2*pieceSize) >= minPieceCount {
		pieceSize *= 2
	}
	return pieceSize
}
