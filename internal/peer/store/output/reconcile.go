package output

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
)

// reconcilePartialFiles makes the records true of a directory that is new to the state directory,
// but may have partial files, as an earlier copy of the output directory does. sources are the
// directories whose files are about to be moved to it.
func reconcilePartialFiles(l layout.Location, sources []layout.Location) error {
	if !l.HasPartialFiles() {
		return nil
	}
	layouts, err := l.ListLayouts()
	for _, packLayout := range layouts {
		err = errors.Join(err, reconcileVersion(packLayout, sources))
	}
	return err
}

// reconcileVersion deletes each partial file that is outdated by one of sources or by a finished
// file, and withdraws the pieces that the others lack.
func reconcileVersion(l *layout.Layout, sources []layout.Location) error {
	stored, _, err := pieces.DecodeRecordFile(l.Version)
	if err != nil {
		return fileio.IgnoreNotExist(err)
	}
	var candidates []*layout.Layout
	for _, source := range sources {
		candidates = append(candidates, l.Relocate(source))
	}
	candidates = append(candidates, l)
	var pieceIndexes []int
	for index := range l.Table.Files {
		if isPartial, _ := fileio.IsRegularFile(l.FS, l.GetPartialPath(index)); !isPartial {
			continue
		}
		if !slices.ContainsFunc(candidates, func(other *layout.Layout) bool {
			isFinalized, _ := other.IsFileAtFinalPath(index) // false after an error
			isPartial, _ := fileio.IsRegularFile(other.FS, other.GetPartialPath(index))
			hasFinishedFile, hasNewerPartialFile := isFinalized && stored.Owned.Has(index), isPartial && other != l
			return hasFinishedFile || hasNewerPartialFile
		}) {
			pieceIndexes = l.AppendPieces(pieceIndexes, index)
		} else if err := l.Remove(l.GetPartialPath(index)); err != nil {
			return err
		}
	}
	if err := fileio.IgnoreNotExist(l.SyncDirectory(l.PartialDirectory)); err != nil || l.HasMarker(layout.DecryptionLogName) {
		return err // The pieces of an interrupted decryption verify only once it is repeated.
	}
	pieceIndexes = slices.DeleteFunc(sorted.Unique(pieceIndexes), func(piece int) bool { return !stored.Held.Has(piece) })
	absent, err := pieces.HashStoredPieces(context.Background(), l, pieceIndexes, func(int) bool { return false }, func(index int) (file disk.File, err error) {
		for _, candidate := range candidates {
			if file, err = pieces.OpenStoredFile(candidate, index); !errors.Is(err, fs.ErrNotExist) {
				break
			}
		}
		if disk.IsInaccessible(err) {
			err = fs.ErrNotExist // Its pieces are imported or fetched again.
		}
		return file, err
	}, l.RetryRead)
	if err := cmp.Or(err, checkAllPresent(append(slices.Clone(sources), l.Location))); err != nil {
		return err
	}
	return pieces.ClearHeldPieces(l.Version, absent)
}
