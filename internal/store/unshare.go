package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
	copyPath := filepath.Join(l.partialDirectory, copyFileName)
	if err := l.copyFile(path, copyPath, l.getPermissions(fileIndex)); err != nil {
		return errors.Join(err, ignoreNotExist(l.Remove(copyPath)))
	}
	return l.Rename(copyPath, path)
}

// copyFile writes and syncs targetPath.
func (l *layout) copyFile(sourcePath, targetPath string, permissions fs.FileMode) error {
	info, err := l.Lstat(sourcePath)
	if err == nil {
		err = l.checkFreeSpace(info.Size)
	}
	if err != nil {
		return err
	}
	source, err := l.OpenFile(sourcePath, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	target, err := l.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	_, err = io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, info.Size))
	return errors.Join(err, target.Sync(), target.Close(), source.Close())
}
