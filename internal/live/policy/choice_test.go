package policy

import (
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
)

func holdPieces(picker *Picker, sequence uint64, count int) {
	for index := range count {
		picker.MarkHeld(newLiveTestChunk(sequence), index)
	}
}

func TestViewerBeyondItsQuotaAnswersOnlyAPartnerThatLags(t *testing.T) {
	// The quota is 49, and 59 for any answer.
	for _, test := range []struct {
		heldCount, partnerCount int
		expected                bool
	}{{58, 49, true}, {59, 49, false}, {59, 48, true}, {68, 40, false}, {73, 10, true}, {74, 10, false}} {
		picker, pieces := newLiveTestPicker(), bitmap.New(2*liveTestPieceCount)
		picker.Advance(4 * time.Second)
		holdPieces(picker, 1, test.heldCount)
		for index := range test.partnerCount {
			pieces.Set(liveTestPieceCount + index)
		}
		partner := picker.AddPartner(true)
		partner.ApplyAnnouncement(&Announcement{Holdings: []Holding{{1, pieces}}})
		if _, actual := partner.Pick(true, 0); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
}

func TestViewerTakesPiecesOfTheNewestChunkBeforeItFinishesAnOldOne(t *testing.T) {
	// The quota of chunk 2 is 55.
	for newestCount, expectedSequence := range map[int]uint64{0: 2, 27: 2, 28: 1} {
		picker := newLiveTestPicker()
		holdPieces(picker, 1, 90)
		holdPieces(picker, 2, newestCount)
		picker.chunks[0].IsLast = true // It awaits no successor.
		picker.Advance(picker.parameters.Ramp)
		if piece, _ := addFullLivePartner(picker, 2*liveTestPieceCount, 2, 1).Pick(true, 0); piece.Sequence != expectedSequence {
			t.Errorf("with %d pieces of chunk 2: picked %+v, expected chunk %d", newestCount, piece, expectedSequence)
		}
	}
}

func TestLastPieceIsRequestedFromAFourthPartnerBeforeTheRescue(t *testing.T) {
	picker, requestCount := newLiveTestPicker(), 0
	holdPieces(picker, 1, liveTestPieceCount-1)
	holdPieces(picker, 2, 1)
	for now := picker.parameters.Ramp; now <= picker.parameters.RescueAge; now += 100 * time.Millisecond {
		picker.Advance(now)
		if _, ok := addFullLivePartner(picker, 2*liveTestPieceCount, 1).Pick(true, 0); ok {
			requestCount++
		}
	}
	if requestCount != 4 {
		t.Errorf("%d requests to partners that never deliver, expected 4", requestCount)
	}
}

func TestViewerThatGetsOnlyOldPiecesAsksTheOriginForARecentOne(t *testing.T) {
	picker := newLiveTestPicker()
	for second, expectedCount := range []int{0, 0, 0, 0, 0, 0, 1} {
		picker.Advance(time.Duration(second) * time.Second)
		holdPieces(picker, 1, 2+second)
		if actual, _ := picker.PollDemand(); actual != (Demand{Count: expectedCount}) {
			t.Errorf("after %d s: demand %+v, expected %d pieces", second, actual, expectedCount)
		}
	}
}
