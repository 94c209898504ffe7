package update

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pollen/internal/peer/discovery"
	"pollen/internal/peer/download"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

type fakeInstaller struct {
	facts    release.InstallFacts
	failures map[buildversion.Version]string
}

func (i *fakeInstaller) Facts() release.InstallFacts { return i.facts }

func (i *fakeInstaller) Stage(context.Context, *release.Build, io.Reader) error { return nil }

func (i *fakeInstaller) Discard() error { return nil }

func (i *fakeInstaller) IsOnProbation() bool { return false }

func (i *fakeInstaller) RenewPermit() { i.facts.NeedsPermit = false }

func (i *fakeInstaller) FindFailure(version buildversion.Version) (cause string, hasFailed bool) {
	cause, hasFailed = i.failures[version]
	return cause, hasFailed
}

// newTestUpdater returns that of version 1.0.0, to which 2.0.0 is offered. It has no engine, so it cannot open a store.
func newTestUpdater(t *testing.T) (*Updater, *fakeInstaller) {
	installer := &fakeInstaller{facts: release.InstallFacts{IsEnabled: true}}
	u := New(Config{
		Program: release.Program{Version: "1.0.0", Platform: "test"}, Installer: installer, Directory: t.TempDir(),
		IsSpaceNeeded: func(_, _ int64) bool { return false }, OnChange: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
	u.build = &release.Build{Version: "2.0.0", Platform: "test", Size: 30}
	u.rollout = &release.Rollout{Time: 1, Percent: 100, Offers: []release.Offer{{Build: u.build, Manifest: manifest.Header{TotalSize: 10}}}}
	return u, installer
}

func expectPhase(t *testing.T, u *Updater, expected wire.UpdatePhase) wire.UpdateState {
	t.Helper()
	state := u.publishState(u.advanceUpdate(t.Context()))
	if state.Phase != expected {
		t.Fatalf("actual phase %v, expected %v", state.Phase, expected)
	}
	return state
}

func TestStagedBuildAsksForANewPermit(t *testing.T) {
	u, installer := newTestUpdater(t)
	installer.facts.StagedVersion, installer.facts.NeedsPermit, u.answer = "2.0.0", true, &wire.UpdateAnswer{}
	expectPhase(t, u, wire.UpdateAwaitingPermit)
	u.answer.HasPermit = true
	if expectPhase(t, u, wire.UpdateInstalling); installer.facts.NeedsPermit || u.answer.HasPermit {
		t.Errorf("actual facts %+v and answer %+v, expected that the permit has passed to the installer", installer.facts, u.answer)
	}
}

func TestReportNamesTheFailureOfTheOfferedVersion(t *testing.T) {
	u, installer := newTestUpdater(t)
	installer.facts.FailedVersion = "11.0.0"
	expectPhase(t, u, wire.UpdateDownloading)
	installer.failures = map[buildversion.Version]string{"2.0.0": "cause"}
	if state := expectPhase(t, u, wire.UpdateFailed); state.FailedVersion != "2.0.0" || state.FailureCause != "cause" {
		t.Errorf("actual %+v, expected the failure of 2.0.0", state)
	}
}

func TestBuildIsNotDownloadedIntoTheSpaceOfAPack(t *testing.T) {
	u, _ := newTestUpdater(t)
	u.answer, u.config.IsSpaceNeeded = &wire.UpdateAnswer{}, func(_, totalBytes int64) bool { return totalBytes >= 40 }
	expectPhase(t, u, wire.UpdateDownloading)
	if names, _ := os.ReadDir(u.config.Directory); len(names) > 0 || u.Status().Cause != errSpaceNeeded.Error() {
		t.Errorf("actual entries %v and status %+v, expected only the cause", names, u.Status())
	}
}

type exhaustedFileSystem struct{ disk.OS }

func (exhaustedFileSystem) OpenFile(path string, _ int, _ fs.FileMode) (disk.File, error) {
	return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
}

func TestStoreThatCannotBeOpenedNowIsKept(t *testing.T) {
	u, _ := newTestUpdater(t)
	u.config.Download.Host.FileSystem = exhaustedFileSystem{}
	directory := filepath.Join(u.config.Directory, "build")
	if err := errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, rolloutFileName), []byte("signed"), 0o600)); err != nil {
		t.Fatal(err)
	}
	openErr := u.openStoredBuilds(t.Context())
	if _, err := os.Stat(directory); err != nil || openErr == nil || u.hasOpenedStored {
		t.Errorf("actual errors %v and %v, expected that the store stays for another attempt", openErr, err)
	}
}

type idleNetwork struct {
	download.Topology
	download.Uplink
}

func (idleNetwork) Rate() float64 { return 0 }

func (idleNetwork) IsMeasured() bool { return false }

func (idleNetwork) GetRoundTrip() time.Duration { return 0 }

func (idleNetwork) IsSymmetric() bool { return false }

func TestDamagedStoreStaysAsAnArchiveWhileItHasOpenSwaps(t *testing.T) {
	for _, hasOpenSwaps := range []bool{true, false} {
		u, _ := newTestUpdater(t)
		u.servers, u.config.Discovery = &catalog.Catalog{}, new(discovery.Service)
		u.config.Download.Uplink, u.config.Download.Topology = idleNetwork{}, idleNetwork{}
		u.config.AddArchive = func(manifest.Header) func(context.Context) {
			return map[bool]func(context.Context){true: func(context.Context) {}}[hasOpenSwaps]
		}
		createErr := u.createBuild(t.Context()) // Its header is invalid.
		if names, _ := os.ReadDir(u.config.Directory); createErr == nil || (len(names) == 1) != hasOpenSwaps {
			t.Errorf("open swaps %t: actual error %v and entries %v", hasOpenSwaps, createErr, names)
		}
	}
}
