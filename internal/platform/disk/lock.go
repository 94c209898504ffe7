package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked reports that a lock is taken.
var ErrLocked = errors.New("in use by another Pollen process")

// osLock is a lock of OS.LockFile.
type osLock struct {
	*flock.Flock
	info fs.FileInfo // of the path when it was locked, or nil after an error
}

// LockFile implements FS.
func (OS) LockFile(path string, shouldWait bool) (io.Closer, error) {
	lock, isLocked := osLock{Flock: flock.New(path)}, true
	err := retryWhileShared(func() (err error) {
		if shouldWait {
			return lock.Lock()
		}
		isLocked, err = lock.TryLock()
		return err
	})
	if err == nil && !isLocked {
		err = ErrLocked
	}
	if info, statErr := os.Stat(path); err == nil && statErr == nil && os.SameFile(info, info) { // Windows reads the file's ID at the first comparison.
		lock.info = info
	}
	return lock, err
}

// IsLost implements the optional method of IsLockLost.
func (l osLock) IsLost() bool {
	if l.info == nil {
		return false
	}
	_, descriptorErr := l.Stat()
	info, pathErr := os.Stat(l.Path())
	return descriptorErr != nil || !IsSharingViolation(pathErr) && !os.SameFile(l.info, info)
}

// IsLockLost reports whether lock, a result of FS.LockFile, no longer excludes others, because its file is no longer
// at its path. That follows a move of its directory, and an unplugged drive even once it is mounted again.
func IsLockLost(lock io.Closer) bool {
	checker, isCheckable := lock.(interface{ IsLost() bool })
	return isCheckable && checker.IsLost()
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
	return LockExistingDirectory(fileSystem, directory)
}

// LockExistingDirectory is LockDirectory, but creates no directory.
func LockExistingDirectory(fileSystem FS, directory string) (io.Closer, error) {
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
