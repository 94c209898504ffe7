package store

import (
	"slices"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestFileThatLacksOnlyASharedPieceIsReadyWhileItIsIntact(t *testing.T) {
	files := map[string][]byte{"a": generateBytes("a", 3000), "b": generateBytes("b", 3000), "c": generateBytes("c", 3000)}
	m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{}))
	expectReadyFiles := func(expected ...string) {
		t.Helper()
		listed, err := m.ListFiles()
		requireSuccess(t, err)
		var actual []string
		for _, file := range listed {
			if file.IsReady && file.HeldBytes == file.Size {
				actual = append(actual, file.Path)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("actual ready files %q, expected %q", actual, expected)
		}
	}
	requireSuccess(t, m.settings.FS().Remove(m.getPath("b")))
	requireSuccess(t, m.Flush())
	expectReadyFiles("a", "c")
	m.reopenStore()
	requireSuccess(t, m.Flush())
	expectReadyFiles("a", "c")
	m.overwriteFile(m.getPath("c"), 100, []byte("edit"))
	expectReadyFiles("a")
}
