package store

import (
	"os"
	"testing"
	"time"

	"pollen/internal/platform/disk"
)

// newMemberWithShortenedFilm returns a member that was complete, and has noticed that its film has only its first half.
func newMemberWithShortenedFilm(t *testing.T) (m *member, halfSize int) {
	m = newMember(t, disk.OS{}, publishDefaultPack(t))
	m.settings.GrowthTimeout = time.Hour
	m.completeVersion(m.source)
	halfSize = len(m.source.files[filmPath]) / 2
	requireSuccess(t, os.Truncate(m.getPath(filmPath), int64(halfSize)))
	requireSuccess(t, m.Flush())
	return m, halfSize
}

func TestCopyOverAFinishedFileIsNoEdit(t *testing.T) {
	for _, isUploading := range []bool{false, true} {
		m, halfSize := newMemberWithShortenedFilm(t)
		m.expectState(Verifying)
		if _, last := m.getFilmPieces(); isUploading {
			_, _, err := m.ReadPiece(last-1, nil)
			expectError(t, err, ErrUnreadable)
			requireSuccess(t, m.Flush())
			requireSuccess(t, m.deliverPieces(last-1))
			m.reopenStore()
			requireSuccess(t, m.Flush())
		}
		m.overwriteFile(m.getPath(filmPath), int64(halfSize), m.source.files[filmPath][halfSize:])
		m.expectFetchedCount(0)
		m.expectOutput(m.source.files)
	}
}

func TestShortenedFileIsRepairedAfterTheGrowthTimeout(t *testing.T) {
	m, halfSize := newMemberWithShortenedFilm(t)
	requireSuccess(t, os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(-2*time.Hour)))
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, getEditedPath(filmPath, 1), m.source.files[filmPath][:halfSize]))
}

// It passes only while its bug exists (journal/bug-open-in-storage.md). No writer is visible, as on macOS.
func TestKnownIssueStalledCopyOverAFinishedFileBecomesAnEdit(t *testing.T) {
	m, _ := newMemberWithShortenedFilm(t)
	requireSuccess(t, os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(-2*time.Hour)))
	requireSuccess(t, m.Flush())
	_, err := m.readOutput(filmPath)
	expectError(t, err, os.ErrNotExist)
}
