package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// The killed process has created a directory without syncing its name. The next one finishes a file into it.
func TestFinishedFileOutlastsAPowerLossInADirectoryOfAKilledProcess(t *testing.T) {
	files := map[string][]byte{"films/shorts/a": generateBytes("a", testPieceSize), "z": generateBytes("z", 2*testPieceSize)}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, source)
		m.reopenStore()
		fileSystem.CrashAt(writeNumber)
		hasCrashed = m.deliverPieces(0) != nil
		fileSystem.Restart()
		m.reopenStore()
		for piece := range 3 {
			requireSuccess(t, m.deliverPieces(piece))
		}
		fileSystem.LosePower(nil)
		if m.reopenStore(); m.Held().Count() != 3 {
			t.Fatalf("crash at write %d: %d pieces are held, expected 3", writeNumber, m.Held().Count())
		}
	}
}
