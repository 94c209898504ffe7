package store

import (
	"os"
	"testing"

	"pollen/internal/platform/disk"
)

func TestKnownIssueResetOutputForgetsAWithdrawnLeftover(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	original, target := m.settings.OutputDirectory, t.TempDir()
	m.settings.FileSystem = undeletableDisk{disk.OS{}, m.getPath(filmPath)}
	requireSuccess(t, m.moveOutput(target))
	m.switchVersion(m.source.publishChange(t, filmPath, nil))
	m.fetchSelection()
	m.closeStore()
	requireSuccess(t, os.RemoveAll(target))
	m.settings.FileSystem, m.settings.OutputDirectory = disk.OS{}, original
	requireSuccess(t, ResetOutput(disk.OS{}, m.settings.StateDirectory, original))
	m.completeVersion(m.source)
	requireSuccess(t, m.Flush())
	m.expectState(Complete)
	if _, err := os.Lstat(m.getPath(filmPath)); err != nil {
		t.Errorf("Lstat = %v, expected the known retention of %s; remove this issue from the README", err, filmPath)
	}
}
