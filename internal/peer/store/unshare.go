package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
)

// copyFileName is the temporary name of a copy in the partial directory.
const copyFileName = "copy"

// moveToPartial makes the file at path the partial file of fileIndex. A partial file
// is written in place, so one that is read-only or has another hard link is first
// replaced by a copy. After a crash it can be repeated.
func (l *layout) moveToPartial(path string, fileIndex int) error {
	isWritable, err := l.isWritableInPlace(path)
	if err == nil && !isWritable {
		err = l.replaceWithCopy(path, fileIndex)
	}
	if err != nil && !errors.Is(err, disk.ErrCrossDevice) { // The move is then a copy.
		return err
	}
	return l.renameOrCopy(l.Rename, path, l.getPartialPath(fileIndex), l.getPermissions(fileIndex))
}

// isWritableInPlace fails if the file cannot even be read.
func (l *layout) isWritableInPlace(path string) (bool, error) {
	file, err := l.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) {
		return false, l.checkReadable(path)
	} else if err != nil {
		return false, err
	}
	linkCount, err := l.CountLinks(path)
	return linkCount <= 1, errors.Join(err, file.Close())
}

func (l *layout) replaceWithCopy(path string, fileIndex int) error {
	copyPath, err := l.makeRepairCopy(path, fileIndex)
	if err != nil {
		return err
	}
	return l.Rename(copyPath, path)
}

func (l *layout) getCopyPath() string { return filepath.Join(l.partialDirectory, copyFileName) }

// makeRepairCopy writes and syncs a copy of the file at path, with the size and permissions
// of fileIndex. It leaves zeros where the file is too short or its medium fails.
func (l *layout) makeRepairCopy(path string, fileIndex int) (copyPath string, err error) {
	copyPath, size := l.getCopyPath(), l.table.Files[fileIndex].Size
	if err := cmp.Or(l.reclaimSpace(size), l.checkFreeSpace(size)); err != nil {
		return "", err
	}
	return copyPath, l.copyFile(path, copyPath, size, l.getPermissions(fileIndex), func(_ int64, readErr error) error {
		if isDamage(readErr) {
			return nil
		}
		return readErr
	})
}
