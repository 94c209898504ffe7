package store

import (
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// timedVolume takes duration for each sync, and counts them.
type timedVolume struct {
	disk.File
	duration   time.Duration
	dirtyBytes int64
	measureErr error
	syncCount  *int
}

func (v timedVolume) Sync() error {
	*v.syncCount++
	time.Sleep(v.duration)
	return nil
}

func (v timedVolume) MeasureDirtyBytes() (int64, error) { return v.dirtyBytes, v.measureErr }

func (timedVolume) Close() error { return nil }

func TestVolumeIsSyncedOnlyWhileThatIsFaster(t *testing.T) {
	t.Parallel()
	const commitCount, filesPerCommit = 4, 2 * minVolumeSyncFileCount
	files := map[string][]byte{}
	for index := range (commitCount + 1) * filesPerCommit {
		files[fmt.Sprint(index)] = generateBytes(fmt.Sprint(index), testPieceSize/16)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	for volume, expected := range map[timedVolume]int{
		{duration: time.Microsecond, dirtyBytes: filesPerCommit * 16 << 10}: commitCount - 1,
		{duration: time.Minute}:                               1,
		{duration: time.Minute, dirtyBytes: 1 << 30}:          0,
		{duration: time.Minute, measureErr: fs.ErrPermission}: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, actual := disktest.New(), 0
			fileSystem.BeforeSync = func() { time.Sleep(time.Millisecond) }
			m := newMember(t, fileSystem, source)
			m.reopenStore()
			m.deliverTable()
			volume.syncCount = &actual
			m.pack.volume = volume
			for commit := range commitCount {
				for offset := range filesPerCommit / 16 {
					requireSuccess(t, m.writePiece(source.header.TablePieceCount()+commit*filesPerCommit/16+offset))
				}
				requireSuccess(t, m.commitPending())
			}
			if actual != expected {
				t.Errorf("the volume %+v was synced %d times, expected %d", volume, actual, expected)
			}
		})
	}
}

func TestCommitChangesToTheVolumeOnlyIfItsFilesWouldTakeLonger(t *testing.T) {
	t.Parallel()
	const fileCount = 2 * minVolumeSyncFileCount
	source := publishSmallFiles(t, fileCount)
	for name, test := range map[string]struct {
		isSlow     func(syncNumber int64) bool
		dirtyBytes int64
		expected   int
	}{
		"every sync waits":       {func(int64) bool { return true }, 200 << 20, 1},
		"the volume is slower":   {func(int64) bool { return true }, 100 << 30, 0},
		"only the first waits":   {func(syncNumber int64) bool { return syncNumber == 1 }, 200 << 20, 0},
		"only a later one waits": {func(syncNumber int64) bool { return syncNumber == fileCount/2 }, 200 << 20, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, actual := disktest.New(), 0
			fileSystem.IsWriteBackDisabled = true
			m := newMember(t, fileSystem, source)
			m.reopenStore()
			m.deliverTable()
			m.pack.volume = timedVolume{duration: time.Second, dirtyBytes: test.dirtyBytes, syncCount: &actual}
			for piece := range m.Held().Missing() {
				requireSuccess(t, m.writePiece(piece))
			}
			var syncCount atomic.Int64
			fileSystem.BeforeSync = func() {
				if test.isSlow(syncCount.Add(1)) {
					time.Sleep(time.Second)
				}
			}
			requireSuccess(t, m.commitPending())
			if hasSkippedFiles := syncCount.Load() < fileCount; actual != test.expected || hasSkippedFiles != (test.expected == 1) {
				t.Errorf("%s: actual %d syncs of the volume and %d others, expected %d, and otherwise one for each file", name, actual, syncCount.Load(), test.expected)
			}
		})
	}
}
