package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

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
	// SuccessorPath, unless it is empty, is a file that names another storage for the log. Create returns ErrMoved once it exists.
	SuccessorPath string
}

// ErrMoved reports a Directory whose log is now in another storage.
var ErrMoved = errors.New("the change log has moved to a bucket")

// CheckNotMoved returns ErrMoved if SuccessorPath exists.
func (d Directory) CheckNotMoved() error {
	if d.SuccessorPath == "" {
		return nil
	}
	if _, err := d.FS.Lstat(d.SuccessorPath); err == nil {
		return ErrMoved
	}
	return nil
}

// Lock keeps every Create waiting until the result is closed.
func (d Directory) Lock(ctx context.Context) (io.Closer, error) {
	return disk.WaitForLock(ctx, d.FS, d.getPath(lockFileName))
}

func (d Directory) String() string { return d.Path }

func (d Directory) getPath(name string) string {
	return filepath.Join(d.Path, filepath.FromSlash(name))
}

// Create implements Storage.
func (d Directory) Create(ctx context.Context, name string, data []byte) error {
	if err := cmp.Or(ctx.Err(), d.CheckNotMoved()); err != nil {
		return err
	}
	path, temporaryPath := d.getPath(name), d.getPath(temporaryFileName)
	if err := disk.MakeDirectories(d.FS, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock, err := d.Lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := d.CheckNotMoved(); err != nil { // A move creates SuccessorPath while it holds the lock.
		return err
	}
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

// ListAfter implements Storage.
func (d Directory) ListAfter(ctx context.Context, directory, previousName string) (names []string, err error) {
	subdirectories, err := d.List(ctx, directory)
	for _, subdirectory := range subdirectories {
		if subdirectory < path.Dir(previousName) {
			continue
		}
		if info, err := d.FS.Lstat(d.getPath(subdirectory)); err == nil && info.Type.IsRegular() { // File managers leave files such as desktop.ini.
			continue
		}
		listed, listErr := d.List(ctx, subdirectory)
		names, err = append(names, slices.DeleteFunc(listed, func(name string) bool { return name <= previousName })...), errors.Join(err, listErr)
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
