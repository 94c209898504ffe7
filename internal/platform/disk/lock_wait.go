package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// LockTimeout is the most that WaitForLock waits.
	LockTimeout         = 10 * time.Second
	minLockPollInterval = time.Millisecond
	maxLockPollInterval = 25 * time.Millisecond
)

// WaitForLock takes the lock at path. It returns the error of ctx once that is done, and ErrLocked after
// LockTimeout, because the holder may be a suspended process.
func WaitForLock(ctx context.Context, fileSystem FS, path string) (io.Closer, error) {
	for start := time.Now(); ctx.Err() == nil; {
		lock, err := fileSystem.LockFile(path, false)
		if !errors.Is(err, ErrLocked) {
			return lock, err
		}
		waitedTime := time.Since(start)
		if waitedTime > LockTimeout {
			return nil, fmt.Errorf("%s has been %w for %v; resume or end that process, and repeat this", path, ErrLocked, LockTimeout)
		}
		wait.Sleep(ctx, min(minLockPollInterval+waitedTime/8, maxLockPollInterval))
	}
	return nil, ctx.Err()
}

// IsDirectoryLocked reports whether a process holds the lock of LockDirectory. It takes a free one for a moment.
func IsDirectoryLocked(fileSystem FS, directory string) bool {
	lock, err := fileSystem.LockFile(filepath.Join(directory, "lock"), false)
	if err == nil {
		_ = lock.Close() // Nothing was written.
	}
	return errors.Is(err, ErrLocked)
}
