package disktest

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

func (f *FS) isDirectory(path string) bool {
	return filepath.Dir(path) == path || f.names[path] != nil && f.names[path].isDirectory
}

func (f *FS) listNames(directory string) []string {
	var names []string
	for path := range f.names {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names
}

// OpenFile implements disk.FS.
func (f *FS) OpenFile(path string, flag int, _ fs.FileMode) (opened disk.File, err error) {
	err = f.runOperation("open", path, flag&(os.O_CREATE|os.O_TRUNC) != 0, func(path string) error {
		switch {
		case f.isDirectory(path):
			return fs.ErrInvalid
		case f.names[path] != nil && flag&os.O_EXCL != 0:
			return fs.ErrExist
		case f.isOpenElsewhere(path) && (flag != os.O_RDONLY || f.isSharingExclusive):
			return fs.ErrPermission
		case f.names[path] != nil:
		case flag&os.O_CREATE != 0 && f.isDirectory(filepath.Dir(path)):
			f.changeName("", path, &inode{})
		default:
			return fs.ErrNotExist
		}
		if flag&os.O_TRUNC != 0 {
			f.names[path].applyWrite(write{}, f.clock)
		}
		f.counters.OpenFileCount++
		opened = &file{fileSystem: f, path: path, node: f.names[path], bootCount: f.bootCount, writable: flag&(os.O_WRONLY|os.O_RDWR) != 0}
		return nil
	})
	return opened, err
}

// Lstat implements disk.FS.
func (f *FS) Lstat(path string) (info disk.Info, err error) {
	err = f.runOperation("lstat", path, false, func(path string) error {
		switch node := f.names[path]; {
		case f.isDirectory(path):
			info.Type = fs.ModeDir
		case node == nil:
			return fs.ErrNotExist
		default:
			info = disk.Info{Size: int64(len(node.data)), Modified: node.modified, Changed: node.changed}
		}
		return nil
	})
	return info, err
}

// IsSameFile implements disk.FS. Links are not modelled.
func (f *FS) IsSameFile(path, otherPath string) bool {
	_, err := f.Lstat(path)
	return err == nil && filepath.Clean(path) == filepath.Clean(otherPath)
}

// ReadDataVersion implements disk.FS. No call restores a modification time.
func (f *FS) ReadDataVersion(path string) disk.DataVersion {
	info, _ := f.Lstat(path) // zero after an error
	return disk.DataVersion{Counter: uint64(info.Modified)}
}

// ListDirectory implements disk.FS.
func (f *FS) ListDirectory(path string) (names []string, err error) {
	err = f.runOperation("readdir", path, false, func(path string) error {
		if !f.isDirectory(path) {
			return fs.ErrNotExist
		}
		names = f.listNames(path)
		return nil
	})
	return names, err
}

// MakeDirectory implements disk.FS.
func (f *FS) MakeDirectory(path string, _ fs.FileMode) error {
	return f.runOperation("mkdir", path, true, func(path string) error {
		if f.names[path] != nil || f.isDirectory(path) {
			return fs.ErrExist
		}
		if !f.isDirectory(filepath.Dir(path)) {
			return fs.ErrNotExist
		}
		f.changeName("", path, &inode{isDirectory: true})
		return nil
	})
}

// Rename implements disk.FS.
func (f *FS) Rename(oldPath, newPath string) error { return f.moveFile(oldPath, newPath, true) }

// RenameExclusive implements disk.FS.
func (f *FS) RenameExclusive(oldPath, newPath string) error {
	return f.moveFile(oldPath, newPath, false)
}

func (f *FS) moveFile(oldPath, newPath string, replace bool) error {
	newPath = filepath.Clean(newPath)
	return f.runOperation("rename", oldPath, true, func(oldPath string) error {
		switch {
		case f.names[oldPath] == nil || !f.isDirectory(filepath.Dir(newPath)):
			return fs.ErrNotExist
		case f.isDirectory(oldPath):
			return fs.ErrInvalid
		case f.isOpenElsewhere(oldPath) || replace && f.isOpenElsewhere(newPath):
			return fs.ErrPermission
		case oldPath == newPath && replace:
			return nil
		case f.isDirectory(newPath) || f.names[newPath] != nil && !replace:
			return fs.ErrExist
		}
		f.changeName(oldPath, newPath, f.names[oldPath])
		return nil
	})
}

// SetExecutable implements disk.FS. Permissions are not modelled.
func (f *FS) SetExecutable(path string, _ bool) error {
	_, err := f.Lstat(path)
	return err
}

// CountLinks implements disk.FS. Hard links are not modelled.
func (f *FS) CountLinks(path string) (int, error) {
	_, err := f.Lstat(path)
	return 1, err
}

// Remove implements disk.FS.
func (f *FS) Remove(path string) error {
	return f.runOperation("remove", path, true, func(path string) error {
		if f.names[path] == nil {
			return fs.ErrNotExist
		}
		if len(f.listNames(path)) > 0 {
			return fs.ErrExist
		}
		if f.isOpenElsewhere(path) {
			return fs.ErrPermission
		}
		f.changeName(path, "", f.names[path])
		return nil
	})
}

// SyncDirectory implements disk.FS.
func (f *FS) SyncDirectory(path string) error {
	f.BeforeSync()
	return f.runOperation("sync", path, true, func(path string) error {
		if !f.isDirectory(path) {
			return fs.ErrNotExist
		}
		f.counters.SyncCount++
		isInside := func(name string) bool { return name != "" && filepath.Dir(name) == path }
		f.persistNames(func(change nameChange) bool { return isInside(change.oldPath) || isInside(change.newPath) })
		return nil
	})
}

// AllocatedSize implements disk.FS. Files are not sparse.
func (f *FS) AllocatedSize(path string) (int64, error) {
	info, err := f.Lstat(path)
	return info.Size, err
}

// FreeSpace implements disk.FS: a terabyte, or nothing after SetFull.
func (f *FS) FreeSpace(path string) (byteCount int64, err error) {
	err = f.runOperation("statfs", path, false, func(string) error {
		if !f.full {
			byteCount = 1e12
		}
		return nil
	})
	return byteCount, err
}

// AllocationUnit implements disk.FS.
func (*FS) AllocationUnit(string) int64 { return 1 }

// MaxFileSize implements disk.FS.
func (*FS) MaxFileSize(string) int64 { return math.MaxInt64 }
