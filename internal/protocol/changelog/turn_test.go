package changelog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
)

func TestWritersTakeTurnsOfAnyLengthAndSkipCrashedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := Directory{FS: disktest.New(), Path: "/log"}
		for index := range 20 {
			if err := storage.Create(t.Context(), fmt.Sprintf("%s/%016d-crashed", queueDirectory, index), nil); err != nil {
				t.Fatal(err)
			}
		}
		start := time.Now()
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
			time.Sleep(renewalInterval / 10) // The lock of the file system in memory does not wait.
		}
		writers.Wait()
		if hasQueue, err := HasQueue(t.Context(), storage); hasQueue || err != nil || time.Since(start) > 17*maxSilence {
			t.Errorf("actual queue %t, %v after %v, expected none after one wait for all crashed writers", hasQueue, err, time.Since(start))
		}
	})
}

func TestDelegateLeavesRoomForTheNextSnapshot(t *testing.T) {
	chain := *appendText(t, newDirectory(t), newKeys(t), nil, "0")
	for changesSize, expected := range map[int]error{MaxChangesSize / 2: nil, MaxChangesSize - MaxEntrySize: ErrFull} {
		if chain.changesSize = changesSize; !errors.Is(chain.CheckDelegateRoom(), expected) {
			t.Errorf("actual error %v after %d bytes, expected %v", chain.CheckDelegateRoom(), changesSize, expected)
		}
	}
}

func TestSimultaneousWritersNeverShareATurn(t *testing.T) {
	storage := newDirectory(t)
	var holderCount atomic.Int32
	var isShared, isSlow atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for range 25 {
				start := time.Now()
				endTurn, err := WaitForTurn(t.Context(), storage)
				if err != nil {
					t.Error(err)
					return
				}
				if holderCount.Add(1) > 1 {
					isShared.Store(true)
				}
				time.Sleep(time.Millisecond)
				holderCount.Add(-1)
				if endTurn(); time.Since(start) > renewalInterval {
					isSlow.Store(true)
				}
			}
		})
	}
	if writers.Wait(); isShared.Load() && !isSlow.Load() { // A slow writer can pass for a crashed one.
		t.Error("two writers have had the turn")
	}
}
