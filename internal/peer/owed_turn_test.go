package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestQueuedPackGetsTurnsUntilItHasTheLostPieceThatItOwes(t *testing.T) {
	stateDirectory, outputDirectory, sourceDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	writeErr := os.WriteFile(filepath.Join(sourceDirectory, "film"), make([]byte, 1<<20), 0o600)
	source, err := manifest.Build(t.Context(), sourceDirectory, manifest.BuildOptions{})
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	owedPiece, owed := source.Header().PieceCount()-1, bitmap.New(source.Header().PieceCount())
	owed.Set(owedPiece)
	synctest.Test(t, func(t *testing.T) {
		p, environment := &Peer{packsChanged: wait.NewSignal(), statusChanged: wait.NewSignal()}, new(idleEnvironment)
		earlier, queued := &memberPack{peer: p, changed: wait.NewSignal()}, &memberPack{peer: p, changed: wait.NewSignal()}
		p.packs, earlier.openStatus.NeedsPieces, queued.published.Manifest = []*memberPack{earlier, queued}, true, source.Header()
		queued.download, err = download.Open(download.Config{
			Header: source.Header(), StateDirectory: stateDirectory, OutputDirectory: outputDirectory, BudgetRate: 1e6,
			Uplink: environment, Topology: environment, Engine: environment, Random: rand.New(rand.NewPCG(1, 2)), OnStatusChange: p.notifyProgress,
			FindOwedPieces: func(manifest.Header) (*bitmap.Bitmap, bool) { return owed, false },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer queued.download.Close()
		defer wait.StartTask(t.Context(), queued.download.Run)()
		defer wait.StartTask(t.Context(), func(ctx context.Context) {
			for ctx.Err() == nil {
				select {
				case <-p.packsChanged:
					p.selectCurrentPack()
				case <-ctx.Done():
				}
			}
		})()
		expectTurnAfter := func(delay time.Duration, expected bool) {
			t.Helper()
			time.Sleep(delay)
			if _, state := queued.getState(); state.isCurrent != expected {
				t.Fatalf("the queued pack is current: actual %v, expected %v", state.isCurrent, expected)
			}
		}
		expectTurnAfter(time.Second, false)
		if _, _, err := queued.download.Swarm().ReadPiece(wire.PieceID(owedPiece), nil); err == nil {
			t.Fatal("ReadPiece has returned an absent piece")
		}
		expectTurnAfter(time.Second, true)
		expectTurnAfter(tableTurnTimeout, false) // Nobody supplies the piece.
		expectTurnAfter(deferralTime, true)
		proof, data, err := source.ReadPiece(owedPiece, nil)
		if err := errors.Join(err, queued.download.WritePiece(owedPiece, proof, data)); err != nil {
			t.Fatal(err)
		}
		expectTurnAfter(tableTurnTimeout/2, false)
	})
}
