package store

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestCompleteIsCheckedWhenItIsReported(t *testing.T) {
	source := publishDefaultPack(t)
	for name, change := range map[string]func(*member){
		"deleted":       func(m *member) { requireSuccess(t, m.version.Remove(m.getPath("z.mp4"))) },
		"empty deleted": func(m *member) { requireSuccess(t, m.version.Remove(m.getPath("empty"))) },
		"edited":        func(m *member) { m.overwriteFile(m.getPath("a.srt"), 5, []byte("edit")) },
	} {
		m := newMember(t, disktest.New(), source)
		m.reopenStore()
		m.completeDownload()
		fingerprint := m.Status().Fingerprint
		expectComplete := func(expected bool) {
			inside, outside := m.ConfirmComplete(), fingerprint.Matches(m.settings.FileSystem, m.settings.StateDirectory)
			if inside != expected || outside != expected {
				t.Errorf("%s: ConfirmComplete = %v and Matches = %v, expected %v", name, inside, outside, expected)
			}
		}
		expectComplete(true)
		change(m)
		expectComplete(false)
	}
}

// diskWithoutTimestamps hides every write from a scan of metadata.
type diskWithoutTimestamps struct{ disk.FS }

func (d diskWithoutTimestamps) Lstat(path string) (disk.Info, error) {
	info, err := d.FS.Lstat(path)
	return disk.Info{Type: info.Type, Size: info.Size}, err
}

func TestScrubFindsDamageAtALimitedRate(t *testing.T) {
	const size = 5 * scrubBatchSize / 2
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", size)}, manifest.BuildOptions{PieceSize: 1 << 20})
	synctest.Test(t, func(t *testing.T) {
		fileSystem := disktest.New()
		m := newMember(t, diskWithoutTimestamps{fileSystem}, source)
		m.reopenStore()
		m.completeDownload()
		m.overwriteFile(m.getPath("film"), size-10, []byte("decay"))
		before := fileSystem.Counters()
		stop := m.startRun()
		time.Sleep(2*scrubInterval + time.Second)
		after := fileSystem.Counters()
		if count := after.ReadByteCount - before.ReadByteCount; count > 2*scrubBatchSize || after.OpenFileCount != before.OpenFileCount {
			t.Errorf("read %d bytes with %d files left open, expected at most %d and %d", count, after.OpenFileCount, 2*scrubBatchSize, before.OpenFileCount)
		}
		time.Sleep(scrubInterval)
		stop()
		m.expectState(Downloading)
		m.expectFetchedCount(1)
	})
}
