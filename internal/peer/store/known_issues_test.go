package store

import (
	"io/fs"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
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

// It passes only while its bug exists (journal/bug-unreadable-file-blocks-partners.md).
func TestKnownIssueLockedFileIsOfferedUntilAReadFails(t *testing.T) {
	fileSystem := &deniedOpenDisk{FS: disktest.New()}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.path = m.getPath(filmPath)
	piece, _ := m.getFilmPieces()
	for _, expected := range []bool{true, false} {
		requireSuccess(t, m.Flush())
		if actual := m.Status().UnreadablePieces == nil; actual != expected {
			t.Errorf("the film is offered: actual %v, expected %v", actual, expected)
		}
		_, _, err := m.ReadPiece(piece+1, nil)
		expectError(t, err, ErrUnreadable)
	}
}
