package picker

import (
	"math/rand/v2"
	"testing"

	"pollen/internal/protocol/bitmap"
)

func TestWithoutAnOriginPickTakesFirstWhatOnlyLeavingPartnersHold(t *testing.T) {
	const pieceCount, exclusivePiece = 10_000, 9000
	for _, isOriginLost := range []bool{false, true} {
		picker := New(bitmap.New(pieceCount), 0, rand.New(rand.NewPCG(1, 2)))
		picker.SetOrder(&FileOrder{groups: []fileGroup{{first: 0, end: 100}, {first: 100, end: pieceCount}}})
		picker.SetOriginLost(isOriginLost)
		leaving := picker.AddPartner(bitmap.NewFull(pieceCount))
		picker.AddPartner(bitmap.NewFull(pieceCount))
		for first := 0; first < pieceCount; first += pieceCount / 4 {
			pieces := bitmap.New(pieceCount)
			pieces.SetRange(first, first+pieceCount/4)
			pieces.Clear(exclusivePiece)
			picker.AddPartner(pieces)
		}
		first, _ := picker.Pick(leaving)
		second, _ := picker.Pick(leaving)
		if (first == exclusivePiece) != isOriginLost || second >= 100 {
			t.Errorf("isOriginLost %t: actual picks %d and %d, expected piece %d only without an origin, and then the first file", isOriginLost, first, second, exclusivePiece)
		}
	}
}
