package store

import (
	"errors"
	"testing"

	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/purge"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestImportedCopyIsNamedOnlyOnceItHoldsNoPiece(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
		awaitsAnswer := true
		m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
			return bitmap.New(header.PieceCount()), awaitsAnswer
		}
		m.reopenStore()
		m.takeDown(m.source.getDigest(filmPath))
		requireSuccess(t, m.Flush())
		if paths, err := m.findCopies(); len(paths) > 0 || !errors.Is(err, copies.ErrSearchUnfinished) {
			t.Fatalf("copies %q and error %v, expected none and ErrSearchUnfinished while the film has held pieces", paths, err)
		}
		if awaitsAnswer = false; isPurged {
			m.closeStore()
			requireSuccess(t, purge.ApplyToPack(m.settings.FS(), m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil))
		} else {
			requireSuccess(t, m.Flush())
		}
		m.expectCopies(filmPath)
		requireSuccess(t, m.settings.FS().Remove(m.getPath(filmPath)))
		m.reopenStore()
		if actual := m.fetchSelection(); actual != 0 {
			t.Errorf("purged %v: fetched %d pieces after the deletion of the named copy, expected 0", isPurged, actual)
		}
		m.expectTakedown(true, true)
	}
}
