package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile is ReplaceFile on the operating system's file system.
func WriteFile(path string, data []byte, permissions fs.FileMode) error {
	return ReplaceFile(OS{}, path, data, permissions)
}

// ReplaceFile sets the contents of path atomically and durably: after a crash
// it has its old contents or data, and data once the call has returned. It uses
// path + ".tmp", so calls for one path must not overlap.
func ReplaceFile(fileSystem FS, path string, data []byte, permissions fs.FileMode) error {
	temporaryPath := path + ".tmp"
	file, err := OpenStateFile(fileSystem, temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions)
	if err != nil {
		return err
	}
	if err = errors.Join(WriteAndSync(file, data, 0), file.Close()); err == nil {
		err = retryWhileShared(func() error { return fileSystem.Rename(temporaryPath, path) })
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // the next call truncates a leftover
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// WriteAndSync writes data at offset and makes the file durable.
func WriteAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// ErrTooLarge reports a file over the size limit of ReadFile.
var ErrTooLarge = errors.New("file is too large")

// ReadFile returns the contents of a regular file of at most sizeLimit bytes.
func ReadFile(fileSystem FS, path string, sizeLimit int64) ([]byte, error) {
	info, err := fileSystem.Lstat(path)
	switch {
	case err != nil:
		return nil, err
	case !info.Type.IsRegular():
		return nil, fmt.Errorf("read %s: not a regular file", path)
	case info.Size > sizeLimit:
		return nil, fmt.Errorf("read %s: %w: %d bytes, limit %d", path, ErrTooLarge, info.Size, sizeLimit)
	}
	file, err := OpenStateFile(fileSystem, path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	// The file may have been replaced since Lstat, so its size is only a hint.
	data := bytes.NewBuffer(make([]byte, 0, info.Size+bytes.MinRead))
	size, err := data.ReadFrom(io.NewSectionReader(file, 0, max(sizeLimit, sizeLimit+1)))
	if size > sizeLimit {
		err = fmt.Errorf("read %s: %w: limit %d bytes", path, ErrTooLarge, sizeLimit)
	}
	return data.Bytes(), errors.Join(err, file.Close())
}

// MakeDirectories durably creates path and its missing parents.
func MakeDirectories(fileSystem FS, path string, permissions fs.FileMode) error {
	return MakeDirectoriesExcept(fileSystem, path, permissions, "")
}

// MakeDirectoriesExcept is MakeDirectories, but fails with fs.ErrNotExist instead of creating existingDirectory or an
// ancestor of it. If that is missing, its drive is unplugged, and the new directories would be in the empty mount point.
func MakeDirectoriesExcept(fileSystem FS, path string, permissions fs.FileMode, existingDirectory string) error {
	parent := filepath.Dir(filepath.Clean(path))
	_, err := fileSystem.Lstat(path)
	if err == nil {
		// A killed process may have created path without this sync. It fails for a
		// parent that this user may not open, such as a drive's root on Windows.
		_ = fileSystem.SyncDirectory(parent)
	}
	relativePath, _ := filepath.Rel(path, existingDirectory) // empty for unrelated paths
	if mustExist := existingDirectory != "" && filepath.IsLocal(relativePath); !errors.Is(err, fs.ErrNotExist) || parent == path || mustExist {
		return err
	}
	if err := MakeDirectoriesExcept(fileSystem, parent, permissions, existingDirectory); err != nil {
		return err
	}
	if err := fileSystem.MakeDirectory(path, permissions); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}

// EmptyOnceReplaced returns a function that empties the file now at path, if another has replaced it by then. That
// invalidates its hard links, so that a backup which is made of such links does not pass for the original.
func EmptyOnceReplaced(path string) (empty func()) {
	linkPath := path + ".replaced"
	empty = func() {
		current, _ := os.Stat(path) // A missing file is not the same.
		if replaced, err := os.Stat(linkPath); err == nil && !os.SameFile(current, replaced) {
			_ = os.Truncate(linkPath, 0) // Like the removal, it fails only if the next write does.
		}
		_ = os.Remove(linkPath)
	}
	empty()                     // A crash may have left a link.
	_ = os.Link(path, linkPath) // It fails without a file, or without hard links.
	return empty
}
