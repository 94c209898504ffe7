package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"pollen/internal/platform/disk"
)

// reconcilePartialFiles makes the records true of a directory that is new to the state directory,
// but may have partial files, as an earlier copy of the output directory does. sources are the
// directories whose files are about to be moved to it.
func (l location) reconcilePartialFiles(sources []location) error {
	if !l.hasPartialFiles() {
		return nil
	}
	layouts, err := l.listLayouts()
	for _, layout := range layouts {
		err = errors.Join(err, layout.reconcileVersion(sources))
	}
	return err
}

// reconcileVersion deletes each partial file that is outdated by one of sources or by a finished
// file, and withdraws the pieces that the others lack.
func (l *layout) reconcileVersion(sources []location) error {
	stored, _, err := l.decodeRecordFile()
	if err != nil {
		return ignoreNotExist(err)
	}
	var candidates []*layout
	for _, source := range sources {
		candidates = append(candidates, l.relocate(source))
	}
	candidates = append(candidates, l)
	var pieces []int
	for index := range l.table.Files {
		if isPartial, _ := l.isRegularFile(l.getPartialPath(index)); !isPartial {
			continue
		}
		if !slices.ContainsFunc(candidates, func(other *layout) bool {
			isFinalized, _ := other.isFileAtFinalPath(index) // false after an error
			isPartial, _ := other.isRegularFile(other.getPartialPath(index))
			return isFinalized && stored.owned.Has(index) || isPartial && other != l
		}) {
			pieces = l.appendPieces(pieces, index)
		} else if err := l.Remove(l.getPartialPath(index)); err != nil {
			return err
		}
	}
	if err := ignoreNotExist(l.SyncDirectory(l.partialDirectory)); err != nil || l.hasMarker(decryptionLogName) {
		return err // The pieces of an interrupted decryption verify only once it is repeated.
	}
	pieces = slices.DeleteFunc(sortUnique(pieces), func(piece int) bool { return !stored.held.Has(piece) })
	absent, err := l.hashStoredPieces(context.Background(), pieces, func(int) bool { return false }, func(index int) (file disk.File, err error) {
		for _, candidate := range candidates {
			if file, err = candidate.openStoredFile(index); !errors.Is(err, fs.ErrNotExist) {
				break
			}
		}
		if disk.IsInaccessible(err) {
			err = fs.ErrNotExist // Its pieces are imported or fetched again.
		}
		return file, err
	})
	if err := cmp.Or(err, checkAllPresent(append(slices.Clone(sources), l.location))); err != nil {
		return err
	}
	return l.clearHeldPieces(absent)
}

// relocate returns the layout of the same version in the output directory of other.
func (l *layout) relocate(other location) *layout {
	moved := other.selectPack(l.packName).newVersion(versionPrefix, l.generation)
	moved.header, moved.directory = l.header, l.directory
	return &layout{moved, l.table, l.tree}
}
