package pieces

import (
	"cmp"
	"errors"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/platform/disk"
)

// MoveToPartial makes file the partial file of fileIndex. A partial file
// is written in place, so one that is read-only or has another hard link is first
// replaced by a copy. After a crash it can be repeated.
func MoveToPartial(l *layout.Layout, file fileio.CheckedFile, fileIndex int) error {
	isWritable, err := fileio.IsWritableInPlace(l.FS, file.Path)
	if err == nil && !isWritable {
		err = replaceWithCopy(l, &file, fileIndex)
	}
	if err != nil && !errors.Is(err, disk.ErrCrossDevice) { // The move is then a copy.
		return err
	}
	return file.MoveTo(l.FS, l.GetPartialPath(fileIndex), l.GetPermissions(fileIndex))
}

func replaceWithCopy(l *layout.Layout, file *fileio.CheckedFile, fileIndex int) error {
	copyPath, err := MakeRepairCopy(l, file.Path, fileIndex)
	if err != nil {
		return err
	}
	replaced, err := file.ReplaceWith(l.FS, copyPath)
	if err == nil {
		*file = replaced
	}
	return err
}

// MakeRepairCopy writes and syncs a copy of the file at path, with the size and permissions
// of fileIndex. It leaves zeros where the file is too short or has bad sectors.
func MakeRepairCopy(l *layout.Layout, path string, fileIndex int) (copyPath string, err error) {
	copyPath, size := l.GetCopyPath(), l.Table.Files[fileIndex].Size
	if err := cmp.Or(reclaim.FreeSpace(l.Location, size), l.CheckFreeSpace(size)); err != nil {
		return "", err
	}
	copyFile := func(isIgnored func(readErr error) bool) error {
		return fileio.CopyFile(l.FS, path, copyPath, size, l.GetPermissions(fileIndex), func(_ int64, readErr error) error {
			if isIgnored(readErr) {
				return nil
			}
			return readErr
		})
	}
	if err := l.RetryRead(func() error { return copyFile(fileio.IsDataLoss) }); !errors.Is(err, fileio.ErrBadSector) {
		return copyPath, err
	}
	return copyPath, copyFile(func(readErr error) bool { return fileio.IsDataLoss(readErr) || disk.IsMediumError(readErr) })
}
