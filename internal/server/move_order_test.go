package server

import (
	"context"
	"testing"
)

func TestMovedOriginHasNoShareUntilItsRolesAreCancelled(t *testing.T) {
	f := newFixture(t, 1)
	running, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(running, testBudget)
	stop()
	process, err := f.openProcess(f.directory.Path, OriginConfig{})
	f.checkError(err)
	defer func() { f.runProcess(process)() }() // Run releases the directories.
	f.applyOrigins(newNamedOrigin(f.first, buildAlias(f.first), 1))
	moved, shareAtRestart := f.directory.Catalog(), -1.0
	process.config.Directory.Catalogs.Add(moved)
	process.restartRoles.Store(new(context.CancelFunc(func() { shareAtRestart, _ = process.findUsableShare(moved) })))
	process.followEntries(moved)
	if share, _ := process.findUsableShare(moved); shareAtRestart != 0 || share != 1 {
		t.Errorf("actual share %v at the restart and %v after it, expected 0 and 1", shareAtRestart, share)
	}
}
