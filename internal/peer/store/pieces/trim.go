package pieces

import (
	"cmp"
	"errors"
	"io"
	"os"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// fileRange is the part of a file that lies in one piece.
type fileRange struct {
	offset int64
	data   []byte
}

// TrimPartialFile is TrimFile for the partial file of fileIndex, if that exists.
func TrimPartialFile(l *layout.Layout, fileIndex int, kept *bitmap.Bitmap) error {
	file, err := fileio.InspectFile(l.FS, l.GetPartialPath(fileIndex))
	if err != nil {
		return fileio.IgnoreNotExist(err)
	}
	return TrimFile(l, file, fileIndex, kept)
}

// TrimFile replaces file by a sparse partial file with only its bytes in kept,
// which it holds in memory. On a full disk it deletes the file first, so that a crash then
// loses those pieces.
func TrimFile(l *layout.Layout, file fileio.CheckedFile, fileIndex int, kept *bitmap.Bitmap) error {
	ranges, err := readRanges(l, file.Path, fileIndex, kept)
	if err != nil {
		return fileio.IgnoreNotExist(err)
	}
	if len(ranges) == 0 {
		return file.Remove(l.FS)
	}
	err = replacePartialFile(l, fileIndex, ranges)
	if disk.IsFull(err) && file.Remove(l.FS) == nil {
		return replacePartialFile(l, fileIndex, ranges)
	}
	if err != nil || file.Path == l.GetPartialPath(fileIndex) {
		return err
	}
	if err := l.SyncDirectory(l.PartialDirectory); err != nil {
		return err
	}
	if err = file.Remove(l.FS); disk.IsInaccessible(err) { // The file stays, so it must not seem to be displaced.
		return cmp.Or(fileio.RemoveFiles(l.FS, l.PartialDirectory, []string{l.GetPartialPath(fileIndex)}), err)
	}
	return err
}

// CopyKeptRanges is TrimFile for a file that stays at path.
func CopyKeptRanges(l *layout.Layout, path string, fileIndex int, kept *bitmap.Bitmap) error {
	ranges, err := readRanges(l, path, fileIndex, kept)
	if err != nil || len(ranges) == 0 {
		return fileio.IgnoreNotExist(err)
	}
	return replacePartialFile(l, fileIndex, ranges)
}

func readRanges(l *layout.Layout, path string, fileIndex int, pieces *bitmap.Bitmap) (ranges []fileRange, err error) {
	file := l.Table.Files[fileIndex]
	if err := fileio.CheckReadable(l.FS, path); err != nil {
		return nil, err
	}
	for _, piece := range l.AppendPieces(nil, fileIndex) {
		if !pieces.Has(piece) {
			continue
		}
		start, end := max(l.Header.PieceOffset(piece)-file.Offset, 0), min(l.Header.PieceOffset(piece+1)-file.Offset, file.Size)
		data := make([]byte, end-start)
		err := l.RetryRead(func() error { return fileio.ReadAt(l.FS, path, data, start) })
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fileio.ErrBadSector) { // The next read of a damaged piece withdraws it.
			return nil, err
		}
		ranges = append(ranges, fileRange{start, data})
	}
	return ranges, nil
}

func replacePartialFile(l *layout.Layout, fileIndex int, ranges []fileRange) error {
	err := fileio.UseFile(l.FS, l.GetCopyPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, l.GetPermissions(fileIndex), func(target disk.File) error {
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
	return l.Rename(l.GetCopyPath(), l.GetPartialPath(fileIndex))
}

// MaxGapPieceCount bounds those zeros for a piece. One that is further away is spooled.
const MaxGapPieceCount = 8

// GetMaxGap returns MaxGapPieceCount in bytes.
func GetMaxGap(l *layout.Layout) int64 { return MaxGapPieceCount * int64(l.Header.PieceSize) }
