package server

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/transport"
)

func TestOriginKeepsItsEntryWhenAnotherIsListedAbove(t *testing.T) {
	f := newFixture(t, 1)
	first, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget)
	f.applyOrigins(newOrigin(f.second, 0.75), newOrigin(f.first, 0.25))
	f.waitForRate(first, testBudget/4)
	stop()
	copied := f.copyDirectory() // It includes the state directory.
	first, _ = f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/4)
	second, _ := f.startOrigin(copied, OriginConfig{Name: f.second})
	f.waitForRate(second, 3*testBudget/4)
}

func TestRemainingOriginTakesTheShareOfARemovedOne(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	first, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	second, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
	f.waitForRate(first, testBudget/2)
	f.applyOrigins(newOrigin(f.second, 1))
	f.waitForRate(second, testBudget)
	waittest.Until(t, "the removed origin has stopped", func() bool { return first.origin.Load() == nil && errors.Is(first.CheckReady(), errNoShare) })
	stop()
	if _, err := f.openProcess(f.directory.Path, OriginConfig{}); err == nil {
		t.Error("the removed origin has started with the address of the other")
	}
}

func TestRaisedShareWaitsForTheLoweredOrigin(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	outdated := f.copyDirectory()
	f.applyOrigins(newOrigin(f.first, 0.75), newOrigin(f.second, 0.25))
	first, stopFirst := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/4)
	second, stopSecond := f.startOrigin(outdated, OriginConfig{Index: 1})
	f.waitForRate(first, 3*testBudget/4)
	f.waitForRate(second, testBudget/4)
	stopSecond()
	stopFirst()
	first, _ = f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, 3*testBudget/4)
}

func TestAddedOriginSendsNothingUntilTheLoweredOneConfirms(t *testing.T) {
	f := newFixture(t, 1)
	outdated := f.copyDirectory()
	f.applyOrigins(newOrigin(f.first, 0.25), newOrigin(f.second, 0.75))
	listener, udp, err := transport.SystemNetwork{}.Listen(f.first) // It never answers, like an origin that is paused or cut off.
	f.checkError(err)
	second, err := f.openProcess(f.directory.Path, OriginConfig{Index: 1})
	f.checkError(err)
	if err := second.CheckReady(); !errors.Is(err, errNoShare) || !strings.Contains(err.Error(), f.first) {
		t.Errorf("actual %v, expected to wait for %s", err, f.first)
	}
	f.checkError(errors.Join(listener.Close(), udp.Close()))
	first, _ := f.startOrigin(outdated, OriginConfig{})
	waittest.Until(t, "the first origin listens", func() bool { return first.Status().Origin.Rate == testBudget })
	f.runProcess(second)
	f.waitForRate(second, 3*testBudget/4)
	f.waitForRate(first, testBudget/4)
}

func TestAddedOriginServesWhileTheLoweredOneIsNotRunning(t *testing.T) {
	f := newFixture(t, 1)
	outdated := f.copyDirectory()
	f.applyOrigins(newOrigin(f.first, 0.25), newOrigin(f.second, 0.75))
	second, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
	f.waitForRate(second, 3*testBudget/4)
	first, _ := f.startOrigin(outdated, OriginConfig{})
	f.waitForRate(first, testBudget/4)
}

func TestAddedOriginAnnouncesItsShareWithoutAPoll(t *testing.T) {
	f := newFixture(t, 1)
	outdated := f.copyDirectory()
	f.applyOrigins(newOrigin(f.first, 0.25), newOrigin(f.second, 0.75))
	second, err := f.openProcess(f.directory.Path, OriginConfig{Index: 1})
	f.checkError(err)
	defer func() { f.checkError(second.unlockDirectories()) }()
	defer wait.StartTask(t.Context(), second.maintainShare)()
	first, _ := f.startOrigin(outdated, OriginConfig{})
	f.waitForRate(first, testBudget/4)
}

func TestOriginThatAnswersForTwoEntriesKeepsItsOwn(t *testing.T) {
	f := newFixture(t, 0.75, 0.25)
	f.applyOrigins(newOrigin(f.first, 0.75), newOrigin(buildAlias(f.first), 0.25))
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, 3*testBudget/4)
	// The second round of polls follows the check of the first.
	for range 2 {
		previous := first.Status().Others[1].Status
		waittest.Until(t, "the origin has answered its own poll", func() bool {
			status := first.Status().Others[1].Status
			return status != previous && status != nil && status.ProcessID == first.id
		})
	}
	f.waitForRate(first, 3*testBudget/4)
}

