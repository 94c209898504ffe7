package store

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestUnreadableFileDoesNotDelayTheRemovalOfItsNeighbour(t *testing.T) {
	files := map[string][]byte{"a": generateBytes("a", 2500), "b": generateBytes("b", 2500)}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: 1024})
	for _, contents := range [][]byte{files["a"], generateBytes("edit", 2500)} {
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, source)
		m.closeStore()
		m.saveFile("a", contents)
		m.settings.FileSystem = unreadableFileDisk{fileSystem, m.getPath("b")}
		requireSuccess(t, m.openStore())
		requireSuccess(t, m.Flush())
		m.applyPreference(selection.PreferRemove, "a")
		requireSuccess(t, m.Flush())
		_, err := fileSystem.Lstat(m.getPath("a"))
		_, editErr := fileSystem.Lstat(m.getPath("a (edited)"))
		if isDeleted, expected := errors.Is(err, fs.ErrNotExist) && editErr != nil, slices.Equal(contents, files["a"]); isDeleted != expected {
			t.Errorf("isDeleted = %v, expected %v", isDeleted, expected)
		}
	}
}
