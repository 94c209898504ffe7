package store

import (
	"errors"
	"os"
	"testing"
	"time"

	"pollen/internal/platform/disk"
)

func TestStalledCopyOverAFinishedFileIsNoEdit(t *testing.T) {
	m, halfSize := newMemberWithShortenedFilm(t)
	if m.version.ReadDataVersion(m.getPath(filmPath)) == (disk.DataVersion{}) {
		t.Skip("the volume does not show the writers of a file")
	}
	writer, err := os.OpenFile(m.getPath(filmPath), os.O_WRONLY|os.O_APPEND, 0)
	requireSuccess(t, errors.Join(err, os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(-2*time.Hour)), m.Flush()))
	m.expectState(Verifying)
	_, err = writer.Write(m.source.files[filmPath][halfSize:])
	requireSuccess(t, errors.Join(err, writer.Close()))
	m.expectFetchedCount(0)
	m.expectOutput(m.source.files)
}

// replaceByCopy gives path a new inode with the modification time modified, as "cp -a" does.
func replaceByCopy(t *testing.T, path string, modified time.Time) {
	data, err := os.ReadFile(path)
	requireSuccess(t, errors.Join(err, os.Remove(path), os.WriteFile(path, data, 0o600), os.Chtimes(path, time.Time{}, modified)))
}

func TestEarlierImportWithPreservedAttributesIsKept(t *testing.T) {
	t.Parallel()
	for _, isDirectoryCopied := range []bool{false, true} {
		m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		markerPath, modified := m.version.getReservedPath(markerFileName), time.Now().Add(-time.Hour)
		if disk.ReadBirthTime(disk.OS{}, markerPath) == 0 {
			t.Skip("the volume has no birth times")
		}
		if isDirectoryCopied {
			replaceByCopy(t, markerPath, modified)
		}
		replaceByCopy(t, m.getPath(filmPath), modified)
		m.completeDownload()
		m.closeStore()
		requireSuccess(t, errors.Join(os.Remove(m.version.getDownloadedListPath()), os.Truncate(markerPath, 0), os.Chtimes(m.version.directory, time.Time{}, modified.Add(-time.Hour))))
		if isDirectoryCopied {
			requireSuccess(t, os.Chtimes(markerPath, time.Time{}, modified))
		}
		m.expectWithdrawal(filmPath, !isDirectoryCopied)
	}
}
