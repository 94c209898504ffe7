package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// loadRecord reads the record or creates it. Partial files without a record, as
// after a loss of the state directory, supply the pieces that verify.
func (v *version) loadRecord() (record, error) {
	stored, found, err := v.readRecord()
	if found || err != nil {
		return stored, err
	}
	partialNames, err := v.ListDirectory(v.partialDirectory)
	switch {
	case ignoreNotExist(err) != nil:
		return stored, err
	case len(partialNames) == 0:
		return stored, v.createRecord(stored)
	}
	return stored, v.rebuildRecord(stored, bitmap.NewFull(stored.held.Len()))
}

// rebuildRecord marks as held those of uncertainPieces that verify, and replaces
// the record file. Without the table it leaves that to a later call.
func (v *version) rebuildRecord(stored record, uncertainPieces *bitmap.Bitmap) error {
	pieces := slices.DeleteFunc(slices.Collect(uncertainPieces.All()), v.newRecord().held.Has)
	for _, piece := range pieces {
		stored.held.Clear(piece)
	}
	layout, err := v.readLayout()
	if errors.Is(err, errNoTable) {
		return nil
	} else if err != nil {
		return err
	}
	absent, err := layout.hashStoredPieces(context.Background(), pieces, func(int) bool { return false }, layout.openStoredFile)
	if err := cmp.Or(err, v.findOutput()); err != nil {
		return err
	}
	for _, piece := range pieces {
		stored.held.Set(piece)
	}
	for _, piece := range absent {
		stored.held.Clear(piece)
	}
	return v.createRecord(stored)
}

// openStoredFile opens a file's partial path or, if that is absent, its final path. It
// syncs a partial file, which may have the uncommitted writes of a killed process.
func (l *layout) openStoredFile(fileIndex int) (disk.File, error) {
	file, err := l.OpenFile(l.getPartialPath(fileIndex), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		exists, err := l.isFileAtFinalPath(fileIndex)
		if !exists {
			return nil, cmp.Or(err, fs.ErrNotExist)
		}
		return l.OpenFile(l.getFinalPath(fileIndex), os.O_RDONLY, 0)
	} else if err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
