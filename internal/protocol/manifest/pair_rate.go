package manifest

// tripsPerSecond is for a round trip of 30 ms. The pair bound lets a pair move two pieces in each one-way trip.
const tripsPerSecond = 66

// growPieceSize doubles pieceSize while the pair bound would hold every member below the budget even with all others as
// partners. That takes a small audience and a fast origin; otherwise larger pieces only cost (journal/fast-links.md).
func (t *Table) growPieceSize(pieceSize int, options BuildOptions) int {
	const minPieceCount, maxPaddingDivisor = 512, 6
	packSize, partnerCount := t.sumSizes(), int64(options.MemberCount-1)
	for partnerCount > 0 && pieceSize < MaxPieceSize && partnerCount*2*int64(pieceSize)*tripsPerSecond < options.BudgetRate {
		larger, padding := int64(2*pieceSize), int64(0)
		for _, file := range t.Files {
			padding += (larger - file.Size%larger) % larger
		}
		if packSize/larger < minPieceCount || padding > packSize/maxPaddingDivisor {
			break
		}
		pieceSize *= 2
	}
	return pieceSize
}
