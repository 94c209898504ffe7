package disk

import (
	"errors"
	"io"
)

// LockDirectoryIfWritable is LockDirectory for state that the caller can do without.
// It fails only with ErrLocked; the caller's writes report any other fault.
func LockDirectoryIfWritable(directory string) (io.Closer, error) {
	lock, err := LockDirectory(directory)
	if err != nil && !errors.Is(err, ErrLocked) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}
