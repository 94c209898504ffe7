package download

import "testing"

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
