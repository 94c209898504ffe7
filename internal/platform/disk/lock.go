package disk

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked reports that a directory's lock is taken.
var ErrLocked = errors.New("in use by another Pollen process")

// LockDirectory creates directory if necessary and takes its exclusive lock
// without waiting. The lock lasts until Close or the end of the process.
func LockDirectory(directory string) (io.Closer, error) {
	// Only the directory itself is private: its parent may be an output directory.
	if err := MakeDirectories(OS{}, filepath.Dir(filepath.Clean(directory)), 0o777); err != nil {
		return nil, err
	}
	if err := MakeDirectories(OS{}, directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return lock, nil
}
