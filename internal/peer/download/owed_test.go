package download

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestOwedPieceThatIsAbsentIsFetchedFirst(t *testing.T) {
	source := buildSource(t)
	debtor, holder := openDownload(t, source), openDownload(t, source)
	writePieces(t, debtor, source, 0)
	commitFirstPiece(t, debtor)
	debtor.config.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		owed := bitmap.New(header.PieceCount())
		for _, piece := range []int{0, 20, 21, 30} {
			owed.Set(piece)
		}
		return owed, false
	}
	if _, _, err := debtor.ReadPiece(20, nil); err == nil || !debtor.IsAwaited(30) || debtor.IsAwaited(0) {
		t.Fatalf("actual error %v and owed pieces %v, expected an error and the absent pieces 20, 21 and 30", err, debtor.owedPieces)
	}
	if demand, candidates := debtor.Demand(), debtor.RarestMissing(8); !demand.IsOwing || !slices.Equal(candidates, []int{20, 21, 30}) {
		t.Errorf("actual demand %+v with candidates %v, expected one for the owed pieces", demand, candidates)
	}

	for piece := 1; piece < source.Header().PieceCount(); piece++ {
		holder.picker.MarkHeld(piece)
	}
	supplier := addPartner(t, debtor)
	if err := supplier.ApplyAnnouncement(addPartner(t, holder).Announce()); err != nil {
		t.Fatal(err)
	}
	debtor.PlanRound(time.Now())
	if piece, ok := supplier.Pick(time.Now(), true); piece != 20 || !ok || debtor.Demand().IsOwing {
		t.Errorf("actual pick %d (%t) and demand %+v, expected piece 20 from the partner and nothing from the origin", piece, ok, debtor.Demand())
	}
}
