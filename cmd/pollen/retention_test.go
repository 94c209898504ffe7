package main

import (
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
