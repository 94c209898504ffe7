package systemsim

import (
	"io/fs"
	"strings"
	"sync/atomic"

	"pollen/internal/platform/disk"
)

// mountPoint is the writable directory that externalVolume hides while the drive is connected.
const mountPoint = "/mount-point/"

// mountFS shows mountPoint at externalVolume while isUnplugged is set. Open files stay usable.
type mountFS struct {
	disk.FS
	isUnplugged *atomic.Bool
}

func (f mountFS) resolvePath(path string) string {
	if relativePath, isOnDrive := strings.CutPrefix(path+"/", externalVolume); isOnDrive && f.isUnplugged.Load() {
		return strings.TrimSuffix(mountPoint+relativePath, "/")
	}
	return path
}

func (f mountFS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	return f.FS.OpenFile(f.resolvePath(path), flag, permissions)
}

func (f mountFS) Lstat(path string) (disk.Info, error) { return f.FS.Lstat(f.resolvePath(path)) }

func (f mountFS) IsSameFile(path, otherPath string) bool {
	return f.FS.IsSameFile(f.resolvePath(path), f.resolvePath(otherPath))
}

func (f mountFS) ReadDataVersion(path string) disk.DataVersion {
	return f.FS.ReadDataVersion(f.resolvePath(path))
}

func (f mountFS) ListDirectory(path string) ([]string, error) {
	return f.FS.ListDirectory(f.resolvePath(path))
}

func (f mountFS) MakeDirectory(path string, permissions fs.FileMode) error {
	return f.FS.MakeDirectory(f.resolvePath(path), permissions)
}

func (f mountFS) Rename(oldPath, newPath string) error {
	return f.FS.Rename(f.resolvePath(oldPath), f.resolvePath(newPath))
}

func (f mountFS) RenameExclusive(oldPath, newPath string) error {
	return f.FS.RenameExclusive(f.resolvePath(oldPath), f.resolvePath(newPath))
}

func (f mountFS) SetExecutable(path string, executable bool) error {
	return f.FS.SetExecutable(f.resolvePath(path), executable)
}

func (f mountFS) Remove(path string) error { return f.FS.Remove(f.resolvePath(path)) }

func (f mountFS) SyncDirectory(path string) error { return f.FS.SyncDirectory(f.resolvePath(path)) }

func (f mountFS) AllocatedSize(path string) (int64, error) {
	return f.FS.AllocatedSize(f.resolvePath(path))
}

func (f mountFS) CountLinks(path string) (int, error) { return f.FS.CountLinks(f.resolvePath(path)) }

func (f mountFS) FreeSpace(path string) (int64, error) { return f.FS.FreeSpace(f.resolvePath(path)) }
