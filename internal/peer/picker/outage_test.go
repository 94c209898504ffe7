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

// The member's one slow partner lacks half of the pack, and that partner's partners lack only one piece.
func TestRetainedPiecesSingleOutThePieceThatWouldLeave(t *testing.T) {
	const pieceCount, exclusivePiece = 1000, 900
	newPicker := func(held *bitmap.Bitmap) *Picker {
		picker := New(held, 0, rand.New(rand.NewPCG(1, 2)))
		picker.SetOriginLost(true)
		return picker
	}
	middle := newPicker(bitmap.New(pieceCount))
	middle.AddPartner(bitmap.NewFull(pieceCount))
	for first := 0; first < pieceCount; first += pieceCount / 4 {
		pieces := bitmap.New(pieceCount)
		pieces.SetRange(first, first+pieceCount/4)
		pieces.Clear(exclusivePiece)
		middle.AddPartner(pieces)
	}
	slow, fast := newPicker(bitmap.New(pieceCount)), newPicker(bitmap.NewFull(pieceCount))
	for _, picker := range []*Picker{slow, fast} {
		picker.AddPartner(bitmap.New(pieceCount)).SetRetainedPieces(middle.ListRetainedPieces())
	}
	leaving := slow.AddPartner(bitmap.NewFull(pieceCount))
	if actual, _ := slow.PickEndangered(leaving); actual != exclusivePiece {
		t.Errorf("actual pick %d, expected %d", actual, exclusivePiece)
	}
	if actual, ok := slow.PickEndangered(leaving); ok {
		t.Errorf("a second pick is %d, expected none", actual)
	}
	if fastCount, slowCount := fast.CountEndangered(), slow.CountEndangered(); fastCount != 1 || slowCount != 0 {
		t.Errorf("endangered pieces: %d of the fast member and %d of the slow one, expected 1 and 0", fastCount, slowCount)
	}
}

func TestWithoutAnOriginAMemberWithLittleToGiveTakesTheRarestPiece(t *testing.T) {
	const pieceCount, ownPiece, rarePiece = 1000, 999, 900
	for _, isOriginLost := range []bool{false, true} {
		held, common := bitmap.New(pieceCount), bitmap.New(pieceCount)
		held.Set(ownPiece)
		common.SetRange(0, 100)
		picker := New(held, 0, rand.New(rand.NewPCG(1, 2)))
		picker.SetOrder(&FileOrder{groups: []fileGroup{{first: 0, end: 100}, {first: 100, end: pieceCount}}})
		picker.SetOriginLost(isOriginLost)
		picker.AddPartner(common.Clone())
		common.Set(rarePiece)
		if actual, _ := picker.Pick(picker.AddPartner(common)); (actual == rarePiece) != isOriginLost {
			t.Errorf("isOriginLost %t: actual pick %d, expected piece %d only without an origin", isOriginLost, actual, rarePiece)
		}
	}
}

// The slow member knows of no other, so every piece looks endangered to it. The fast one knows of a second that lacks only one piece.
func TestSlowMemberFirstTakesWhatItsLeavingPartnerKnowsToBeEndangered(t *testing.T) {
	const pieceCount, exclusivePiece = 1000, 900
	retained := bitmap.NewFull(pieceCount)
	retained.Clear(exclusivePiece)
	slow, fast := New(bitmap.New(pieceCount), 0, rand.New(rand.NewPCG(1, 2))), New(bitmap.NewFull(pieceCount), 0, rand.New(rand.NewPCG(1, 2)))
	fast.AddPartner(bitmap.New(pieceCount)).SetRetainedPieces(retained)
	slow.SetOriginLost(true)
	leaving := slow.AddPartner(bitmap.NewFull(pieceCount))
	leaving.SetRetainedPieces(fast.ListOutlastingPieces())
	if actual, _ := slow.PickEndangered(leaving); actual != exclusivePiece {
		t.Errorf("actual pick %d, expected %d", actual, exclusivePiece)
	}
	if _, ok := slow.PickEndangered(leaving); !ok {
		t.Error("no second pick, expected a piece that its own partners lack")
	}
}
