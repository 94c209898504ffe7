package peer

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
)

// idleEnvironment is the engine, uplink and topology of a download without partners.
type idleEnvironment struct {
	download.Topology
	mutex sync.Mutex
}

func (e *idleEnvironment) Submit(event func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	event()
}

func (*idleEnvironment) Wake()                       {}
func (*idleEnvironment) IsOverloaded() bool          { return false }
func (*idleEnvironment) IsMeasured() bool            { return true }
func (*idleEnvironment) GetRoundTrip() time.Duration { return 0 }
func (*idleEnvironment) IsSymmetric() bool           { return false }
func (*idleEnvironment) Rate() float64               { return 0 }
func (*idleEnvironment) Utilization() float64        { return 0 }

// runTableTurn takes down the film of a queued pack without a file table. If hasPiece, it has a piece that only
// the table can identify, and must get one turn. It delivers the table in that turn if isTableAvailable.
func runTableTurn(t *testing.T, hasPiece, isTableAvailable bool) (isConfirmed bool) {
	stateDirectory, outputDirectory, sourceDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	writeErr := errors.Join(os.WriteFile(filepath.Join(sourceDirectory, "film"), []byte("contents"), 0o600), os.WriteFile(filepath.Join(outputDirectory, "notes"), []byte("own"), 0o600))
	source, err := manifest.Build(t.Context(), sourceDirectory, manifest.BuildOptions{})
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		p, environment := &Peer{packsChanged: wait.NewSignal(), statusChanged: wait.NewSignal()}, new(idleEnvironment)
		earlier, queued := &memberPack{peer: p, changed: wait.NewSignal()}, &memberPack{peer: p, changed: wait.NewSignal()}
		p.packs, earlier.openStatus.NeedsPieces, queued.published.Manifest = []*memberPack{earlier, queued}, true, source.Header()
		queued.download, err = download.Open(download.Config{
			Header: source.Header(), StateDirectory: stateDirectory, OutputDirectory: outputDirectory, BudgetRate: 1e6,
			Uplink: environment, Topology: environment, Engine: environment, Random: rand.New(rand.NewPCG(1, 2)), OnStatusChange: p.notifyProgress,
		})
		takedowns := takedown.Set{ID: 1, Digests: []manifest.Digest{source.Table().Files[0].Digest}}
		if err := errors.Join(err, purge.SetTakedowns(p.config.Host.FS(), stateDirectory, takedowns, nil)); err != nil {
			t.Fatal(err)
		}
		defer queued.download.Close()
		defer wait.StartTask(t.Context(), queued.download.Run)()
		expectTurnAfter := func(delay time.Duration, isQueuedCurrent bool) {
			t.Helper()
			for end := time.Now().Add(delay); time.Now().Before(end); {
				select {
				case <-p.packsChanged:
					p.selectCurrentPack()
				case <-time.After(time.Until(end)):
				}
			}
			if queued.isCurrent != isQueuedCurrent || earlier.isCurrent == isQueuedCurrent {
				t.Fatalf("the queued pack is current: actual %v, expected %v", queued.isCurrent, isQueuedCurrent)
			}
		}
		deliverPiece := func(piece int) {
			proof, data, err := source.ReadPiece(piece, nil)
			if err := errors.Join(err, queued.download.WritePiece(piece, proof, data)); err != nil {
				t.Fatal(err)
			}
		}
		if hasPiece {
			deliverPiece(source.Header().PieceCount() - 1)
		}
		if expectTurnAfter(tableTurnTimeout/3, hasPiece); isTableAvailable {
			deliverPiece(0)
			expectTurnAfter(tableTurnTimeout/3, false)
		}
		expectTurnAfter(tableTurnTimeout, false)
		isConfirmed = queued.download.Status().TakedownsID == takedowns.ID
	})
	return isConfirmed
}

func TestQueuedPackFetchesItsFileTableForATakedown(t *testing.T) {
	if !runTableTurn(t, true, true) {
		t.Error("the takedown is not confirmed")
	}
}

func TestQueuedPackConfirmsATakedownWithoutItsFileTable(t *testing.T) {
	if !runTableTurn(t, false, false) {
		t.Error("the takedown is not confirmed")
	}
}

// Only the table shows whether a piece is taken down, and a verified piece must be kept (docs/manual/limits.md).
func TestLimitUnidentifiedPieceWithholdsTheConfirmation(t *testing.T) {
	if runTableTurn(t, true, false) {
		t.Error("the takedown is confirmed beside a piece of its film")
	}
}
