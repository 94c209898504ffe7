package server

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/freeport"
)

func TestServeWithABudgetInCopiesAnswersWithoutAPack(t *testing.T) {
	t.Parallel()
	for _, limit := range []units.Size{0, 1e9} {
		t.Run(limit.String(), func(t *testing.T) {
			f := &fixture{T: t, sourcePath: t.TempDir()}
			addresses, err := freeport.FindLoopbackAddresses(2)
			f.checkError(err)
			f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "3600copies/h", Coordinators: addresses[:1], Origins: addresses[1:]})
			f.checkError(err)
			if limit > 0 {
				f.applyTotal(limit)
			}
			process, _ := f.startServe()
			replica := catalogsync.Replica{Catalogs: f.directory.Catalogs, Logger: slog.New(slog.DiscardHandler)}
			waittest.Until(t, "the origin and the coordinator answer", func() bool {
				f.checkError(replica.CatchUp(t.Context(), process.config.Directory.ServerKey(), nil))
				return t.Failed() || !slices.ContainsFunc(replica.ListResults(), func(result catalogsync.Result) bool { return result.Status == nil })
			})
			if err := process.CheckReady(); !errors.Is(err, catalog.ErrNoPack) {
				t.Fatalf("actual readiness %v, expected ErrNoPack", err)
			}
			f.publishPack(200_000)
			f.waitForRate(process, f.directory.Catalog().Budget)
			waittest.Until(t, "serve is ready", func() bool { return process.CheckReady() == nil })
		})
	}
}

// See the known issues in README.md.
func TestKnownIssueServersWithoutAPackShareOneMegabytePerSecond(t *testing.T) {
	t.Parallel()
	f := &fixture{T: t}
	addresses, err := freeport.FindLoopbackAddresses(3)
	f.checkError(err)
	f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "1copy/h", Coordinators: addresses[:1], Origins: addresses[1:]})
	f.checkError(err)
	process, _ := f.startServe()
	f.waitForAnswers(process, 2)
	if actual := process.limiter.Portion().Budget; actual != 500_000 {
		t.Errorf("one of two origins may send %d B/s, expected half of 1 MB/s", actual)
	}
}
