// Package overlay is a disk.FS that reads another one and keeps every change in memory.
//
// It calls no method of its base that writes, and opens its files read-only. The base must not change
// meanwhile. Two paths that name one file, through a link or in another letter case, are changed independently.
// Nothing survives the process. An FS is safe for concurrent use.
package overlay

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pollen/internal/platform/disk"
)

// FS implements disk.FS.
type FS struct {
	base       disk.FS
	isDetached atomic.Bool

	mutex          sync.Mutex // also guards every node
	roots          map[string]*node
	remainingBytes int64
}

// node is a file or a directory.
type node struct {
	info disk.Info
	// basePath has what the node has not changed. It is empty for a new node.
	basePath string
	// children has the names that were looked up or changed. A nil value is a removed name.
	children map[string]*node
	// baseSize is the prefix of basePath that no truncation has discarded.
	baseSize int64
	blocks   map[int64][]byte // by offset
}

// New returns an overlay whose writes fail with disk.ErrFull once they occupy memoryLimit bytes.
func New(base disk.FS, memoryLimit int64) *FS {
	return &FS{base: base, roots: map[string]*node{}, remainingBytes: memoryLimit}
}

func newNode(info disk.Info, basePath string) *node {
	return &node{info: info, basePath: basePath, baseSize: info.Size, children: map[string]*node{}, blocks: map[int64][]byte{}}
}

func (n *node) markModified() {
	n.info.Modified = max(time.Now().UnixNano(), n.info.Modified+1)
	n.info.Changed = n.info.Modified
}

// entry is a name in an existing directory. Its node is nil if the name is absent.
type entry struct {
	siblings map[string]*node
	name     string
	*node
}

func (e entry) createNode(fileType fs.FileMode) *node {
	created := newNode(disk.Info{Type: fileType}, "")
	created.markModified()
	e.siblings[e.name] = created
	return created
}

func (f *FS) findEntryLocked(path string) (found entry, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return found, err
	}
	found, basePath := entry{siblings: f.roots, name: path}, path
	if parentPath := filepath.Dir(path); parentPath != path {
		parent, err := f.findNodeLocked(parentPath)
		if err != nil {
			return found, err
		}
		if parent.info.Type.IsRegular() {
			return found, syscall.ENOTDIR
		}
		found, basePath = entry{siblings: parent.children, name: filepath.Base(path)}, ""
		if parent.basePath != "" {
			basePath = filepath.Join(parent.basePath, found.name)
		}
	}
	var isKnown bool
	if found.node, isKnown = found.siblings[found.name]; isKnown || basePath == "" {
		return found, nil
	}
	info, err := f.base.Lstat(basePath)
	if errors.Is(err, fs.ErrNotExist) {
		return found, nil
	} else if err == nil {
		found.node = newNode(info, basePath)
		found.siblings[found.name] = found.node
	}
	return found, err
}

func (f *FS) findNodeLocked(path string) (*node, error) {
	found, err := f.findEntryLocked(path)
	if err == nil && found.node == nil {
		err = fs.ErrNotExist
	}
	return found.node, err
}

// Detach makes every later call with a path fail at once, as on an unplugged drive.
func (f *FS) Detach() { f.isDetached.Store(true) }

// useEntry calls operation under the mutex.
func (f *FS) useEntry(name, path string, operation func(entry) error) error {
	if f.isDetached.Load() {
		return &fs.PathError{Op: name, Path: path, Err: disk.ErrMedium}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found, err := f.findEntryLocked(path)
	if err == nil {
		err = operation(found)
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: path, Err: err}
	}
	return nil
}

// useNode is useEntry for a name that must exist.
func (f *FS) useNode(name, path string, operation func(entry) error) error {
	return f.useEntry(name, path, func(found entry) error {
		if found.node == nil {
			return fs.ErrNotExist
		}
		return operation(found)
	})
}

// OpenFile implements disk.FS.
func (f *FS) OpenFile(path string, flag int, _ fs.FileMode) (opened disk.File, err error) {
	err = f.useEntry("open", path, func(found entry) (err error) {
		switch {
		case found.node == nil && flag&os.O_CREATE == 0:
			return fs.ErrNotExist
		case found.node == nil:
			found.node = found.createNode(0)
		case flag&os.O_EXCL != 0:
			return fs.ErrExist
		case flag&os.O_TRUNC != 0:
			f.truncateLocked(found.node, 0)
		}
		result := &file{fileSystem: f, node: found.node}
		if found.baseSize > 0 {
			if result.base, err = f.base.OpenFile(found.basePath, os.O_RDONLY, 0); err != nil {
				return err
			}
		}
		opened = result
		return nil
	})
	return opened, err
}

