package download

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store"
	"pollen/internal/protocol/wire"
)

func TestConfirmedStatusSeesADeletionBeforeAnyScan(t *testing.T) {
	source := buildSource(t)
	download := openDownload(t, source)
	for piece := range source.Header().PieceCount() {
		writePieces(t, download, source, piece)
	}
	runStoreUntil(t, download, func(status store.Status) bool { return status.State == store.Complete })
	before := download.ConfirmStatus().State
	if err := os.Remove(filepath.Join(download.config.OutputDirectory, "film")); err != nil {
		t.Fatal(err)
	}
	if after := download.ConfirmStatus().State; before != wire.StateComplete || after != wire.StateVerifying {
		t.Errorf("actual %v and then %v, expected complete and then verifying", before, after)
	}
}
