package disk

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked reports that a lock is taken.
var ErrLocked = errors.New("in use by another Pollen process")

// LockFile implements FS.
func (OS) LockFile(path string, shouldWait bool) (io.Closer, error) {
	lock := flock.New(path)
	if shouldWait {
		return lock, lock.Lock()
	}
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = ErrLocked
	}
	return lock, err
}

// LockDirectory creates directory if necessary and takes its exclusive lock
// without waiting.
func LockDirectory(fileSystem FS, directory string) (io.Closer, error) {
	// Only the directory itself is private: its parent may be an output directory.
	if err := MakeDirectories(fileSystem, filepath.Dir(filepath.Clean(directory)), 0o777); err != nil {
		return nil, err
	}
	if err := MakeDirectories(fileSystem, directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileSystem.LockFile(filepath.Join(directory, "lock"), false)
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return lock, nil
}

// LockDirectoryIfWritable is LockDirectory for state that the caller can do without.
// It fails only with ErrLocked; the caller's writes report any other fault.
func LockDirectoryIfWritable(fileSystem FS, directory string) (io.Closer, error) {
	lock, err := LockDirectory(fileSystem, directory)
	if err != nil && !errors.Is(err, ErrLocked) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}
