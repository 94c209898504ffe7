package peer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
)

// A member that followed the outdated advice would move away the pack's file.
func TestConflictIsNoLongerReportedOnceTheMoveHasBegun(t *testing.T) {
	stateDirectory, sourceDirectory, targetDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	conflictPath := filepath.Join(targetDirectory, "film")
	writeErr := errors.Join(os.WriteFile(filepath.Join(sourceDirectory, "film"), []byte("contents"), 0o600), os.WriteFile(conflictPath, []byte("own"), 0o600))
	source, err := manifest.Build(t.Context(), sourceDirectory, manifest.BuildOptions{})
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	changed := wait.NewSignal()
	opened, err := store.Open(store.Config{Header: source.Header(), StateDirectory: stateDirectory, OutputDirectory: t.TempDir(), OnStateChange: func(store.Status) { changed.Notify() }})
	if err != nil {
		t.Fatal(err)
	}
	for piece := range source.Header().PieceCount() {
		proof, data, err := source.ReadPiece(piece, nil)
		if err := errors.Join(err, opened.WritePiece(piece, proof, data)); err != nil {
			t.Fatal(err)
		}
	}
	stopStore := wait.StartTask(t.Context(), opened.Run)
	for opened.Status().State != store.Complete {
		<-changed
	}
	stopStore()

	p := &Peer{config: Config{StateDirectory: stateDirectory, OutputDirectory: targetDirectory}, statusChanged: wait.NewSignal()}
	conflict := errors.Join(opened.Close(), p.moveOutput(t.Context()))
	if !errors.As(conflict, new(*fileio.ConflictError)) {
		t.Fatalf("the first move returned %v, expected a conflict", conflict)
	}
	p.packs = []*memberPack{{packState: packState{openStatus: download.Status{StorageError: conflict}}}}
	if err := errors.Join(os.Remove(conflictPath), p.moveOutput(t.Context()), p.packs[0].openStatus.StorageError); err != nil {
		t.Errorf("after the second move: %v, expected no error", err)
	}
}
