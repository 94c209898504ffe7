package server

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/manifest"
)

func TestRemovedOriginReleasesNoKey(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	releaseTime := time.Now().Add(time.Hour)
	_, err := publish.Pack(t.Context(), f.directory, publish.PackOptions{Name: "day", Embargoes: []string{"*"}, ReleaseTime: releaseTime, OutsidePaths: []string{"film"}}, f.sourcePath, manifest.BuildOptions{
		Review: func(*manifest.Report) error { return nil },
	})
	f.checkError(err)
	second, err := f.openProcess(f.directory.Path, OriginConfig{Index: 1})
	f.checkError(err)
	defer func() { f.checkError(second.unlockDirectories()) }()
	f.applyOrigins(newOrigin(f.first, 1))
	second.config.Directory.RefreshCatalog()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(releaseTime) - time.Minute)
		defer wait.StartTask(t.Context(), second.releaseKeys)()
		time.Sleep(5 * time.Minute)
	})
	if second.config.Directory.Catalogs.ReleasedKeys().Len() > 0 {
		t.Error("an origin that no hold can reach has released the key")
	}
}

// steppedClock is the system's, with an offset of its wall time.
type steppedClock struct{ offset atomic.Int64 }

func (c *steppedClock) WallTime() time.Time {
	return time.Now().Round(0).Add(time.Duration(c.offset.Load()))
}
func (*steppedClock) LocalTime() time.Duration { return host.Host{}.LocalTime() }

// lastRecord keeps what a logger has last written about an embargo.
type lastRecord struct{ text atomic.Value }

func (r *lastRecord) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte("embargo")) {
		r.text.Store(string(record))
	}
	return len(record), nil
}

func TestServerWhoseClockPassesTheTimeAloneWithholdsTheKey(t *testing.T) {
	for expected, shares := range map[string][]float64{"but not by that of origin": {0.5, 0.5}, "has listened for": {1}} {
		t.Run(expected, func(t *testing.T) {
			f, clock, record := newFixture(t, shares...), &steppedClock{}, &lastRecord{}
			_, err := publish.Pack(t.Context(), f.directory, publish.PackOptions{Name: "day", Embargoes: []string{"*"}, ReleaseTime: time.Now().Add(time.Hour), OutsidePaths: []string{"film"}}, f.sourcePath, manifest.BuildOptions{})
			f.checkError(err)
			if len(shares) > 1 {
				f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
			}
			directory, err := operator.Open(f.directory.Path)
			f.checkError(err)
			process, err := Open(t.Context(), Config{Directory: directory, Origin: &OriginConfig{}, Coordinator: &CoordinatorConfig{}, Host: host.Host{Clock: clock}, Logger: slog.New(slog.NewTextHandler(record, nil))})
			f.checkError(err)
			f.runProcess(process)
			f.waitForAnswers(process, len(shares)-1)
			f.waitForRate(process, int64(shares[0]*testBudget))
			clock.offset.Store(int64(2 * time.Hour))
			waittest.Until(t, "the server withholds or releases the key", func() bool {
				text, _ := record.text.Load().(string)
				return strings.Contains(text, expected) || directory.Catalogs.ReleasedKeys().Len() > 0
			})
			if directory.Catalogs.ReleasedKeys().Len() > 0 {
				t.Error("the server has released the key")
			}
		})
	}
}

func TestServerConfirmsOnlyACatalogThatItHasSaved(t *testing.T) {
	f := newFixture(t, 1)
	first, _ := f.startOrigin(f.copyDirectory(), OriginConfig{})
	f.waitForRate(first, testBudget)
	record := filepath.Join(first.roles[0].stateDirectory, "catalogs")
	f.checkError(first.replica.SaveState())
	f.checkError(os.Remove(record))
	f.checkError(os.MkdirAll(filepath.Join(record, "obstacle"), 0o700))
	_, err := roster.AddMembers(f.directory, 1)
	f.checkError(err)
	replica := &catalogsync.Replica{Catalogs: f.directory.Catalogs, Logger: slog.New(slog.DiscardHandler)}
	isConfirmed := func() bool {
		f.checkError(replica.AskServersOnce(t.Context(), first.roles[0].identity, catalogsync.NewDocument(f.directory.Catalog())))
		return replica.ListResults()[1].Status != nil
	}
	if isConfirmed() {
		t.Error("the origin has confirmed a catalog that a restart would lose")
	}
	f.checkError(os.RemoveAll(record))
	waittest.Until(t, "the origin confirms the catalog", isConfirmed)
}
