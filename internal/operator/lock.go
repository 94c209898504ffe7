package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
)

const (
	// lockTimeout outlasts a command that waits for a silent server, but not one that hashes a large pack.
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// OpenLocked is Open for a command that may sign. It takes the lock before it reads anything and
// keeps it until Close, so that no decision rests on a file that another command has since replaced.
func OpenLocked(ctx context.Context, path string) (*Directory, error) {
	privatePath := filepath.Join(path, PrivateDirectoryName)
	if _, err := os.Stat(filepath.Join(privatePath, authorityFileName)); errors.Is(err, fs.ErrNotExist) {
		return Open(path) // It cannot sign, and LoadAuthority says why.
	}
	if err := disk.CheckOwner(privatePath); err != nil {
		return nil, err
	}
	lock, err := waitForLock(ctx, func() (io.Closer, error) { return disk.LockDirectory(disk.OS{}, privatePath) })
	if err != nil {
		return nil, err
	}
	directory, err := Open(path)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	directory.lock = lock
	_ = os.Remove(directory.getPath(incompleteFileName)) // Only an Init that was killed at its last step leaves it.
	return directory, nil
}

// Close releases the lock of OpenLocked, if d has it.
func (d *Directory) Close() error {
	lock := d.lock
	if d.lock = nil; lock == nil {
		return nil
	}
	return lock.Close()
}

// waitForLock repeats tryLock for up to lockTimeout while it returns disk.ErrLocked.
func waitForLock(ctx context.Context, tryLock func() (io.Closer, error)) (io.Closer, error) {
	for deadline := time.Now().Add(lockTimeout); ; {
		lock, err := tryLock()
		switch {
		case !errors.Is(err, disk.ErrLocked):
			return lock, err
		case time.Now().After(deadline):
			return nil, fmt.Errorf("%w; nothing was changed, so repeat this command when that one has ended", err)
		case !wait.Sleep(ctx, lockRetryInterval):
			return nil, ctx.Err()
		}
	}
}

// runLocked calls action with the directory's lock held and its catalog reloaded.
func (d *Directory) runLocked(action func(*identity.Authority) error) (err error) {
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	if d.lock == nil {
		lock, lockErr := disk.LockDirectory(disk.OS{}, d.getPath(PrivateDirectoryName))
		if lockErr != nil {
			return lockErr
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
	}
	if err := d.loadCatalog(); err != nil {
		return err
	}
	return action(authority)
}