// buildAlias returns another name of a loopback address.
func buildAlias(address string) string { return strings.Replace(address, "127.0.0.1", "localhost", 1) }

func TestRenamedOriginKeepsServing(t *testing.T) {
	for _, limit := range []units.Size{0, 1e9} {
		t.Run(limit.String(), func(t *testing.T) {
			f := newFixture(t, 1)
			if limit > 0 {
				f.applyTotal(limit)
			}
			first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
			f.waitForRate(first, testBudget)
			f.applyOrigins(newNamedOrigin(f.first, buildAlias(f.first), 0.5))
			f.waitForRate(first, testBudget/2)
			if actual := first.Status(); actual.Problem != nil || actual.Egress.OthersSentBytes != 0 || len(actual.Others) != 1 {
				t.Errorf("actual %+v, expected a ready origin with only the coordinator as another server", actual)
			}
		})
	}
}

func TestReplacedOriginDoesNotTakeTheEntryOfItsReplacement(t *testing.T) {
	f := newFixture(t, 1)
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget)
	f.applyOrigins(newOrigin(f.second, 1))
	second, _ := f.startOrigin(f.copyDirectory(), OriginConfig{Name: f.second})
	f.waitForRate(second, testBudget)
	waittest.Until(t, "the replaced origin has stopped", func() bool { return first.origin.Load() == nil && errors.Is(first.CheckReady(), errNoShare) })
}

func TestBudgetFlagInCopiesFollowsThePack(t *testing.T) {
	f := newFixture(t, 1)
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{Budget: units.Budget{CopiesPerSecond: 1}})
	f.waitForRate(first, f.directory.Catalog().TotalPackSize())
	f.publishPack(30_000)
	f.waitForRate(first, f.directory.Catalog().TotalPackSize())
}

func TestCorrectedIndexReplacesTheRecordedAddress(t *testing.T) {
	f := newFixture(t, 0.75, 0.25)
	stateDirectory := t.TempDir()
	directory, err := operator.Open(f.directory.Path)
	f.checkError(err)
	for index, expected := range []string{f.first, f.second} {
		process, err := Open(t.Context(), Config{Directory: directory, StateDirectory: stateDirectory, Origin: &OriginConfig{Index: index}, Logger: slog.New(slog.DiscardHandler)})
		f.checkError(err)
		process.storeName(process.roles[0])
		f.checkError(process.unlockDirectories())
		if actual := process.roles[0].getAddress(); actual != expected {
			t.Errorf("index %d: actual address %s, expected %s", index, actual, expected)
		}
	}
}

func TestOriginWithoutItsRecordDoesNotTakeTheEntryOfARunningOne(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	restored := f.copyDirectory()
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/4)
	if _, err := f.openProcess(restored, OriginConfig{}); !errors.Is(err, errEntryInUse) {
		t.Fatalf("actual %v, expected %v", err, errEntryInUse)
	}
	second, _ := f.startOrigin(restored, OriginConfig{Name: f.second, Index: NoIndex})
	f.waitForRate(second, 3*testBudget/4)
}

func TestOriginThatAnswersForAnotherEntryExitsUntilItHasThatName(t *testing.T) {
	f := newFixture(t, 0.75, 0.25)
	path, config := f.copyDirectory(), OriginConfig{ListenAddress: f.second}
	process, err := f.openProcess(path, config)
	f.checkError(err)
	f.startOrigin(f.directory.Path, OriginConfig{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := process.Run(ctx, nil); !errors.Is(err, errEntryInUse) {
		t.Fatalf("actual %v, expected %v", err, errEntryInUse)
	}
	if _, err := f.openProcess(path, config); !errors.Is(err, errEntryInUse) {
		t.Fatalf("actual %v at the next start, expected %v", err, errEntryInUse)
	}
	config.Name = f.second
	process, _ = f.startOrigin(path, config)
	f.waitForRate(process, testBudget/4)
}

func TestLimitOriginThatReachesNobodyKeepsARemovedShare(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	outdated := f.copyDirectory()
	f.applyOrigins(newOrigin(f.first, 1))
	removed, _ := f.startOrigin(outdated, OriginConfig{Index: 1})
	waittest.Until(t, "the origin sends at its former share", func() bool { return removed.Status().Origin.Rate == testBudget/2 })
	f.startOrigin(f.directory.Path, OriginConfig{})
	waittest.Until(t, "the origin stops once another server reaches it", func() bool { return removed.origin.Load() == nil })
}
