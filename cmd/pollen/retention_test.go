package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestUndoingAMistakenPublishTransfersNothing(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 3e6, 2)
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)

	packDirectory := swarm.sourceDirectory
	publishDirectory := func(directory string, version uint64) (fetchedCount int) {
		swarm.sourceDirectory = directory
		runCommand(t, exitSuccess, "publish", swarm.Operator.Path, directory, "--yes")
		swarm.waitForVersion(version)
		return swarm.countFetchedPieces(swarm.Members[0]) + swarm.countFetchedPieces(swarm.Members[1])
	}
	countBefore := publishDirectory(filepath.Join(packDirectory, "Low Tide"), 2)
	if actual := publishDirectory(packDirectory, 3) - countBefore; actual != 0 {
		t.Errorf("the members fetched %d pieces to undo the mistake, expected 0", actual)
	}
	swarm.checkPromises()
}

func TestEarlierTakedownEndsNoLaterRetention(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e5, 1)
	member, shortPath := swarm.Members[0], filepath.Join(swarm.sourceDirectory, "Short.mkv")
	short := bytes.Repeat([]byte("short"), 2e5)
	requireNoError(t, os.WriteFile(shortPath, short, 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Trailer.mkv"), []byte("trailer"), 0o600))
	swarm.publishSource()
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(2)
	member.Process.Stop()

	runCommand(t, exitSuccess, "takedown", swarm.Operator.Path, "Trailer.mkv", "--yes")
	requireNoError(t, errors.Join(os.Remove(shortPath), os.Remove(filepath.Join(swarm.sourceDirectory, "Trailer.mkv"))))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, swarm.sourceDirectory, "--yes")
	swarm.Server.Stop() // The next one starts with both changes.
	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the member has applied both", func() bool {
		status := member.ReadStatus()
		return status.Version == 3 && status.IsComplete() && !status.AppliedTakedowns.IsZero()
	})
	if !mayContainText(member.OutputDirectory, string(short[:1000])) {
		t.Error("the withdrawn film is deleted, expected it to be retained")
	}
}
