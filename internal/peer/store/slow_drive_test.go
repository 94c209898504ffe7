package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// runOnSlowDrive gives test a complete member with 4,000 small files, on a drive whose calls each take 10 ms of simulated time.
func runOnSlowDrive(t *testing.T, test func(t *testing.T, m *member)) {
	files := map[string][]byte{}
	for index := range 4000 {
		files[fmt.Sprint("file", 1000+index)] = generateBytes(fmt.Sprint(index), 100)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: 1 << 12})
	synctest.Test(t, func(t *testing.T) {
		var latency atomic.Int64
		m := newCompleteMember(t, disktest.Intercept(disktest.New(), func(disktest.Call) error {
			time.Sleep(time.Duration(latency.Load()))
			return nil
		}), source)
		latency.Store(int64(10 * time.Millisecond))
		defer latency.Store(0)
		test(t, m)
	})
}

func TestScrubOfASlowDriveYieldsToOtherWork(t *testing.T) {
	runOnSlowDrive(t, func(t *testing.T, m *member) {
		start := time.Now()
		requireSuccess(t, m.scrubBatch())
		if actual := time.Since(start); actual > 2*scrubBatchTimeout || m.scrubIndex == 0 {
			t.Errorf("a batch took %v up to piece %d, expected progress within %v", actual, m.scrubIndex, 2*scrubBatchTimeout)
		}
	})
}

func TestReportDoesNotWaitForASlowDriveButAnInspectionDoes(t *testing.T) {
	runOnSlowDrive(t, func(t *testing.T, m *member) {
		start := time.Now()
		for range 10 {
			if !m.ConfirmComplete() {
				t.Error("a slow drive made the store incomplete")
			}
		}
		if actual := time.Since(start); actual > 2*confirmTimeout {
			t.Errorf("ten reports took %v of simulated time, expected at most %v", actual, 2*confirmTimeout)
		}
		requireSuccess(t, m.version.Remove(m.getPath("file4999")))
		if m.InspectComplete() {
			t.Error("InspectComplete = true without the last file, expected false")
		}
	})
}

// allocationCountingDisk counts the calls of AllocatedSize.
type allocationCountingDisk struct {
	disk.FS
	callCount *atomic.Int64
}

func (d allocationCountingDisk) AllocatedSize(path string) (int64, error) {
	d.callCount.Add(1)
	return d.FS.AllocatedSize(path)
}

func TestSpaceCheckMakesNoCallForAFinishedFile(t *testing.T) {
	fileSystem := allocationCountingDisk{disktest.New(), new(atomic.Int64)}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.callCount.Store(0)
	requireSuccess(t, m.checkRequiredSpace())
	if actual := fileSystem.callCount.Load(); actual != 0 {
		t.Errorf("actual %d calls of AllocatedSize, expected none", actual)
	}
}

// See journal/bugs/reports-wait-for-a-slow-drive.md.
func TestKnownIssueReportOnASlowDrivePrecedesItsScan(t *testing.T) {
	runOnSlowDrive(t, func(t *testing.T, m *member) {
		requireSuccess(t, m.version.Remove(m.getPath("file4999")))
		if !m.ConfirmComplete() {
			t.Error("the report has missed no deletion; remove this test and its line in README.md")
		}
		if len(m.scanRequest) == 0 {
			t.Error("the report has requested no scan")
		}
	})
}
