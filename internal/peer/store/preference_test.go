package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestRemovalDeletesOnlyTheNamedOneOfSimilarPaths(t *testing.T) {
	files := map[string][]byte{}
	for _, path := range []string{"Istanbul", "İstanbul", "films/a", "films/\u200b"} {
		files[path] = generateBytes(path, 3000)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	for typed, removed := range map[string]string{"Istanbul": "Istanbul", "ISTANBUL": "Istanbul", "İSTANBUL": "İstanbul", "films/\u200b": "films/\u200b"} {
		m := newCompleteMember(t, disktest.New(), source)
		m.applyPreference(PreferRemove, typed)
		m.expectAllFilesExcept(removed)
	}
}
