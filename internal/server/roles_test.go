package server

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait/waittest"
)

// waitForCoordinatorOnly waits until the origin of process has stopped and its coordinator answers.
func (f *fixture) waitForCoordinatorOnly(process *Process) {
	f.Helper()
	waittest.Until(f, "the origin has stopped", func() bool { return process.origin.Load() == nil && errors.Is(process.CheckReady(), errNoShare) })
	f.waitForAnswers(process, 1)
}

// waitForAnswers waits until the first serverCount listed servers, coordinators first, answer.
func (f *fixture) waitForAnswers(process *Process, serverCount int) {
	f.Helper()
	replica := catalogsync.Replica{Catalogs: f.directory.Catalogs, Logger: slog.New(slog.DiscardHandler)}
	waittest.Until(f, "the servers answer", func() bool {
		f.checkError(replica.CatchUp(f.Context(), process.config.Directory.ServerKey(), nil))
		return !slices.ContainsFunc(replica.ListResults()[:serverCount], func(result catalogsync.Result) bool { return result.Status == nil })
	})
}

func TestListedCoordinatorOutlivesItsRemovedOrigin(t *testing.T) {
	t.Parallel()
	for _, limit := range []units.Size{0, 1e9} {
		t.Run(limit.String(), func(t *testing.T) {
			f := newFixture(t, 0.5, 0.5)
			second, _ := f.startOrigin(f.copyDirectory(), OriginConfig{Index: 1})
			first, stop := f.startServe()
			f.waitForRate(first, testBudget/2)
			f.applyOrigins(newOrigin(f.second, 1))
			if limit > 0 {
				f.directory.FirstOriginAccount = second.Status().Egress.Account
				f.applyTotal(limit)
			}
			second.config.Directory.Catalogs.Add(f.directory.Catalog())
			f.waitForRate(second, testBudget)
			f.waitForCoordinatorOnly(first)
			stop()
			first, _ = f.startServe()
			f.waitForCoordinatorOnly(first)
			waittest.Until(t, "the coordinator polls the remaining origin", func() bool { return !first.replica.IsCutOff() })
			f.applyOrigins(newOrigin(f.second, 0.75), newOrigin(f.first, 0.25))
			f.waitForRate(first, testBudget/4)
		})
	}
}

func TestOriginThatIsRenamedInTwoStepsKeepsServing(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.applyOrigins(newOrigin(f.first, 0.5), newOrigin(buildAlias(f.first), 0.5))
			first, stop := f.startServe()
			f.waitForRate(first, testBudget/2)
			if isRestarted {
				stop()
			}
			f.applyOrigins(newNamedOrigin(f.first, buildAlias(f.first), 1))
			if isRestarted {
				first, _ = f.startServe()
			}
			f.waitForRate(first, testBudget)
		})
	}
}

func TestServeWithoutItsStateDoesNotTakeTheEntryOfTheRemainingOrigin(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	f.applyOrigins(newOrigin(f.second, 1))
	second, _ := f.startOrigin(f.copyDirectory(), OriginConfig{})
	f.waitForRate(second, testBudget)
	first, _ := f.startServe()
	if actual := first.Status().OriginName; actual != "" {
		t.Fatalf("actual entry %s, expected none", actual)
	}
	f.waitForCoordinatorOnly(first)
}

// expectEntryAtStart starts and stops serve, and checks which entry its origin has taken.
func (f *fixture) expectEntryAtStart(expected string) {
	f.Helper()
	process, stop := f.startServe()
	defer stop()
	if actual := process.Status().OriginAddress; actual != expected {
		f.Errorf("actual entry %s, expected %s", actual, expected)
	}
}

func TestServeTakesTheNewHostAndPortOfItsOrigin(t *testing.T) {
	f := newFixture(t, 1)
	first, stop := f.startServe()
	f.waitForRate(first, testBudget)
	stop()
	f.applyOrigins(newNamedOrigin(f.first, buildAlias(f.second), 1))
	f.expectEntryAtStart(buildAlias(f.second))
}

