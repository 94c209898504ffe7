package systemsim

import (
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

// scripts/histories.sh runs these tests before any history.
func requireSeededRuntime(t *testing.T) {
	if !isRuntimeSeeded || runtime.GOMAXPROCS(0) > 1 {
		t.Skip("requires the runtime of scripts/histories.sh on one core")
	}
}

func TestSeededRuntimeOrdersMapsWithoutAddresses(t *testing.T) {
	requireSeededRuntime(t)
	const entryCount = 2000 // more than a table of the standard runtime holds
	listValues := func() []int {
		entries := make(map[*int]int)
		for index := range entryCount {
			entries[new(index)] = index
		}
		values := slices.Collect(maps.Values(entries))
		first := slices.Index(values, 0) // An iteration starts at a seeded offset.
		return slices.Concat(values[first:], values[:first])
	}
	if first, second := listValues(), listValues(); !slices.Equal(first, second) {
		t.Errorf("actual orders %v... and %v..., expected the same", first[:8], second[:8])
	}
}

func TestSeededRuntimeSplitsLargeMaps(t *testing.T) {
	requireSeededRuntime(t)
	const entryCount = 100_000
	entries := make(map[int]bool)
	for index := range entryCount {
		entries[index] = true
	}
	if len(entries) != entryCount {
		t.Errorf("actual %d entries, expected %d", len(entries), entryCount)
	}
}

func TestSeededRuntimeResumesAYieldAfterAllRunnableGoroutines(t *testing.T) {
	requireSeededRuntime(t)
	const goroutineCount = 200 // fewer than a local run queue holds
	var finishedCount atomic.Int32
	for range goroutineCount {
		go finishedCount.Add(1)
	}
	runtime.Gosched()
	if actual := finishedCount.Load(); actual != goroutineCount {
		t.Errorf("actual %d finished goroutines, expected %d", actual, goroutineCount)
	}
}
