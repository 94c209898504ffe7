package store

import (
	"io/fs"
	"slices"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// deniedOpenDisk refuses to open the file at path.
type deniedOpenDisk struct {
	disk.FS
	path string
}

func (d *deniedOpenDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path {
		return nil, fs.ErrPermission
	}
	return d.FS.OpenFile(path, flag, permissions)
}

// newMemberWithLockedFilm returns a member that lacks only the pack's last piece, and has failed to read owedPiece of the film.
func newMemberWithLockedFilm(t *testing.T) (m *member, fileSystem *deniedOpenDisk, owedPiece int) {
	fileSystem = &deniedOpenDisk{FS: disktest.New()}
	m = newMember(t, fileSystem, publishDefaultPack(t))
	m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		owed := bitmap.New(header.PieceCount())
		owed.Set(owedPiece)
		return owed, false
	}
	m.reopenStore()
	for piece := range len(m.source.pieces) - 1 {
		requireSuccess(t, m.deliverPieces(piece))
	}
	first, _ := m.getFilmPieces()
	fileSystem.path, owedPiece = m.getPath(filmPath), first+1
	requireSuccess(t, m.pack.handles.CloseAll())
	_, _, err := m.ReadPiece(owedPiece, nil)
	expectError(t, err, ErrUnreadable)
	requireSuccess(t, m.Flush())
	if actual, expected := slices.Collect(m.Held().Missing()), []int{owedPiece, len(m.source.pieces) - 1}; !slices.Equal(actual, expected) {
		t.Fatalf("missing pieces: actual %v, expected %v", actual, expected)
	}
	return m, fileSystem, owedPiece
}

func TestOwedPieceOfALockedFileIsFetchedAgainAndSent(t *testing.T) {
	m, fileSystem, owedPiece := newMemberWithLockedFilm(t)
	requireSuccess(t, m.deliverPieces(owedPiece))
	for range 2 {
		requireSuccess(t, m.Flush())
		if _, data, err := m.ReadPiece(owedPiece, nil); err != nil || !slices.Equal(data, m.source.pieces[owedPiece]) {
			t.Fatalf("reading piece %d during the lock returned %v, expected its bytes", owedPiece, err)
		}
		m.reopenStore()
	}
	fileSystem.path = ""
	m.expectFetchedCount(1)
	m.expectOutput(m.source.files)
}

func TestSuspendedPieceIsNotLost(t *testing.T) {
	for name, endSuspension := range map[string]func(*member, *deniedOpenDisk){
		"lock ends":     func(_ *member, fileSystem *deniedOpenDisk) { fileSystem.path = "" },
		"download ends": func(m *member, _ *deniedOpenDisk) { requireSuccess(t, m.deliverPieces(len(m.source.pieces)-1)) },
		"restart": func(m *member, fileSystem *deniedOpenDisk) {
			m.closeStore()
			fileSystem.path = ""
			m.reopenStore()
		},
	} {
		m, fileSystem, owedPiece := newMemberWithLockedFilm(t)
		endSuspension(m, fileSystem)
		if requireSuccess(t, m.Flush()); !m.Held().Has(owedPiece) {
			t.Errorf("%s: piece %d is missing, expected it held", name, owedPiece)
		}
	}
}

func TestOwedPieceOfALockedAndSkippedFileIsFetchedAgainAndSent(t *testing.T) {
	m, _, owedPiece := newMemberWithLockedFilm(t)
	m.applyPreference(selection.PreferSkip, filmPath)
	requireSuccess(t, m.Flush())
	if skipped := m.Selection().Skipped; m.Held().Has(owedPiece) || skipped.Has(owedPiece) || !skipped.Has(owedPiece+1) {
		t.Fatalf("piece %d is held or skipped, or the next is not skipped; expected only the owed one to be fetched", owedPiece)
	}
	requireSuccess(t, m.deliverPieces(owedPiece))
	requireSuccess(t, m.Flush())
	if _, data, err := m.ReadPiece(owedPiece, nil); err != nil || !slices.Equal(data, m.source.pieces[owedPiece]) {
		t.Errorf("reading piece %d during the lock returned %v, expected its bytes", owedPiece, err)
	}
	if !m.Selection().Skipped.Has(owedPiece) {
		t.Errorf("piece %d is not skipped again", owedPiece)
	}
}
