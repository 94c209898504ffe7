package store

import (
	"cmp"
	"os"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// fileRange is the part of a file that lies in one piece.
type fileRange struct {
	offset int64
	data   []byte
}

// trimFile replaces the file at path by a sparse partial file with only its bytes in kept,
// which it holds in memory. On a full disk it deletes the file first, so that a crash then
// loses those pieces.
func (l *layout) trimFile(path string, fileIndex int, kept *bitmap.Bitmap) error {
	ranges, err := l.readRanges(path, fileIndex, kept)
	if err != nil {
		return ignoreNotExist(err)
	}
	if len(ranges) == 0 {
		return l.Remove(path)
	}
	err = l.replacePartialFile(fileIndex, ranges)
	if disk.IsFull(err) && l.Remove(path) == nil {
		return l.replacePartialFile(fileIndex, ranges)
	}
	if err != nil || path == l.getPartialPath(fileIndex) {
		return err
	}
	if err := l.SyncDirectory(l.partialDirectory); err != nil {
		return err
	}
	if err = l.Remove(path); disk.IsInaccessible(err) { // The file stays, so it must not seem to be displaced.
		return cmp.Or(l.removeFiles(l.partialDirectory, []string{l.getPartialPath(fileIndex)}), err)
	}
	return err
}

// copyKeptRanges is trimFile for a file that stays at path.
func (l *layout) copyKeptRanges(path string, fileIndex int, kept *bitmap.Bitmap) error {
	ranges, err := l.readRanges(path, fileIndex, kept)
	if err != nil || len(ranges) == 0 {
		return ignoreNotExist(err)
	}
	return l.replacePartialFile(fileIndex, ranges)
}

func (l *layout) readRanges(path string, fileIndex int, pieces *bitmap.Bitmap) (ranges []fileRange, err error) {
	file := l.table.Files[fileIndex]
	err = l.useFileAt(path, os.O_RDONLY, 0, func(source disk.File) error {
		for _, piece := range l.appendPieces(nil, fileIndex) {
			if !pieces.Has(piece) {
				continue
			}
			start, end := max(l.header.PieceOffset(piece)-file.Offset, 0), min(l.header.PieceOffset(piece+1)-file.Offset, file.Size)
			data := make([]byte, end-start)
			length, err := source.ReadAt(data, start)
			if err != nil && !isDamage(err) { // The next read of a damaged piece withdraws it.
				return err
			}
			ranges = append(ranges, fileRange{start, data[:length]})
		}
		return nil
	})
	return ranges, err
}

func (l *layout) replacePartialFile(fileIndex int, ranges []fileRange) error {
	err := l.useFileAt(l.getCopyPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, l.getPermissions(fileIndex), func(target disk.File) error {
		for _, part := range ranges {
			if _, err := target.WriteAt(part.data, part.offset); err != nil {
				return err
			}
		}
		return target.Sync()
	})
	if err != nil {
		return err
	}
	return l.Rename(l.getCopyPath(), l.getPartialPath(fileIndex))
}
