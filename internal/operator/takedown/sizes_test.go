package takedown_test

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/catalog"
)

func TestTakedownCarriesTheSizeOfEveryCut(t *testing.T) {
	directory, dueTime := operatortest.InitDirectory(t), time.Now().Add(time.Hour)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"film": "A", "notes": "notes"})
	operatortest.TakeDown(t, directory, "film", dueTime)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"film": "cut", "notes": "notes"})
	if actual, expected := catalog.FindDueSizes(directory.Catalog().Takedowns, dueTime), []int64{1, 3}; !slices.Equal(actual, expected) {
		t.Errorf("sizes: actual %v, expected %v", actual, expected)
	}
}
