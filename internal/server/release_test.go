package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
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
