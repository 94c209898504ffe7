package download

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/protocol/wire"
)

func TestConfirmedStatusSeesADeletionBeforeAnyScan(t *testing.T) {
	source := buildSource(t)
	download := openDownload(t, source)
	for piece := range source.Header().PieceCount() {
		writePieces(t, download, source, piece)
	}
	commitPieces(t, download)
	before := download.ConfirmStatus().State
	if err := os.Remove(filepath.Join(download.config.OutputDirectory, "film")); err != nil {
		t.Fatal(err)
	}
	if after := download.ConfirmStatus().State; before != wire.StateComplete || after != wire.StateVerifying {
		t.Errorf("actual %v and then %v, expected complete and then verifying", before, after)
	}
}
