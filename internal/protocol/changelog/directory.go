package changelog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
)

const (
	lockFileName = "lock"
	// temporaryFileName is the same for every write, so that the next one replaces what a crash has left.
	temporaryFileName = "pending"
)

// Directory is the Storage in a local directory, which the first write creates. A lock orders
// the writers, so the file system needs neither hard links nor an exclusive rename.
type Directory struct {
	FS   disk.FS
	Path string
}

func (d Directory) String() string { return d.Path }

func (d Directory) getPath(name string) string {
	return filepath.Join(d.Path, filepath.FromSlash(name))
}

// Create implements Storage.
func (d Directory) Create(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	path, temporaryPath := d.getPath(name), d.getPath(temporaryFileName)
	if err := disk.MakeDirectories(d.FS, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock, err := d.FS.LockFile(d.getPath(lockFileName), true)
	if err != nil {
		return err
	}
	defer lock.Close()
	_, err = d.FS.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.writeFile(temporaryPath, data); err == nil {
			err = d.FS.RenameExclusive(temporaryPath, path)
		}
		if err != nil {
			_ = d.FS.Remove(temporaryPath) // The next write truncates it.
			return err
		}
	} else if err == nil {
		err = &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	// An existing name is synced too: its writer may have been killed before this step.
	if syncErr := d.FS.SyncDirectory(filepath.Dir(path)); syncErr != nil {
		return fmt.Errorf("%w: %w", ErrUnknownOutcome, syncErr)
	}
	return err
}

func (d Directory) writeFile(path string, data []byte) error {
	file, err := d.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(disk.WriteAndSync(file, data, 0), file.Close())
}

// Read implements Storage.
func (d Directory) Read(_ context.Context, name string, sizeLimit int64) ([]byte, error) {
	return disk.ReadFile(d.FS, d.getPath(name), sizeLimit)
}

// List implements Storage.
func (d Directory) List(_ context.Context, directory string) ([]string, error) {
	names, err := d.FS.ListDirectory(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for index, name := range names {
		names[index] = directory + "/" + name
	}
	return names, err
}

// Delete implements Storage.
func (d Directory) Delete(_ context.Context, name string) error {
	err := d.FS.Remove(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return d.FS.SyncDirectory(filepath.Dir(d.getPath(name)))
}
