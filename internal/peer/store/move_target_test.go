package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
)

func TestHasDownloadRecognizesOnlyMovedDirectoriesAndTargets(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	expectResult := func(directory string, expected bool) {
		t.Helper()
		if actual := output.HasDownload(disk.OS{}, m.settings.StateDirectory, directory); actual != expected {
			t.Errorf("%s: actual %t, expected %t", directory, actual, expected)
		}
	}
	target, moved := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "moved")
	requireSuccess(t, errors.Join(os.Mkdir(target, 0o700), output.PrepareMove(disk.OS{}, m.settings.StateDirectory, target), os.Rename(target, target+" renamed")))
	expectResult(m.settings.OutputDirectory, true)
	expectResult(target+" renamed", true)
	expectResult(t.TempDir(), false)
	requireSuccess(t, os.Rename(m.settings.OutputDirectory, moved))
	expectResult(moved, true)
	expectResult(target+" renamed", false)
}
