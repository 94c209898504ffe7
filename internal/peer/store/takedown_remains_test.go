package store

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestOwedPieceOfTheFilmWithholdsTheConfirmationUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	withdrawal := original.publishChange(t, filmPath, nil)
	for name, change := range map[string]func(*member){
		"current version":    func(*member) {},
		"superseded version": func(m *member) { m.completeVersion(withdrawal) },
		"no file table":      func(m *member) { m.switchVersion(withdrawal) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newCompleteMember(t, disktest.New(), original)
				first, _ := m.getFilmPieces()
				m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
					owed := bitmap.New(header.PieceCount())
					if header.Root == original.header.Root {
						owed.Set(first + 2)
					}
					return owed, false
				}
				m.reopenStore()
				change(m)
				m.takeDown(original.getDigest(filmPath))
				for _, delay := range []time.Duration{0, purge.SettlementTimeout / 2, purge.SettlementTimeout / 2} {
					time.Sleep(delay)
					if m.isConfirmed() {
						t.Fatal("the takedown is confirmed beside the owed piece")
					}
					m.ReloadPreferences() // as when another pack gets its turn
					requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
				}
				if found := findBytes(m.settings.FS(), "/", original.pieces[first+2]); found != "" || !m.isConfirmed() {
					t.Errorf("the owed piece is in %q, and confirmed is %v; expected nowhere and true", found, m.isConfirmed())
				}
				m.reopenStore()
				if requireSuccess(t, errors.Join(m.Flush(), m.Flush())); !m.isConfirmed() {
					t.Error("after a restart the deleted piece withholds the confirmation again")
				}
			})
		})
	}
}

func TestStatusNamesATakenDownFileThatSharesAPiece(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, manifest.MaxSharedSize + 1} {
		files := map[string][]byte{"a.srt": []byte("text"), "film": generateBytes("film", size)}
		for packLayout, expectedCount := range map[manifest.Layout]int{manifest.Packed: 1, manifest.Isolated: 0} {
			m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{PieceSize: 256 << 10, Layout: packLayout}))
			m.takeDown(m.source.getDigest("film"))
			requireSuccess(t, m.Flush())
			if actual := m.Status().PartlyKeptFiles; len(actual) != expectedCount {
				t.Errorf("layout %d: actual %v, expected %d files", packLayout, actual, expectedCount)
			}
			if m.applyPreference(selection.PreferRemove, "a.srt"); len(m.Status().PartlyKeptFiles) > 0 {
				t.Errorf("layout %d: the film is partly kept without its neighbour", packLayout)
			}
		}
	}
}

func TestInactivePackKeepsNoPartOfATakenDownFile(t *testing.T) {
	t.Parallel()
	film := generateBytes("film", manifest.MaxSharedSize+1000)
	source := publishPack(t, map[string][]byte{"a.srt": []byte("text"), "film": film}, manifest.BuildOptions{PieceSize: 256 << 10})
	for _, isTakenDownFirst := range []bool{false, true} {
		m := newMember(t, disktest.New(), source)
		m.settings.PackName = "jury"
		m.reopenStore()
		if m.fetchSelection(); isTakenDownFirst {
			m.takeDown(source.getDigest("film"))
			requireSuccess(t, m.Flush())
		}
		m.closeStore()
		_, err := layout.SetActivePacks(m.settings.FS(), m.settings.StateDirectory, nil)
		requireSuccess(t, err)
		m.takeDown(source.getDigest("film"))
		for _, part := range [][]byte{film[:100], film[len(film)-100:]} {
			if found := findBytes(m.settings.FS(), "/", part); found != "" {
				t.Errorf("isTakenDownFirst %t: a part of the film is in %q, expected nowhere", isTakenDownFirst, found)
			}
		}
		expected := map[string][]byte{"jury/a.srt": []byte("text")}
		m.expectOutput(expected)
		m.reopenStore() // The member returns to the group.
		m.fetchSelection()
		m.expectOutput(expected)
	}
}

func TestLimitWriteThroughAnOpenDescriptorFollowsItsFile(t *testing.T) {
	t.Parallel()
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	editor, err := m.version.OpenFile(m.getPath(filmPath), os.O_WRONLY, 0)
	requireSuccess(t, err)
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	_, err = editor.WriteAt([]byte("edit"), 0)
	requireSuccess(t, errors.Join(err, editor.Close()))
	m.expectOutput(changeFile(m.source.files, filmPath, nil))
}
