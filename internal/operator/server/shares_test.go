package server

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/platform/wait/waittest"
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
	second, _ := f.startOrigin(copied, OriginConfig{})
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
	second, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
	if err := second.CheckReady(); !errors.Is(err, errNoShare) || !strings.Contains(err.Error(), f.first) {
		t.Errorf("actual %v, expected to wait for %s", err, f.first)
	}
	f.startOrigin(outdated, OriginConfig{})
	f.waitForRate(second, 3*testBudget/4)
}

func TestBudgetFlagInCopiesFollowsThePack(t *testing.T) {
	f := newFixture(t, 1)
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{Budget: config.Budget{CopiesPerSecond: 1}})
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
		process.storeAddress(process.roles[0])
		f.checkError(process.unlockDirectories())
		if actual := process.roles[0].address; actual != expected {
			t.Errorf("index %d: actual address %s, expected %s", index, actual, expected)
		}
	}
}

func TestOriginWithoutItsRecordDoesNotTakeTheEntryOfARunningOne(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	restored := f.copyDirectory()
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/4)
	second, _ := f.startOrigin(restored, OriginConfig{})
	f.waitForRate(second, 3*testBudget/4)
}

func TestOriginThatAnswersForAnotherEntryTakesItAtItsNextStart(t *testing.T) {
	f := newFixture(t, 0.75, 0.25)
	config := OriginConfig{ListenAddress: f.second}
	process, err := f.openProcess(f.directory.Path, config)
	f.checkError(err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := process.Run(ctx, nil); !errors.Is(err, errWrongEntry) {
		t.Fatalf("actual %v, expected %v", err, errWrongEntry)
	}
	process, _ = f.startOrigin(f.directory.Path, config)
	f.waitForRate(process, testBudget/4)
}
