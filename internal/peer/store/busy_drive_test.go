package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
)

// See journal/bugs/commit-waits-for-other-programs.md. Every sync waits for 200 MB of another program, at 50 MB/s.
func TestKnownIssueSmallFilesWaitForABusyDriveAtEachSync(t *testing.T) {
	const queueDuration, minDuration = 4 * time.Second, 45 * time.Second
	source := publishSmallFiles(t, 2000)
	synctest.Test(t, func(t *testing.T) {
		fileSystem := disktest.New()
		fileSystem.IsWriteBackDisabled = true
		m := newMember(t, fileSystem, source)
		m.settings.WorkerCount = defaultWorkerCount
		m.reopenStore()
		m.deliverTable()
		m.pack.volume = timedVolume{duration: queueDuration, dirtyBytes: 200e6, syncCount: new(int)}
		fileSystem.BeforeSync = func() { time.Sleep(queueDuration) }
		start := time.Now()
		requireSuccess(t, m.deliverPieces(slices.Collect(m.Held().Missing())...))
		m.expectState(Complete)
		if actual := time.Since(start); actual < minDuration {
			t.Errorf("the files took %v of simulated time; remove this test and its line in README.md", actual)
		}
	})
}
