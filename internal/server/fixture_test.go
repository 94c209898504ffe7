package server

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/publish"
	"pollen/internal/origin/loan"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/freeport"
)

const testBudget = 1_000_000

// fixture is an operator directory with a published pack, and two addresses for origins on loopback.
type fixture struct {
	*testing.T
	directory     *operator.Directory
	sourcePath    string
	first, second string
}

// newFixture lists the first address with the first of shares, and the second with another, if there is one.
func newFixture(t *testing.T, shares ...float64) *fixture {
	t.Parallel()
	f := &fixture{T: t, sourcePath: t.TempDir()}
	addresses, err := freeport.FindLoopbackAddresses(3)
	f.checkError(err)
	f.first, f.second = addresses[0], addresses[1]
	f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "1MB/s", Coordinators: addresses[2:], Origins: addresses[:len(shares)]})
	f.checkError(err)
	for index, share := range shares {
		f.directory.Config.Origins[index].Share = share
	}
	f.publishPack(100_000)
	return f
}

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) publishPack(size int) {
	f.checkError(os.WriteFile(filepath.Join(f.sourcePath, "film"), make([]byte, size), 0o600))
	_, err := publish.DefaultPack(f.Context(), f.directory, f.sourcePath, manifest.BuildOptions{})
	f.checkError(err)
}

func newOrigin(address string, share float64) config.Origin {
	return config.Origin{Address: config.Address(address), Share: share}
}

func newNamedOrigin(name, address string, share float64) config.Origin {
	return config.Origin{Name: name, Address: config.Address(address), Share: share}
}

func (f *fixture) applyOrigins(origins ...config.Origin) {
	f.directory.Config.Origins = origins
	f.checkError(f.directory.Apply())
}

func (f *fixture) applyTotal(limit units.Size) {
	f.directory.Config.EgressLimit = &limit
	f.checkError(f.directory.Apply())
}

// copyDirectory returns the path of a copy, which learns of later changes only from other servers.
func (f *fixture) copyDirectory() string {
	var path string
	var err error
	waittest.Until(f, "no running server renames a file during the copy", func() bool {
		path = f.TempDir()
		err = os.CopyFS(path, os.DirFS(f.directory.Path))
		return !errors.Is(err, fs.ErrNotExist)
	})
	f.checkError(err)
	return path
}

func (f *fixture) openProcess(path string, origin OriginConfig) (*Process, error) {
	directory, err := operator.Open(path)
	f.checkError(err)
	return Open(f.Context(), Config{Directory: directory, Origin: &origin, Logger: slog.New(slog.NewTextHandler(f.Output(), nil))})
}

func (f *fixture) startOrigin(path string, origin OriginConfig) (process *Process, stop func()) {
	process, err := f.openProcess(path, origin)
	f.checkError(err)
	return process, f.runProcess(process)
}

// startServe starts the first origin and the coordinator in one process.
func (f *fixture) startServe() (process *Process, stop func()) {
	return f.startCoordinator(&OriginConfig{})
}

// startCoordinator starts the coordinator, beside origin unless that is nil.
func (f *fixture) startCoordinator(origin *OriginConfig) (process *Process, stop func()) {
	process = f.openCoordinator(origin)
	return process, f.runProcess(process)
}

func (f *fixture) openCoordinator(origin *OriginConfig) *Process {
	directory, err := operator.Open(f.directory.Path)
	f.checkError(err)
	process, err := Open(f.Context(), Config{
		Directory: directory, Origin: origin, Coordinator: &CoordinatorConfig{}, Logger: slog.New(slog.NewTextHandler(f.Output(), nil)),
	})
	f.checkError(err)
	return process
}

func (f *fixture) runProcess(process *Process) (stop func()) {
	stop = sync.OnceFunc(wait.StartTask(f.Context(), func(ctx context.Context) {
		if err := process.Run(ctx, nil); err != nil {
			f.Error(err)
		}
	}))
	f.Cleanup(stop)
	return stop
}

// waitForRate waits until process listens under the newest catalog with expected bytes per second, less what coordinators may use.
func (f *fixture) waitForRate(process *Process, expected int64) {
	f.Helper()
	waittest.Until(f, "the origin has the expected rate", func() bool {
		portion, refillRate := process.limiter.Portion(), process.limiter.Limits().RefillRate
		return process.config.Directory.Catalog().Sequence == f.directory.Catalog().Sequence && process.Status().Origin.Rate == expected &&
			refillRate < float64(portion.Rate) && refillRate > 0.9*float64(portion.Rate) &&
			portion.Budget == expected && portion.Rate <= expected && float64(portion.Rate) >= (1-loan.MaxFraction)*float64(expected)-1
	})
}
