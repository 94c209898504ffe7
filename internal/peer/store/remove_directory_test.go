package store

import (
	"errors"
	"io/fs"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// See journal/bugs/small-statements-of-the-page.md. A replaced small film gets selection.PreferRemove.
func TestKnownIssueRemovedFileLeavesItsEmptyDirectory(t *testing.T) {
	files := map[string][]byte{"Small/a": generateBytes("a", 2500), "b": generateBytes("b", 2500)}
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishPack(t, files, manifest.BuildOptions{PieceSize: 1024}))
	m.applyPreference(selection.PreferRemove, "Small/a")
	requireSuccess(t, m.Flush())
	if _, err := fileSystem.Lstat(m.getPath("Small/a")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("actual error %v for the removed file, expected fs.ErrNotExist", err)
	}
	if _, err := fileSystem.Lstat(m.getPath("Small")); err != nil {
		t.Errorf("%v; remove this test and its line in README.md", err)
	}
}
