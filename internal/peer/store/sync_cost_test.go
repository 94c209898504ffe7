package store

import (
	"fmt"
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
	duration  time.Duration
	syncCount *int
}

func (v timedVolume) Sync() error {
	*v.syncCount++
	time.Sleep(v.duration)
	return nil
}

func (timedVolume) Close() error { return nil }

func TestVolumeIsSyncedOnlyWhileThatIsFaster(t *testing.T) {
	t.Parallel()
	const commitCount, filesPerCommit = 4, 2 * minVolumeSyncFileCount
	files := map[string][]byte{}
	for index := range (commitCount + 1) * filesPerCommit {
		files[fmt.Sprint(index)] = generateBytes(fmt.Sprint(index), testPieceSize/16)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	for duration, expected := range map[time.Duration]int{time.Microsecond: commitCount - 1, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, actual := disktest.New(), 0
			fileSystem.BeforeSync = func() { time.Sleep(time.Millisecond) }
			m := newMember(t, fileSystem, source)
			m.reopenStore()
			m.deliverTable()
			m.pack.volume = timedVolume{duration: duration, syncCount: &actual}
			for commit := range commitCount {
				for offset := range filesPerCommit / 16 {
					requireSuccess(t, m.writePiece(source.header.TablePieceCount()+commit*filesPerCommit/16+offset))
				}
				requireSuccess(t, m.commitPending())
			}
			if actual != expected {
				t.Errorf("a volume that takes %v was synced %d times, expected %d", duration, actual, expected)
			}
		})
	}
}
