package operator_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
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

func TestPublicationLeavesRoomInTheSnapshot(t *testing.T) {
	t.Parallel()
	const chunkSize = 1 << 20
	table, records := make([]byte, chunkSize), map[string][]byte{}
	for index := range state.MaxRecordsSize/chunkSize - 2 {
		records[fmt.Sprint("chunk/", index)] = table
	}
	next := &operator.Transaction{Transaction: (&state.State{Catalog: &catalog.Catalog{}, Records: records}).Begin()}
	_, _ = rand.Read(table) // It never fails.
	operatortest.RequireNoError(t, next.AddPackVersion(operator.PackRecord{Table: table}, nil))
	_, _ = rand.Read(table)
	operatortest.AssertErrorContains(t, next.AddPackVersion(operator.PackRecord{Table: table}, nil), "more than the limit")
}
