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
