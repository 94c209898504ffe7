package pieces

import (
	"cmp"
	"errors"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/platform/disk"
)

// MoveToPartial makes the file at path the partial file of fileIndex. A partial file
// is written in place, so one that is read-only or has another hard link is first
// replaced by a copy. After a crash it can be repeated.
func MoveToPartial(l *layout.Layout, path string, fileIndex int) error {
	isWritable, err := fileio.IsWritableInPlace(l.FS, path)
	if err == nil && !isWritable {
		err = replaceWithCopy(l, path, fileIndex)
	}
	if err != nil && !errors.Is(err, disk.ErrCrossDevice) { // The move is then a copy.
		return err
	}
	return fileio.RenameOrCopy(l.FS, l.Rename, path, l.GetPartialPath(fileIndex), l.GetPermissions(fileIndex))
}

func replaceWithCopy(l *layout.Layout, path string, fileIndex int) error {
	copyPath, err := MakeRepairCopy(l, path, fileIndex)
	if err != nil {
		return err
	}
	return l.Rename(copyPath, path)
}

// MakeRepairCopy writes and syncs a copy of the file at path, with the size and permissions
// of fileIndex. It leaves zeros where the file is too short or its medium fails.
func MakeRepairCopy(l *layout.Layout, path string, fileIndex int) (copyPath string, err error) {
	copyPath, size := l.GetCopyPath(), l.Table.Files[fileIndex].Size
	if err := cmp.Or(reclaim.FreeSpace(l.Location, size), l.CheckFreeSpace(size)); err != nil {
		return "", err
	}
	return copyPath, fileio.CopyFile(l.FS, path, copyPath, size, l.GetPermissions(fileIndex), func(_ int64, readErr error) error {
		if fileio.IsDamage(readErr) {
			return nil
		}
		return readErr
	})
}
