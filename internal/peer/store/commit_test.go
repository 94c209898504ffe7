package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// openWithTable returns a member that holds the file table, and the pieces that it lacks.
func openWithTable(t *testing.T, fileSystem *disktest.FS, source *testPack) (*member, []int) {
	m := newMember(t, fileSystem, source)
	m.settings.WorkerCount = defaultWorkerCount
	m.reopenStore()
	for piece := range source.Header().TablePieceCount() {
		requireSuccess(t, m.deliverPieces(piece))
	}
	return m, slices.Collect(m.Held().Missing())
}

func TestCommitOfManyFilesSharesItsFlushesAndIsDurable(t *testing.T) {
	const fileCount, flushDuration = 3*maxConcurrentSyncs - 1, 20 * time.Millisecond
	files := map[string][]byte{}
	for index := range fileCount {
		files[fmt.Sprint(index)] = generateBytes(fmt.Sprint(index), testPieceSize)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	for name, test := range map[string]struct {
		isWriteBackDisabled bool
		expectedSyncCount   int // includes the directory and the record
		expectedDuration    time.Duration
	}{
		"one flush for all files": {false, 3, 2 * flushDuration},
		"concurrent flushes":      {true, fileCount + 2, 4 * flushDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := disktest.New()
				fileSystem.IsWriteBackDisabled, fileSystem.BeforeSync = test.isWriteBackDisabled, func() { time.Sleep(flushDuration) }
				m, pieces := openWithTable(t, fileSystem, source)
				for _, piece := range pieces {
					requireSuccess(t, m.writePiece(piece))
				}
				start, startCount := time.Now(), fileSystem.Counters().SyncCount
				requireSuccess(t, m.commitPending())
				duration, syncCount := time.Since(start), fileSystem.Counters().SyncCount-startCount
				if duration != test.expectedDuration || syncCount != test.expectedSyncCount {
					t.Errorf("%d syncs in %v, expected %d in %v", syncCount, duration, test.expectedSyncCount, test.expectedDuration)
				}
				fileSystem.LosePower(nil)
				m.reopenStore()
				if count := m.completeDownload(); count != 0 {
					t.Errorf("fetched %d pieces after the power loss, expected 0", count)
				}
			})
		})
	}
}

func TestBacklogLimitFollowsTheCommitRate(t *testing.T) {
	const pieceSize, minPieceCount = minBacklogLimit / 8, 8
	source := publishPack(t, map[string][]byte{"film": make([]byte, 8*minBacklogLimit)}, manifest.BuildOptions{PieceSize: pieceSize})
	synctest.Test(t, func(t *testing.T) {
		var commitDuration time.Duration
		fileSystem := disktest.New()
		fileSystem.BeforeSync = func() { time.Sleep(commitDuration / 2) }
		m, pieces := openWithTable(t, fileSystem, source)
		commitDuration = time.Minute
		requireSuccess(t, m.deliverPieces(pieces[0]))
		pieces, commitDuration = pieces[1:], targetCommitDuration/2
		for _, expected := range []int{minPieceCount, 2 * minPieceCount, 4 * minPieceCount} {
			actual := 0
			for ; actual < len(pieces) && !m.IsBacklogFull(); actual++ {
				requireSuccess(t, m.writePiece(pieces[actual]))
			}
			if delay, _ := m.getCommitDelay(); actual != expected || delay > 0 {
				t.Fatalf("full after %d pieces with a commit in %v, expected %d and no delay", actual, delay, expected)
			}
			requireSuccess(t, m.commitPending())
			pieces = pieces[actual:]
		}
	})
}

func TestScansOfManyFilesAreRarerDuringTheDownload(t *testing.T) {
	for state, expected := range map[State]time.Duration{Downloading: 6 * time.Second, Complete: minScanInterval} {
		store := Store{config: Config{Header: manifest.Header{FileCount: 600}}, status: Status{State: state}}
		if actual := store.computeScanInterval(time.Millisecond); actual != expected {
			t.Errorf("%s: interval = %v, expected %v", state, actual, expected)
		}
	}
}
