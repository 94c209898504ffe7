package disk

import (
	"math"
	"testing"

	"golang.org/x/sys/windows"
)

func TestCopyHasAnotherIDOnAVolumeWithoutFileIndexes(t *testing.T) {
	for index, isMissing := range map[uint32]bool{0: true, math.MaxUint32: true, 7: false} {
		original := windows.ByHandleFileInformation{FileIndexHigh: index, FileIndexLow: index}
		later := original
		later.CreationTime.LowDateTime++
		if actual := formatFileID(original) != formatFileID(later); actual != isMissing {
			t.Errorf("index %d: the IDs differ: actual %v, expected %v", index, actual, isMissing)
		}
	}
}
