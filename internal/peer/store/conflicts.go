package store

import (
	"errors"
	"slices"

	"pollen/internal/peer/store/fileio"
)

// The member could not know the paths under an embargo before the release, so a fileio.ConflictError
// pauses the store only once the other released files are finished.

// deferConflict returns nil if err is a conflict that must wait, and otherwise err. It leaves files unfinished.
func (p *pack) deferConflict(err error, files ...int) error {
	if !errors.As(err, new(*fileio.ConflictError)) || !p.hasFilesToUnlock() {
		return err
	}
	for _, index := range files {
		p.blockFile(index)
	}
	p.deferredConflict = err
	return nil
}

// getDueConflict returns the deferred conflict, if it need wait no longer.
func (p *pack) getDueConflict() error {
	if p.deferredConflict == nil || p.hasFilesToUnlock() {
		return nil
	}
	return p.deferredConflict
}

func (p *pack) hasFilesToUnlock() bool {
	return slices.ContainsFunc(p.encryptedFiles, func(index int) bool {
		return p.isUnlocking(index) && !p.files[index].isOmitted() && p.blocked[index] == ""
	})
}
