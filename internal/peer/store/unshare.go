package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
)

const (
	// copyFileName is the temporary name of a copy in the partial directory.
	copyFileName  = "copy"
	copyChunkSize = 1 << 20
)

// moveToPartial makes the file at path the partial file of fileIndex. A partial file
// is written in place, so one that is read-only or has another hard link is first
// replaced by a copy. After a crash it can be repeated.
func (l *layout) moveToPartial(path string, fileIndex int) error {
	isWritable, err := l.isWritableInPlace(path)
	if err == nil && !isWritable {
		err = l.replaceWithCopy(path, fileIndex)
	}
	if err != nil {
		return err
	}
	return l.Rename(path, l.getPartialPath(fileIndex))
}

func (l *layout) isWritableInPlace(path string) (bool, error) {
	file, err := l.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	linkCount, err := l.CountLinks(path)
	return linkCount <= 1, errors.Join(err, file.Close())
}

func (l *layout) replaceWithCopy(path string, fileIndex int) error {
	copyPath, err := l.copyFile(path, fileIndex)
	if err != nil {
		return err
	}
	return l.Rename(copyPath, path)
}

func (l *layout) getCopyPath() string { return filepath.Join(l.partialDirectory, copyFileName) }

// copyFile writes and syncs a copy of the file at path, with the size and permissions
// of fileIndex.
func (l *layout) copyFile(path string, fileIndex int) (copyPath string, err error) {
	copyPath, size := l.getCopyPath(), l.table.Files[fileIndex].Size
	if err := cmp.Or(l.reclaimSpace(size), l.checkFreeSpace(size)); err != nil {
		return "", err
	}
	source, err := l.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return "", err
	}
	target, err := l.OpenFile(copyPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, l.getPermissions(fileIndex))
	if err != nil {
		return "", errors.Join(err, source.Close())
	}
	err = errors.Join(copyReadableBytes(target, source, size), target.Sync(), target.Close(), source.Close())
	if err != nil {
		return "", errors.Join(err, l.Remove(copyPath))
	}
	return copyPath, nil
}

// copyReadableBytes leaves zeros where source is too short or its medium fails.
func copyReadableBytes(target, source disk.File, size int64) error {
	buffer := make([]byte, min(size, copyChunkSize))
	for offset := int64(0); offset < size; offset += copyChunkSize {
		length, err := source.ReadAt(buffer, offset)
		if err != nil && !isDamage(err) {
			return err
		}
		if _, err := target.WriteAt(buffer[:length], offset); err != nil {
			return err
		}
	}
	return target.Truncate(size)
}