// moveOriginFromServe moves the only origin to another process at f.second, and stops both. It returns the state directory of serve's origin.
func (f *fixture) moveOriginFromServe() string {
	first, stopFirst := f.startServe()
	defer stopFirst()
	f.waitForRate(first, testBudget)
	f.applyOrigins(newOrigin(f.second, 1))
	f.waitForCoordinatorOnly(first)
	_, stopSecond := f.startOrigin(f.copyDirectory(), OriginConfig{Name: f.second})
	defer stopSecond()
	waittest.Until(f, "the moved origin has answered serve", func() bool { return !first.replica.IsCutOff() })
	return first.roles[0].stateDirectory
}

func TestServeThatStartsFirstLeavesTheEntryOfItsMovedOrigin(t *testing.T) {
	f := newFixture(t, 1)
	f.moveOriginFromServe()
	f.expectEntryAtStart(f.first)
}

func TestServeLeavesTheEntryOfTheOriginThatGrantedItsLease(t *testing.T) {
	f := newFixture(t, 1)
	first, stopFirst := f.startServe()
	f.waitForRate(first, testBudget)
	f.applyOrigins(newOrigin(f.second, 1))
	second, stopSecond := f.startOrigin(f.copyDirectory(), OriginConfig{Name: f.second})
	f.waitForRate(second, testBudget)
	f.directory.FirstOriginAccount = second.Status().Egress.Account
	f.applyTotal(1e9)
	second.config.Directory.Catalogs.Add(f.directory.Catalog())
	waittest.Until(t, "serve has a lease", func() bool { return second.Status().Egress.LeasedBytes > 0 })
	stopFirst()
	stopSecond()
	f.expectEntryAtStart(f.first)
}

func TestServeLeavesTheEntryOfItsMovedOriginWhileThatIsOff(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRestarted, hasTotal bool }{"first start": {}, "restart": {isRestarted: true}, "total": {hasTotal: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			first, stop := f.startServe()
			f.waitForRate(first, testBudget)
			stop()
			f.applyOrigins(newOrigin(f.second, 1))
			path := f.copyDirectory()
			second, stop := f.startOrigin(path, OriginConfig{Name: f.second})
			if test.hasTotal {
				f.directory.FirstOriginAccount = second.Status().Egress.Account
				f.applyTotal(1e10)
				second.config.Directory.Catalogs.Add(f.directory.Catalog())
			}
			f.waitForRate(second, testBudget)
			stop()
			otherMachine := OriginConfig{ListenAddress: f.first}
			first, stop = f.startCoordinator(&otherMachine)
			if test.isRestarted {
				stop()
				first, stop = f.startCoordinator(&otherMachine)
			}
			if err := first.checkShare(); !errors.Is(err, errNoShare) {
				t.Errorf("actual %v, expected %v", err, errNoShare)
			}
			_, stopSecond := f.startOrigin(path, OriginConfig{})
			waittest.Until(t, "serve has its former entry, and its coordinator may send", func() bool {
				return first.Status().OriginAddress == f.first && first.origin.Load() == nil && first.findStopCause() == nil
			})
			stop()
			stopSecond()
			f.expectEntryAtStart(f.first)
		})
	}
}

// moveOriginAndCopyState is moveOriginFromServe, and then replaces the state of serve's origin with a copy.
func (f *fixture) moveOriginAndCopyState() {
	stateDirectory := f.moveOriginFromServe()
	original := filepath.Join(f.TempDir(), "original")
	f.checkError(os.Rename(stateDirectory, original))
	f.checkError(os.CopyFS(stateDirectory, os.DirFS(original)))
}

func TestServeWithACopiedStateLeavesTheEntryOfItsMovedOrigin(t *testing.T) {
	f := newFixture(t, 1)
	f.moveOriginAndCopyState()
	f.expectEntryAtStart(f.first)
}

func TestServeLeavesTheEntryOfAMovedOriginThatItHasNeverReached(t *testing.T) {
	f := newFixture(t, 1)
	first, stop := f.startServe()
	f.waitForRate(first, testBudget)
	stop()
	f.applyOrigins(newOrigin(f.second, 1))
	second, stop := f.startOrigin(f.copyDirectory(), OriginConfig{Name: f.second})
	f.waitForRate(second, testBudget)
	stop()
	f.expectEntryAtStart(f.first)
}
