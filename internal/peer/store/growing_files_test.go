package store

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"pollen/internal/peer/store/layout"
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
	m.expectOutput(changeFile(m.source.files, layout.GetEditedPath(filmPath, 1), m.source.files[filmPath][:halfSize]))
}

// No writer is visible, as on macOS.
func TestStalledCopyOverAFinishedFileGetsItsPathBack(t *testing.T) {
	for _, test := range []struct {
		name                 string
		isRepaired, isEdited bool
	}{{name: "during the repair"}, {name: "after the repair", isRepaired: true}, {name: "other contents", isEdited: true}, {name: "other contents after the repair", isRepaired: true, isEdited: true}} {
		t.Run(test.name, func(t *testing.T) {
			m, halfSize := newMemberWithShortenedFilm(t)
			requireSuccess(t, os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(-2*time.Hour)))
			if requireSuccess(t, m.Flush()); test.isRepaired {
				m.completeDownload()
			}
			m.reopenStore()
			copied, expected := slices.Clone(m.source.files[filmPath]), m.source.files
			if test.isEdited {
				copied[len(copied)-1]++
				expected = changeFile(expected, layout.GetEditedPath(filmPath, 1), copied)
			}
			m.overwriteFile(m.getPath(layout.GetEditedPath(filmPath, 1)), int64(halfSize), copied[halfSize:])
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			if fetchedCount := m.completeDownload(); fetchedCount > 0 && !test.isEdited {
				t.Errorf("fetched %d pieces, expected 0", fetchedCount)
			}
			m.expectOutput(expected)
			m.expectWithdrawnFilmToStay(!test.isEdited)
		})
	}
}

func (m *member) expectWithdrawnFilmToStay(expected bool) {
	m.t.Helper()
	m.completeVersion(m.source.publishChange(m.t, filmPath, nil))
	if _, err := m.readOutput(filmPath); (err == nil) != expected {
		m.t.Errorf("reading the withdrawn film returned %v, expected it to stay: %v", err, expected)
	}
}
