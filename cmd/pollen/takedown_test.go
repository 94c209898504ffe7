package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/testbed/localswarm"
)

func isAbsent(path ...string) bool {
	_, err := os.Lstat(filepath.Join(path...))
	return errors.Is(err, fs.ErrNotExist)
}

func TestMembersDeleteWhatIsTakenDown(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 4e6, 2)
	path := swarm.Operator.Path
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	swarm.Members[0].Process.Stop()
	assertContains(t, runCommand(t, exitFailure, "takedown", path, "Low", "--yes"), "no published version has")
	assertContains(t, runCommand(t, exitFailure, "takedown", path, "low tide"), "repeat the command with --yes")
	assertContains(t, runCommand(t, exitSuccess, "takedown", path, "low tide", "--yes"), "Takedown 1:")
	runCommand(t, exitSuccess, "takedown", path, "Night Ferry/film.mp4", "--at", "3s", "--yes")
	runCommand(t, exitSuccess, "takedown", path, "Night Ferry/en.srt", "--at", "1h", "--yes")
	swarm.startMembers(swarm.Members[:1])
	for _, member := range swarm.Members {
		member.RemovesFiles = true
		swarm.waitUntil("a member has applied two takedowns", func() bool { return member.ReadStatus().AppliedTakedowns == bitmap.NewMask(0, 1) })
		for name, expected := range map[string]bool{"Low Tide/film.mp4": false, "Night Ferry/film.mp4": false, "Night Ferry/en.srt": true} {
			if _, err := os.Stat(filepath.Join(member.OutputDirectory, name)); (err == nil) != expected {
				t.Errorf("member %d: Stat(%s) = %v, expected it to exist: %t", member.ID, name, err, expected)
			}
		}
		assertContains(t, runCommand(t, exitSuccess, "status", member.OutputDirectory), "taken down by the organizer")
	}

	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Night Ferry", "en.srt"), []byte("corrected"), 0o644))
	runCommand(t, exitSuccess, "publish", path, swarm.sourceDirectory, "--into-takedown", "3")
	runCommand(t, exitSuccess, "takedown", path, "--cancel", "1")
	assertContains(t, runCommand(t, exitSuccess, "takedown", path, "--cancel", "2"), "Takedown 3: 2 files")
	swarm.waitForVersion(2)
	swarm.checkPromises()
}

func TestExitOnCompleteWaitsForDueTakedowns(t *testing.T) {
	t.Parallel()
	const film = "Low Tide/film.mp4"
	swarm := startTestSwarm(t, 4e6, 2)
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	for _, member := range swarm.Members {
		member.Process.Stop()
	}
	expectDeletion := func(member *localswarm.Member) {
		t.Helper()
		requireNoError(t, swarm.Join(member, "--exit-on-complete"))
		swarm.waitUntil("the member exits", member.Process.HasExited)
		if err, isDeleted := member.Process.Err(), isAbsent(member.OutputDirectory, film); err == nil || !isDeleted {
			t.Fatalf("member %d: actual exit error %v and isDeleted %t, expected a failure and true\n%s", member.ID, err, isDeleted, member.Process.ReadLogTail())
		}
		assertContains(t, member.Process.ReadLog(), "the pack is not complete")
	}
	runCommand(t, exitSuccess, "takedown", swarm.Operator.Path, film, "--yes")
	expectDeletion(swarm.Members[0])

	// After a correction, the film is deleted only once it has been hashed again.
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Night Ferry", "en.srt"), []byte("corrected"), 0o644))
	swarm.publishSource()
	expectDeletion(swarm.Members[1])
}

func TestCommandsNameTheFilesThatACopyRemovesFromATakedown(t *testing.T) {
	t.Parallel()
	path, listener := initWithSilentServer(t)
	listener.Close()
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"film": "A", "x": "B"}), "--pack", "Day 3")
	runCommand(t, exitSuccess, "takedown", path, "Day 3/film", "--at", "1h", "--yes")
	const spared = "published elsewhere (1):\n  \"Day 3/film\""
	assertContains(t, runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"film": "A"}), "--pack", "Screeners"), spared)
	list := runCommand(t, exitSuccess, "takedown", path)
	assertContains(t, list, "Takedown 1: 0 files")
	assertContains(t, list, spared)
}

func TestNewContentsJoinAScheduledTakedownOnlyByADeclaration(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "operator")
	runCommand(t, exitSuccess, "init", path, "--address", findServerAddresses(t)[0])
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"film": "expiring", "notes": "text"}))
	runCommand(t, exitSuccess, "takedown", path, "film", "--at", "1h", "--yes")
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"renamed": "expiring", "notes": "corrected text"}), "--yes")
	replacement := writeSource(t, map[string]string{"film": "next film", "renamed": "expiring", "notes": "corrected text"})
	assertContains(t, runCommand(t, exitFailure, "publish", path, replacement, "--yes"), `such as "film", would join takedown 1`)
	runCommand(t, exitFailure, "publish", path, replacement, "--yes", "--into-takedown", "2")
	assertContains(t, runCommand(t, exitSuccess, "takedown", path), "Takedown 1: 1 files")
	assertContains(t, runCommand(t, exitSuccess, "publish", path, replacement, "--into-takedown", "1"), "Takedown 1 deletes 1 more files")
}

func TestWhollyTakenDownPackCanBePublishedEmpty(t *testing.T) {
	t.Parallel()
	swarm, source := startTestSwarm(t, 1e6, 2), writeSource(t, map[string]string{"film": "expiring"})
	publishDay := []string{"publish", swarm.Operator.Path, source, "--pack", "Day 1", "--yes"}
	runCommand(t, exitSuccess, publishDay...)
	early := swarm.Members[0]
	early.RemovesFiles = true
	swarm.startMembers(swarm.Members[:1])
	swarm.waitUntil("the member has the film", func() bool { return !isAbsent(early.OutputDirectory, "Day 1", "film") })
	assertContains(t, runCommand(t, exitFailure, "publish", swarm.Operator.Path, writeSource(t, nil), "--pack", "Day 1", "--yes"), "has no files")
	runCommand(t, exitSuccess, "takedown", swarm.Operator.Path, "Day 1", "--yes")
	publishDay[2] = writeSource(t, nil)
	runCommand(t, exitSuccess, publishDay...)
	swarm.waitUntil("the member is complete without the film", func() bool {
		return isAbsent(early.OutputDirectory, "Day 1", "film") && early.ReadStatus().IsComplete()
	})
	swarm.completeMembers(swarm.Members[1:])
	runCommand(t, exitSuccess, "verify", swarm.Members[1].OutputDirectory)
}
