package report

import (
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestWholeFileSharesAreTakenOnFirstReachingEachCheckpoint(t *testing.T) {
	header, held := &manifest.Header{PieceSize: 10, TotalSize: 100}, bitmap.New(10)
	files := []manifest.File{{Size: 25}, {Offset: 25, Size: 35}, {Offset: 60, Size: 40}}
	var actual WholeFileShares
	for _, piece := range []int{0, 1, 2, 3, 9, 4, 5, 6, 7, 8} {
		held.Set(piece)
		actual.ObserveHeld(held, header, files)
	}
	if expected := (WholeFileShares{25.0 / 50, 60.0 / 80}); !slices.Equal(actual, expected) {
		t.Errorf("shares = %v, expected %v", actual, expected)
	}
}
