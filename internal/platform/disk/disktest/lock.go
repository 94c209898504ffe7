package disktest

import (
	"io"
	"io/fs"
	"path/filepath"

	"pollen/internal/platform/disk"
)

type lock struct {
	fileSystem *FS
	path       string
}

// LockFile implements disk.FS. It creates no file and never waits.
func (f *FS) LockFile(path string, _ bool) (taken io.Closer, err error) {
	err = f.runOperation("lock", path, false, func(path string) error {
		switch {
		case !f.isDirectory(filepath.Dir(path)):
			return fs.ErrNotExist
		case f.locks[path] != nil:
			return disk.ErrLocked
		}
		f.locks[path] = &lock{f, path}
		taken = f.locks[path]
		return nil
	})
	return taken, err
}

func (l *lock) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	if l.fileSystem.locks[l.path] == l {
		delete(l.fileSystem.locks, l.path)
	}
	return nil
}
