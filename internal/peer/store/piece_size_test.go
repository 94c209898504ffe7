package store

import (
	"testing"

	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestRenameWithANewPieceSizeFetchesOnlyTheTable(t *testing.T) {
	const filmSize, pieceSize = 2 * space.MinFreeBytes, 128 << 10
	original := publishPack(t, map[string][]byte{"film": generateBytes("film", filmSize)}, manifest.BuildOptions{PieceSize: pieceSize})
	for name, test := range map[string]struct{ pieceSize, freeBytes, expectedCount int }{
		"no space for a copy": {2 * pieceSize, 0, 1},
		"same piece size":     {pieceSize, 0, 1},
		"space for a copy":    {2 * pieceSize, filmSize, 1},
	} {
		m := newCompleteMember(t, disktest.New(), original)
		m.limitFreeSpace(int64(test.freeBytes))
		options := manifest.BuildOptions{Previous: original.Source, PieceSize: test.pieceSize}
		m.switchVersion(publishPack(t, renameFiles(original.files, "film", "renamed"), options))
		if actual := m.completeDownload(); actual != test.expectedCount {
			t.Errorf("%s: fetched %d pieces, expected %d", name, actual, test.expectedCount)
		}
	}
}
