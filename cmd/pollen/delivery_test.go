package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/delivery"
	"pollen/internal/operator/roster"
	"pollen/internal/testbed/freeport"
)

// startWithLog starts r, and gives it the log.
func (r *remoteServer) startWithLog() {
	r.start()
	r.swarm.waitUntil("a command has delivered the log", func() bool {
		runCommand(r.swarm.t, exitSuccess, "apply", r.swarm.Operator.Path)
		return r.hasSavedLog(r.swarm.Operator.Path)
	})
}

func TestEveryCommandDeliversTheLogAndNamesTheOtherServers(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	path, origins := s.Operator.Path, s.Operator.Catalog().Origins
	requireNoError(t, os.MkdirAll(filepath.Join(path, "state", "origin", "0"), 0o700)) // A total prepares this, wherever the origin runs.
	first := s.newRemoteServer("a", "serve", "--dashboard", "off")
	assertContains(t, runCommand(t, exitSuccess, "revoke", path, "#1"), "No server has confirmed")
	first.startWithLog()
	for _, arguments := range [][]string{{"release", path}, {"status", path}, {"takedown", path}, {"lookup", path, "#2"}} {
		_, err := roster.AddMembers(s.Operator, 1) // So does a command that is killed after its entry.
		requireNoError(t, err)
		var output string
		s.waitUntil("the first server confirms", func() bool {
			output = runCommand(t, exitSuccess, arguments...)
			return !strings.Contains(output, origins[0].Address)
		})
		if assertContains(t, output, "origin "+origins[1].Address+" (no answer)"); !first.hasSavedLog(path) {
			t.Errorf("the server lacks the last entry after %q", arguments)
		}
	}
}

func TestFailedCommandDeliversWhatItHasSigned(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	first := s.newRemoteServer("a", "serve", "--dashboard", "off")
	first.startWithLog()
	// The name is signed before the keys are written.
	runCommand(t, exitFailure, "key", "issue", s.Operator.Path, "c", filepath.Join(s.Operator.Path, operator.ConfigFileName, "keys"))
	first.waitForLog(s.Operator.Path)
}

func TestShopExitsOnceItsServerKeyIsRevoked(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	first := s.newRemoteServer("a", "serve", "--dashboard", "off")
	first.startWithLog()
	runCommand(t, exitSuccess, "shop", "issue-key", s.Operator.Path)
	shop := newShopServer(t, s.Swarm, s.Operator.Path)
	shop.start()
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path)
	if answer := shop.sendRequest(testTimeout, "refund", "revocations", `{"member": 1}`); answer.status/100 == 2 {
		t.Errorf("actual answer %s, which no server can have", answer.text)
	}
	s.waitUntil("the shop exits", shop.HasExited)
	assertContains(t, shop.ReadLog(), "key is revoked")
	shop.start()
	shop.requireSuccess("revocations", `{"member": 1}`)
	first.waitForLog(s.Operator.Path)
}

func TestBroadcasterTakesTheBudgetFromTheServers(t *testing.T) {
	t.Parallel()
	s, venuePath := createTestSwarm(t, 1e5, 1), t.TempDir()
	configPath := filepath.Join(s.Operator.Path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, []byte(strings.Replace(string(text), testBudget, "10kB/s", 1)), 0o644))
	runCommand(t, exitSuccess, "key", "issue", s.Operator.Path, "venue", filepath.Join(venuePath, "keys"), "--role", "feed")
	requireNoError(t, os.WriteFile(configPath, text, 0o644))
	runCommand(t, exitSuccess, "apply", s.Operator.Path)
	requireNoError(t, s.StartServer(t.Context()))
	s.waitUntil("a broadcaster publishes", func() bool { // A loaded machine may miss the answer.
		broadcaster := s.startBroadcaster("feed", venuePath, "--test-pattern", "1m", "--pre-roll", "1s")
		s.waitUntil("it publishes or exits", func() bool {
			return broadcaster.HasExited() || strings.Contains(broadcaster.ReadLog(), "published a segment")
		})
		return !broadcaster.HasExited()
	})
}

func TestReleaseThatReachesNoServerChangesNothing(t *testing.T) {
	t.Parallel()
	path, source := initUnservedDirectory(t), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(source, "film"), []byte("contents"), 0o644))
	runCommand(t, exitSuccess, "publish", path, source, "--embargo", "film")
	assertContains(t, runCommand(t, exitFailure, "release", path, "1", "--yes"), "nothing was released")
	assertContains(t, runCommand(t, exitSuccess, "release", path, "1", "--hold"), "Embargo 1: held")
}

func TestChangeOfEveryAddressReachesTheServerAtItsFormerOne(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	first := s.newRemoteServer("a", "serve", "--dashboard", "off")
	first.startWithLog()
	addresses, err := freeport.FindLoopbackAddresses(2)
	requireNoError(t, err)
	directory, err := operator.Open(s.Operator.Path)
	requireNoError(t, err)
	var session *delivery.Session
	s.waitUntil("the server answers", func() bool {
		session, err = delivery.Begin(t.Context(), directory, delivery.Config{Logger: slog.New(slog.DiscardHandler)})
		return err == nil && !directory.AreServersSilent
	})
	settings := fmt.Sprintf("budget = '400MB/s'\ncoordinators = ['%s=%s']\norigins = [{name = 'a', address = %q, share = 0.5}]\n", directory.Catalog().Coordinators[0], addresses[0], addresses[1])
	requireNoError(t, os.WriteFile(filepath.Join(directory.Path, operator.ConfigFileName), []byte(settings), 0o644))
	requireNoError(t, directory.Apply())
	s.waitUntil("the server listens at its new address", func() bool {
		requireNoError(t, session.Finish(t.Context())) // A loaded machine may miss the first answer.
		return strings.Contains(first.ReadLog(), `"coordinator listening" address=`+addresses[0])
	})
}

func TestLimitRepeatedPublicationWithATimeFromNowIsRefused(t *testing.T) {
	t.Parallel()
	path, source := initUnservedDirectory(t), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(source, "film"), []byte("contents"), 0o644))
	runCommand(t, exitSuccess, "publish", path, source, "--embargo", "film", "--release-at", "119min") // So does "2h", a minute earlier.
	assertContains(t, runCommand(t, exitFailure, "publish", path, source, "--embargo", "film", "--release-at", "2h"), "omit --release-at")
	runCommand(t, exitSuccess, "publish", path, source, "--embargo", "film")
}
