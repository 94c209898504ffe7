package store

import (
	"errors"
	"io/fs"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestDirectoryExistsOnlyWhileItHasASelectedFile(t *testing.T) {
	files := map[string][]byte{"Small/Moth/a": generateBytes("a", 2500), "Own/b": generateBytes("b", 2500), "c": generateBytes("c", 2500)}
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishPack(t, files, manifest.BuildOptions{PieceSize: 1024}))
	requireSuccess(t, disk.ReplaceFile(fileSystem, m.getPath("Own/notes"), []byte("own"), 0o600))
	m.applyPreference(selection.PreferRemove, "Small/Moth/a")
	m.applyPreference(selection.PreferRemove, "Own/b")
	for _, step := range []string{"the removal", "a restart"} {
		requireSuccess(t, m.Flush())
		if _, err := fileSystem.Lstat(m.getPath("Small")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("after %s: actual error %v for the directory, expected fs.ErrNotExist", step, err)
		}
		m.reopenStore()
	}
	m.applyPreference(selection.PreferNormal, "Small/Moth/a")
	requireSuccess(t, m.deliverPieces(m.source.shufflePieces(1)...))
	requireSuccess(t, m.Flush())
	m.expectOutput(map[string][]byte{"Small/Moth/a": files["Small/Moth/a"], "Own/notes": []byte("own"), "c": files["c"]})
}