// Lstat implements disk.FS.
func (f *FS) Lstat(path string) (info disk.Info, err error) {
	err = f.useNode("lstat", path, func(found entry) error { info = found.info; return nil })
	return info, err
}

// IsSameFile implements disk.FS.
func (f *FS) IsSameFile(path, otherPath string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	first, _ := f.findNodeLocked(path) // It is nil after an error.
	second, _ := f.findNodeLocked(otherPath)
	return first != nil && second != nil && (first == second || f.base.IsSameFile(first.basePath, second.basePath))
}

// ReadDataVersion implements disk.FS for a volume without versions.
func (*FS) ReadDataVersion(string) disk.DataVersion { return disk.DataVersion{} }

// ListDirectory implements disk.FS.
func (f *FS) ListDirectory(path string) (names []string, err error) {
	err = f.useNode("list", path, func(found entry) (err error) { names, err = f.listLocked(found.node); return err })
	return names, err
}

func (f *FS) listLocked(directory *node) (names []string, err error) {
	if directory.basePath != "" {
		names, err = f.base.ListDirectory(directory.basePath)
	}
	names = slices.DeleteFunc(slices.AppendSeq(names, maps.Keys(directory.children)), func(name string) bool {
		child, isKnown := directory.children[name]
		return isKnown && child == nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// MakeDirectory implements disk.FS.
func (f *FS) MakeDirectory(path string, _ fs.FileMode) error {
	return f.useEntry("mkdir", path, func(found entry) error {
		if found.node != nil {
			return fs.ErrExist
		}
		found.createNode(fs.ModeDir)
		return nil
	})
}

// Rename implements disk.FS.
func (f *FS) Rename(oldPath, newPath string) error { return f.moveNode(oldPath, newPath, false) }

// RenameExclusive implements disk.FS.
func (f *FS) RenameExclusive(oldPath, newPath string) error {
	return f.moveNode(oldPath, newPath, true)
}

func (f *FS) moveNode(oldPath, newPath string, isExclusive bool) error {
	return f.useNode("rename", oldPath, func(source entry) error {
		target, err := f.findEntryLocked(newPath)
		if err != nil {
			return err
		}
		if target.node != nil && (isExclusive || target.info.Type.IsDir()) {
			return fs.ErrExist
		}
		source.siblings[source.name] = nil
		target.siblings[target.name] = source.node
		return nil
	})
}

// Remove implements disk.FS.
func (f *FS) Remove(path string) error {
	return f.useNode("remove", path, func(found entry) error {
		if found.info.Type.IsDir() {
			if names, err := f.listLocked(found.node); err != nil || len(names) > 0 {
				return errors.Join(err, syscall.ENOTEMPTY)
			}
		}
		found.siblings[found.name] = nil
		return nil
	})
}

// SetExecutable implements disk.FS. Permissions are not modelled.
func (f *FS) SetExecutable(path string, _ bool) error { return f.SyncDirectory(path) }

// SyncDirectory implements disk.FS.
func (f *FS) SyncDirectory(path string) error {
	_, err := f.Lstat(path)
	return err
}

// AllocatedSize implements disk.FS. Files count as not sparse.
func (f *FS) AllocatedSize(path string) (int64, error) {
	info, err := f.Lstat(path)
	return info.Size, err
}

// CountLinks implements disk.FS. No change reaches another link.
func (f *FS) CountLinks(path string) (int, error) { return 1, f.SyncDirectory(path) }

// FreeSpace implements disk.FS.
func (f *FS) FreeSpace(path string) (int64, error) { return disk.UnknownSpace, f.SyncDirectory(path) }

// AllocationUnit implements disk.FS.
func (*FS) AllocationUnit(string) int64 { return 1 }

// MaxFileSize implements disk.FS.
func (f *FS) MaxFileSize(directory string) int64 { return f.base.MaxFileSize(directory) }

// LockFile implements disk.FS. It excludes nobody.
func (f *FS) LockFile(path string, _ bool) (io.Closer, error) {
	return f.OpenFile(path, os.O_RDWR|os.O_CREATE, 0)
}
