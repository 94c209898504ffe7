package download

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// inlineEngine runs each event on the goroutine that submits it.
type inlineEngine struct{}

func (inlineEngine) Submit(event func()) { event() }
func (inlineEngine) IsOverloaded() bool  { return false }
func (inlineEngine) Wake()               {}

type fixedUplink float64

func (u fixedUplink) Rate() float64      { return float64(u) }
func (fixedUplink) IsMeasured() bool     { return true }
func (fixedUplink) Utilization() float64 { return 1 }

type publicSwarm struct{}

func (publicSwarm) GetQuota(wire.ContentID) wire.UploadQuota         { return wire.UploadQuota{} }
func (publicSwarm) Reachability(identity.MemberID) wire.Reachability { return wire.Public }
func (publicSwarm) GetRoundTrip() time.Duration                      { return 0 }
func (publicSwarm) IsSymmetric() bool                                { return false }
func (publicSwarm) HasScarcePath(identity.MemberID) bool             { return false }

func buildSource(t testing.TB) *manifest.Source { return buildSourceOfSize(t, 40*wire.BlockSize) }

func buildSourceOfSize(t testing.TB, size int) *manifest.Source {
	t.Helper()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "film"), make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
	source, err := manifest.Build(t.Context(), directory, manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	return source
}

// openDownload returns a Download on a 200 kbit/s link whose store commits only
// when the test runs it.
func openDownload(t testing.TB, source *manifest.Source) *swarm {
	t.Helper()
	download, err := Open(Config{
		Header: source.Header(), StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(),
		BudgetRate: 20e6, Uplink: fixedUplink(25e3), Topology: publicSwarm{},
		Engine: inlineEngine{}, Random: rand.New(rand.NewPCG(1, 2)), OnStatusChange: func() {},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := download.Close(); err != nil {
			t.Error(err)
		}
	})
	return download.swarm
}

func writePieces(t *testing.T, download *swarm, source *manifest.Source, pieces ...int) {
	t.Helper()
	for _, piece := range pieces {
		proof, data, err := source.ReadPiece(piece, make([]byte, wire.BlockSize))
		if err == nil {
			err = download.WritePiece(wire.PieceID(piece), proof, data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func runStoreUntil(t *testing.T, download *swarm, condition func(store.Status) bool) {
	t.Helper()
	var task sync.WaitGroup
	defer task.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	task.Go(func() { download.Run(ctx) })
	waittest.Until(t, "the store has the expected status", func() bool { return condition(download.store.Status()) })
}

// commitFirstPiece takes a download to which one piece has been written.
func commitFirstPiece(t *testing.T, download *swarm) {
	t.Helper()
	runStoreUntil(t, download, func(status store.Status) bool { return status.HeldCount > 0 })
}

func addPartner(t testing.TB, download *swarm) *partner {
	t.Helper()
	added := download.AddPartner(time.Now(), &trade.PartnerStats{})
	result, ok := added.(*partner)
	if !ok {
		t.Fatal("the partner was refused")
	}
	return result
}

func TestPartnersLearnOfAPieceOnlyWhileItIsDurable(t *testing.T) {
	source := buildSource(t)
	uploader, downloader := openDownload(t, source), openDownload(t, source)
	sending, receiving := addPartner(t, uploader), addPartner(t, downloader)
	expectOffered := func(stage string, expected bool) {
		t.Helper()
		if err := receiving.ApplyAnnouncement(sending.Announce()); err != nil {
			t.Fatal(err)
		}
		if announced, held := receiving.holdings.Has(7), uploader.Holds(7); announced != expected || held != expected {
			t.Errorf("%s: actual announced %t and held %t, expected %t", stage, announced, held, expected)
		}
	}
	writePieces(t, uploader, source, 7)
	expectOffered("written", false)
	commitFirstPiece(t, uploader)
	expectOffered("committed", true)
	uploader.withdrawPieces([]int{7})
	expectOffered("withdrawn", false)
}

func TestPauseDrainsPartnersAndNamesItsCause(t *testing.T) {
	download := openDownload(t, buildSource(t))
	p := addPartner(t, download)
	download.SetPaused(true)
	admitted := download.AddPartner(time.Now(), &trade.PartnerStats{}) != nil
	if admitted || !p.ShouldDrain(time.Now()) || !download.Demand().IsPaused {
		t.Error("a paused download still trades or asks the origin")
	}
	if actual := download.Status().Stall; actual != wire.StallUserPaused {
		t.Errorf("actual stall cause %q, expected %q", actual, wire.StallUserPaused)
	}
	download.SetPaused(false)
	if !download.Status().Trading {
		t.Error("a resumed download does not trade")
	}
}

func TestCorrectionAsksTheOriginForItsTableFirst(t *testing.T) {
	download := openDownload(t, buildSource(t))
	download.config.Header.Version = 2
	if actual := download.RarestMissing(8); !slices.Equal(actual, []int{0}) {
		t.Errorf("actual candidates %v, expected only the table piece", actual)
	}
}

func TestMemberWithExistingFilesAsksTheOriginForItsTableFirst(t *testing.T) {
	config := openDownload(t, buildSource(t)).config
	config.StateDirectory = t.TempDir()
	writeErr := os.WriteFile(filepath.Join(config.OutputDirectory, "existing"), nil, 0o600)
	download, err := Open(config)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	actual := download.RarestMissing(8)
	if err := download.Close(); err != nil || !slices.Equal(actual, []int{0}) {
		t.Errorf("actual candidates %v and error %v, expected only the table piece", actual, err)
	}
}

func TestNothingIsRequestedWhilePiecesMayBeOnDisk(t *testing.T) {
	source := buildSource(t)
	uploader, earlier := openDownload(t, source), openDownload(t, source)
	writePieces(t, uploader, source, 7)
	commitFirstPiece(t, uploader)
	writePieces(t, earlier, source, 0)
	commitFirstPiece(t, earlier)
	damagedFilm := make([]byte, source.Table().Files[0].Size)
	damagedFilm[6*wire.BlockSize] = 1 // in piece 7
	setupErr := errors.Join(earlier.Close(), os.WriteFile(filepath.Join(earlier.config.OutputDirectory, "film"), damagedFilm, 0o600))
	reopened, err := Open(earlier.config)
	if err := errors.Join(setupErr, err); err != nil {
		t.Fatal(err)
	}
	download := reopened.swarm
	p := addPartner(t, download)
	if err := p.ApplyAnnouncement(addPartner(t, uploader).Announce()); err != nil {
		t.Fatal(err)
	}
	download.PlanRound(time.Now())
	for _, isImported := range []bool{false, true} {
		_, asksPartner := p.Pick(time.Now(), false)
		if asksOrigin := !download.Demand().IsPaused; asksPartner != isImported || asksOrigin != isImported {
			t.Errorf("imported %t: actual asks the partner %t and the origin %t", isImported, asksPartner, asksOrigin)
		}
		runStoreUntil(t, download, func(status store.Status) bool { return !status.IsImporting })
	}
	if err := download.Close(); err != nil {
		t.Error(err)
	}
}

func FuzzAnnouncement(f *testing.F) {
	source := buildSource(f)
	download := openDownload(f, source)
	pieceCount := source.Header().PieceCount()
	f.Add(append(newSnapshot(bitmap.New(pieceCount)).data, 4, 5))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := addPartner(t, download)
		defer p.Remove()
		if p.ApplyAnnouncement(data) == nil && p.holdings.PickableCount() != p.holdings.Count() {
			t.Fatalf("actual %d pickable pieces, expected all %d announced", p.holdings.PickableCount(), p.holdings.Count())
		}
	})
}
