package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator/config"
	"pollen/internal/operator/publish"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/freeport"
)

func TestServersResumeUnderATotalBelowTheirLeases(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	outdated := f.copyDirectory()
	f.applyTotal(100e9)
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/2)
	second, _ := f.startOrigin(outdated, OriginConfig{Index: 1})
	waittest.Until(t, "the lease exceeds the next total", func() bool { return second.origin.Load() != nil && first.Status().Egress.LeasedBytes > 1e9 })
	f.applyTotal(1e8)
	waittest.Until(t, "the first origin has stopped or has resumed", func() bool { return first.origin.Load() == nil || first.Status().Egress.LeasedBytes < 1e8 })
	second.config.Directory.Catalogs.Add(f.directory.Catalog())
	waittest.Until(t, "the second origin has a new lease", func() bool {
		leasedBytes := first.Status().Egress.LeasedBytes
		return leasedBytes > 0 && leasedBytes < 1e8 && first.origin.Load() != nil && second.origin.Load() != nil
	})
}

func TestOriginThatCountsTheTotalStaysFirst(t *testing.T) {
	f := newFixture(t, 1)
	f.applyTotal(1e9)
	f.directory.Config.Origins = []config.Origin{newOrigin(f.second, 0.5), newOrigin(f.first, 0.5)}
	if err := f.directory.Apply(); err == nil || !strings.Contains(err.Error(), "must stay the first") {
		t.Errorf("actual %v, expected a refusal", err)
	}
}

func TestOriginRunsWithoutAPackRecordUntilItIsRestored(t *testing.T) {
	f := newFixture(t, 1)
	path := filepath.Join(f.directory.Path, "log")
	f.checkError(os.Rename(path, path+".lost"))
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	waittest.Until(t, "the origin names the record", func() bool { return errors.Is(first.CheckReady(), fs.ErrNotExist) })
	f.checkError(os.Rename(path+".lost", path))
	waittest.Until(t, "the origin is ready", func() bool { return first.CheckReady() == nil })
}

func TestOriginFollowsAMovedSourceDirectory(t *testing.T) {
	f := newFixture(t, 1)
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget)
	f.checkError(os.Remove(filepath.Join(f.sourcePath, "film")))
	waittest.Until(t, "the origin misses the file", func() bool { return first.CheckReady() != nil })
	f.sourcePath = t.TempDir()
	f.checkError(os.WriteFile(filepath.Join(f.sourcePath, "film"), make([]byte, 100_000), 0o600))
	_, err := publish.DefaultPack(t.Context(), f.directory, f.sourcePath, manifest.BuildOptions{})
	f.checkError(err)
	waittest.Until(t, "the origin serves the pack", func() bool {
		status := first.Status()
		return status.Problem == nil && status.Origin.UnassignedCount > 0
	})
}

func TestReplacedFirstOriginResumesWithAnOriginThatHasNoLease(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	f.applyTotal(1e9)
	addresses, err := freeport.FindLoopbackAddresses(1)
	f.checkError(err)
	f.applyOrigins(newOrigin(addresses[0], 0.5), newOrigin(f.second, 0.5))
	path := f.copyDirectory()
	second, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
	first, _ := f.startOrigin(path, OriginConfig{})
	f.checkError(f.directory.StartNewTotal(first.Status().Egress.Account))
	first.config.Directory.Catalogs.Add(f.directory.Catalog())
	f.waitForRate(first, testBudget/2)
	f.waitForRate(second, testBudget/2)
}
