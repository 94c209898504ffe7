package download

import (
	"testing"

	"pollen/internal/protocol/wire"
)

func TestSwapRateExcludesGrantedAndImportedPieces(t *testing.T) {
	download := openDownload(t, buildSource(t))
	download.Download.Reserve(1)
	download.Download.Reserve(2)
	download.markHeld([]int{1, 2, 3, 4})
	if actual := download.Demand().SwapRate; actual.BytesPerSecond != 0 {
		t.Errorf("without a swap: actual %+v, expected no rate", actual)
	}
	download.picker.Reserve(5)
	download.picker.Reserve(6)
	download.markHeld([]int{5, 6})
	if actual := download.Demand().SwapRate; actual.BytesPerSecond <= 0 {
		t.Errorf("after two swaps: actual %+v, expected a rate", actual)
	}
}

func TestMemberThatOnlyAnOriginSuppliesAsksForTheFileTable(t *testing.T) {
	download := openDownload(t, buildSourceOfSize(t, 200*wire.BlockSize))
	tablePieceCount := download.config.Header.TablePieceCount()
	download.markHeld([]int{100})
	if actual := download.RarestMissing(32); len(actual) != 32 {
		t.Errorf("with one piece: actual candidates %v, expected 32 to trade with", actual)
	}
	for piece := range tablePieceCount + maxPiecesBeforeTable {
		download.markHeld([]int{101 + piece})
	}
	if actual := download.RarestMissing(32); len(actual) != tablePieceCount || actual[0] != 0 {
		t.Errorf("actual candidates %v, expected the %d pieces of the file table", actual, tablePieceCount)
	}
}
