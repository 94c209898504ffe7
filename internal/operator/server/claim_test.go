package server

import (
	"errors"
	"testing"

	"pollen/internal/operator"
)

func TestReplacedOriginYieldsTheEntryOfItsReplacement(t *testing.T) {
	f := newFixture(t, 1)
	_, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	stop()
	f.applyOrigins(newOrigin(f.second, 1))
	path := f.copyDirectory()
	// As after a probe under a name that has since moved, it uses an entry that does not lead to it.
	replaced, stop := f.startOrigin(f.directory.Path, OriginConfig{ListenAddress: f.first})
	f.waitForRate(replaced, testBudget)
	replacement, _ := f.startOrigin(path, OriginConfig{})
	f.waitForRate(replacement, testBudget)
	if err := replaced.CheckReady(); !errors.Is(err, errNoShare) {
		t.Fatalf("actual %v while the replacement has the budget, expected %v", err, errNoShare)
	}
	stop()
	if _, err := f.openProcess(f.directory.Path, OriginConfig{ListenAddress: f.first}); err == nil {
		t.Errorf("the replaced origin has started with the only entry in %s", operator.ConfigFileName)
	}
}

func TestReplacementWaitsWhileItsNameLeadsToTheReplacedOrigin(t *testing.T) {
	f := newFixture(t, 1)
	replaced, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(replaced, testBudget)
	f.applyOrigins(newOrigin(buildAlias(f.first), 0.5))
	f.waitForRate(replaced, testBudget/2)
	replacement, _ := f.startOrigin(f.copyDirectory(), OriginConfig{ListenAddress: f.second})
	if err := replacement.CheckReady(); !errors.Is(err, errNoShare) {
		t.Errorf("actual %v, expected %v", err, errNoShare)
	}
	f.checkError(replaced.CheckReady())
	stop()
	f.waitForRate(replacement, testBudget/2)
}
