package operator_test

import (
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

// An origin makes this check for each request of a patch. It is not parallel, because it counts the allocations of the process.
func TestCheckForAPackRecordCopiesNothing(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"film": "contents"})
	if !directory.HasPackRecord(1) || directory.HasPackRecord(2) {
		t.Error("expected the record of version 1 only")
	}
	checkCount := testing.AllocsPerRun(100, func() { directory.HasPackRecord(1) })
	if missCount := testing.AllocsPerRun(100, func() { directory.HasPackRecord(2) }); checkCount > missCount {
		t.Errorf("the check for an existing record makes %v allocations, expected the %v for a missing one", checkCount, missCount)
	}
}
