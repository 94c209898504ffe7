package store

import (
	"path/filepath"
	"syscall"
	"testing"

	"pollen/internal/peer/store/copies"
	"pollen/internal/platform/disk/disktest"
)

func TestUnreadableOwnFileIsNotCalledTakenDown(t *testing.T) {
	t.Parallel()
	var fault error
	m := newCompleteMember(t, refusingDisk{disktest.New(), func(operation, path, _ string) error {
		if operation == "open" && filepath.Base(path) == "own" {
			return fault
		}
		return nil
	}}, publishDefaultPack(t))
	m.saveFile("own", changeFourBytes(m.source.files[filmPath]))
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	fault = syscall.ESTALE
	result, err := new(copies.Finder).FindCopies(m.settings.FS(), m.settings.StateDirectory, m.settings.OutputDirectory)
	if requireSuccess(t, err); len(result.Copies) != 1 || result.Copies[0].Kind != copies.Unreadable {
		t.Errorf("actual copies %+v, expected one of the kind Unreadable", result.Copies)
	}
}
