package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/testbed/audit"
)

func TestEditionComesFirstAndGivesWayToTheFullFilms(t *testing.T) {
	t.Parallel()
	swarm := createTestSwarm(t, 1e6, 2)
	fullPath, smallDirectory := filepath.Join(swarm.sourceDirectory, "Moth.mkv"), t.TempDir()
	requireNoError(t, os.WriteFile(fullPath, bytes.Repeat([]byte("full"), 2e5), 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(smallDirectory, "Moth.mp4"), bytes.Repeat([]byte("small"), 2e4), 0o600))
	swarm.publishSource()
	assertContains(t, runCommand(t, exitSuccess, "publish", swarm.Operator.Path, smallDirectory, "--edition"), `"Moth.mp4" stands for "Moth.mkv"`)
	requireNoError(t, os.Rename(fullPath, fullPath+".lost")) // Nobody can finish the pack without it.
	requireNoError(t, swarm.StartServer(t.Context()))
	chooser, other := swarm.Members[0], swarm.Members[1]
	swarm.startMembers(swarm.Members)
	hasState := func(status peer.Status, state string) bool {
		return len(status.Editions) == 1 && status.Editions[0].State == state
	}
	swarm.waitUntil("the edition is offered", func() bool { return hasState(chooser.ReadStatus(), peer.EditionOffered) })
	assertContains(t, runCommand(t, exitFailure, "files", "edition", chooser.OutputDirectory, "small"), "expected auto, always or never")
	assertContains(t, runCommand(t, exitSuccess, "files", "edition", chooser.OutputDirectory, "always"), "always")
	swarm.waitUntil("the edition is held", func() bool { return hasState(chooser.ReadStatus(), peer.EditionHeld) })
	if status := chooser.ReadStatus(); status.IsComplete() || status.IsPartial() || len(status.Packs) > 0 {
		t.Errorf("actual status %+v, expected one unfinished pack", status)
	}
	assertContains(t, runCommand(t, exitSuccess, "status", chooser.OutputDirectory), `"Smaller edition" has the files that are missing`)
	assertContains(t, runCommand(t, exitSuccess, "files", "list", chooser.OutputDirectory), `"Smaller edition/Moth.mp4"`)
	runCommand(t, exitFailure, "verify", chooser.OutputDirectory)

	requireNoError(t, os.Rename(fullPath+".lost", fullPath))
	for _, member := range swarm.Members {
		swarm.waitUntil("a member has exactly the full pack", func() bool {
			return member.ReadStatus().IsComplete() && audit.CompareOutput(member.OutputDirectory, swarm.hashSource()) == nil
		})
		runCommand(t, exitSuccess, "verify", member.OutputDirectory)
	}
	if _, err := os.Stat(filepath.Join(other.OutputDirectory, "Smaller edition")); err == nil {
		t.Error("a member that could finish has begun the edition")
	}
}

// A correction renames a film, which nobody can fetch, and gives its former name to a short one.
func TestSmallFilmDoesNotGiveWayToAnotherFilmWithItsFormerName(t *testing.T) {
	t.Parallel()
	swarm, smallDirectory, lostPath := createTestSwarm(t, 1e5, 1), t.TempDir(), filepath.Join(t.TempDir(), "lost")
	member, formerPath, newPath := swarm.Members[0], filepath.Join(swarm.sourceDirectory, "Moth.mkv"), filepath.Join(swarm.sourceDirectory, "Tide.mkv")
	waitForFile := func(name string) {
		swarm.waitUntil("the member has "+name, func() bool { _, err := os.Stat(filepath.Join(member.OutputDirectory, name)); return err == nil })
	}
	requireNoError(t, os.WriteFile(formerPath, bytes.Repeat([]byte("full"), 2e5), 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(smallDirectory, "Moth.mp4"), bytes.Repeat([]byte("small"), 2e4), 0o600))
	swarm.publishSource()
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, smallDirectory, "--edition")
	requireNoError(t, os.Rename(formerPath, lostPath))
	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.startMembers(swarm.Members, "--edition", "always")
	waitForFile("Smaller edition/Moth.mp4")

	swarm.Server.Stop()
	requireNoError(t, os.Rename(lostPath, newPath))
	requireNoError(t, os.WriteFile(formerPath, bytes.Repeat([]byte("short"), 2e3), 0o600))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, swarm.sourceDirectory, "--yes")
	requireNoError(t, os.Rename(newPath, lostPath))
	requireNoError(t, swarm.StartServer(t.Context()))
	waitForFile("Moth.mkv")
	swarm.waitUntil("only the renamed film is missing", func() bool { status := member.ReadStatus(); return status.FinishedFileCount == status.FileCount-1 })

	requireNoError(t, os.Rename(filepath.Join(smallDirectory, "Moth.mp4"), filepath.Join(smallDirectory, "Tide.mp4")))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, smallDirectory, "--edition", "--yes")
	swarm.waitUntil("the edition is held", func() bool {
		editions := member.ReadStatus().Editions
		return len(editions) == 1 && editions[0].State == peer.EditionHeld && !editions[0].IsSuspended
	})
	waitForFile("Smaller edition/Tide.mp4")
}

func TestSuspendedEditionDecryptsNoWithdrawnPremiere(t *testing.T) {
	t.Parallel()
	swarm, smallDirectory := startTestSwarm(t, 1e5, 1), t.TempDir()
	operatorPath, member := swarm.Operator.Path, swarm.Members[0]
	getFullPath := func(title string) string { return filepath.Join(swarm.sourceDirectory, title+".mkv") }
	for _, title := range []string{"Moth", "Tide"} {
		requireNoError(t, os.WriteFile(getFullPath(title), bytes.Repeat([]byte(title), 1e5), 0o600))
		requireNoError(t, os.WriteFile(filepath.Join(smallDirectory, title+".mp4"), bytes.Repeat([]byte(title), 1e4), 0o600))
	}
	runCommand(t, exitSuccess, "publish", operatorPath, swarm.sourceDirectory, "--embargo", "*.mkv")
	runCommand(t, exitSuccess, "publish", operatorPath, smallDirectory, "--edition")
	swarm.startMembers(swarm.Members, "--edition", "always")
	swarm.waitUntil("the member is preloaded", func() bool { return member.ReadStatus().IsPreloaded() })

	requireNoError(t, os.Remove(getFullPath("Moth")))
	assertContains(t, runCommand(t, exitSuccess, "publish", operatorPath, swarm.sourceDirectory, "--yes"), `no member gets "Smaller edition"`)
	swarm.waitUntil("the member has the correction", func() bool { status := member.ReadStatus(); return status.IsPreloaded() && status.Version == 4 })
	runCommand(t, exitSuccess, "release", operatorPath, "1", "--yes")
	swarm.waitUntil("the member is complete", func() bool { return member.ReadStatus().IsComplete() })
	member.Process.Stop()
	swarm.completeMembers(swarm.Members) // It compares the whole output, after another start with the key.
}

func TestStatusDoesNotCallASuspendedEditionCurrent(t *testing.T) {
	t.Parallel()
	text := describeEditions([]peer.EditionStatus{{Name: "Smaller edition", State: peer.EditionHeld, IsSuspended: true}})
	assertContains(t, text, `"Smaller edition" is suspended`)
}
