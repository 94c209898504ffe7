package pieces

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// LoadRecord reads the record or creates it. Partial files without a record, as
// after a loss of the state directory, supply the pieces that verify.
func LoadRecord(v *layout.Version) (Record, error) {
	stored, found, err := ReadRecord(v)
	if found || err != nil {
		return stored, err
	}
	partialNames, err := v.ListDirectory(v.PartialDirectory)
	switch {
	case fileio.IgnoreNotExist(err) != nil:
		return stored, err
	case len(partialNames) == 0:
		return stored, CreateRecord(v, stored)
	}
	return stored, rebuildRecord(v, stored, bitmap.NewFull(stored.Held.Len()))
}

// rebuildRecord marks as held those of uncertainPieces that verify, and replaces
// the record file. Without the table it leaves that to a later call.
func rebuildRecord(v *layout.Version, stored Record, uncertainPieces *bitmap.Bitmap) error {
	pieces := slices.DeleteFunc(slices.Collect(uncertainPieces.All()), NewRecord(v).Held.Has)
	for _, piece := range pieces {
		stored.Held.Clear(piece)
	}
	packLayout, err := v.ReadLayout()
	if errors.Is(err, layout.ErrNoTable) {
		return nil
	} else if err != nil {
		return err
	}
	absent, err := HashStoredPieces(context.Background(), packLayout, pieces, func(int) bool { return false }, func(fileIndex int) (disk.File, error) { return OpenStoredFile(packLayout, fileIndex) }, v.RetryRead)
	if err := cmp.Or(err, v.FindOutput()); err != nil {
		return err
	}
	for _, piece := range pieces {
		stored.Held.Set(piece)
	}
	for _, piece := range absent {
		stored.Held.Clear(piece)
	}
	return CreateRecord(v, stored)
}

// OpenStoredFile opens a file's partial path or, if that is absent, its final path. It
// syncs a partial file, which may have the uncommitted writes of a killed process.
func OpenStoredFile(l *layout.Layout, fileIndex int) (disk.File, error) {
	file, err := l.OpenFile(l.GetPartialPath(fileIndex), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		exists, err := l.IsFileAtFinalPath(fileIndex)
		if !exists {
			return nil, cmp.Or(err, fs.ErrNotExist)
		}
		return l.OpenFile(l.GetFinalPath(fileIndex), os.O_RDONLY, 0)
	} else if err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
