package changelog

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
)

func TestWritersTakeTurnsOfAnyLengthAndSkipACrashedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := Directory{FS: disktest.New(), Path: "/log"}
		if err := storage.Create(t.Context(), queueDirectory+"/0000000000000001-crashed", nil); err != nil {
			t.Fatal(err)
		}
		var startedCount, endedCount atomic.Int32
		var writers sync.WaitGroup
		for index := range int32(3) {
			writers.Go(func() {
				endTurn, err := WaitForTurn(t.Context(), storage)
				if err != nil || startedCount.Add(1) != index+1 || endedCount.Load() != index {
					t.Errorf("writer %d has its turn after %d have ended, with the error %v", index, endedCount.Load(), err)
				}
				time.Sleep(5 * maxSilence)
				endedCount.Add(1)
				endTurn()
			})
			synctest.Wait()
		}
		writers.Wait()
		if hasQueue, err := HasQueue(t.Context(), storage); hasQueue || err != nil {
			t.Errorf("actual queue %t, %v, expected none", hasQueue, err)
		}
	})
}
