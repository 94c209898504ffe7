package server

import (
	"errors"
	"log/slog"
	"testing"

	"pollen/internal/operator/config"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalogsync"
)

// waitForCoordinatorOnly waits until the origin of process has stopped and its coordinator answers.
func (f *fixture) waitForCoordinatorOnly(process *Process) {
	f.Helper()
	waittest.Until(f, "the origin has stopped", func() bool { return process.origin.Load() == nil && errors.Is(process.CheckReady(), errNoShare) })
	replica := catalogsync.Replica{Catalogs: f.directory.Catalogs, Logger: slog.New(slog.DiscardHandler)}
	waittest.Until(f, "the coordinator answers", func() bool {
		f.checkError(replica.CatchUp(f.Context(), process.config.Directory.ServerKey(), nil))
		return replica.ListResults()[0].Status != nil
	})
}

func TestListedCoordinatorOutlivesItsRemovedOrigin(t *testing.T) {
	t.Parallel()
	for _, limit := range []config.Size{0, 1e9} {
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
			f.applyOrigins(newOrigin(buildAlias(f.first), 1))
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
	if actual := first.Status().OriginAddress; actual != f.first {
		t.Fatalf("actual entry %s, expected %s", actual, f.first)
	}
	f.waitForCoordinatorOnly(first)
}

func TestServeThatStartsFirstTakesOnlyAnEntryOnItsOwnHost(t *testing.T) {
	f := newFixture(t, 1)
	first, stop := f.startServe()
	f.waitForRate(first, testBudget)
	stop()
	for _, test := range []struct{ listed, expected string }{{buildAlias(f.second), f.first}, {f.second, f.second}} {
		f.applyOrigins(newOrigin(test.listed, 1))
		first, stop = f.startServe()
		if actual := first.Status().OriginAddress; actual != test.expected {
			t.Errorf("%+v: actual entry %s", test, actual)
		}
		stop()
	}
}
