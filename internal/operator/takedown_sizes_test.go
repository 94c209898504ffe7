package operator

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
)

func TestTakedownCarriesTheSizeOfEveryCut(t *testing.T) {
	directory, dueTime := initDirectory(t), time.Now().Add(time.Hour)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "notes": "notes"})
	takeDown(t, directory, "film", dueTime)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "cut", "notes": "notes"})
	if actual, expected := catalog.FindDueSizes(directory.Catalog().Takedowns, dueTime), []int64{1, 3}; !slices.Equal(actual, expected) {
		t.Errorf("sizes: actual %v, expected %v", actual, expected)
	}
}
