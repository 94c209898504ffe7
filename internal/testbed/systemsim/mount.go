package systemsim

import (
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

// mountPoint is the writable directory that externalVolume hides while the drive is connected.
const mountPoint = "/mount-point/"

// maxUnmountDelay is the longest time for which an unplugged drive stays mounted.
const maxUnmountDelay = 3 * time.Second

// driveState is that of the drive at externalVolume.
type driveState struct {
	// isFailing is set from the drive's removal until its unmount. Only the calls that a kernel answers from its cache succeed.
	isFailing, isUnplugged atomic.Bool
	unmountCount           atomic.Int64
}

func (d *driveState) unmount() {
	d.isUnplugged.Store(true)
	d.unmountCount.Add(1)
	d.isFailing.Store(false)
}

// mountFS shows mountPoint at externalVolume while the drive is unplugged. Files that were open on it then fail for good.
type mountFS struct {
	disk.FS
	drive *driveState
}

// newMountFS also makes the calls on the drive fail while driveState.isFailing is set.
func newMountFS(fileSystem disk.FS, drive *driveState) mountFS {
	return mountFS{disktest.Intercept(fileSystem, func(call disktest.Call) error {
		if call.Operation != disktest.OperationStat && drive.isFailing.Load() && strings.HasPrefix(call.Path, externalVolume) {
			return disk.ErrMedium
		}
		return nil
	}), drive}
}

func (f mountFS) resolvePath(path string) string {
	if relativePath, isOnDrive := strings.CutPrefix(path+"/", externalVolume); isOnDrive && f.drive.isUnplugged.Load() {
		return strings.TrimSuffix(mountPoint+relativePath, "/")
	}
	return path
}

func (f mountFS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	path, unmountCount := f.resolvePath(path), f.drive.unmountCount.Load()
	if !strings.HasPrefix(path, externalVolume) {
		return f.FS.OpenFile(path, flag, permissions)
	}
	return disktest.Intercept(f.FS, func(disktest.Call) error {
		if f.drive.unmountCount.Load() != unmountCount {
			return disk.ErrMedium
		}
		return nil
	}).OpenFile(path, flag, permissions)
}

// driveLock is a lock on the drive, which its next unmount ends.
type driveLock struct {
	io.Closer
	drive        *driveState
	unmountCount int64
}

// IsLost implements the optional method of disk.IsLockLost.
func (l driveLock) IsLost() bool { return l.drive.unmountCount.Load() != l.unmountCount }

func (f mountFS) LockFile(path string, shouldWait bool) (io.Closer, error) {
	path, unmountCount := f.resolvePath(path), f.drive.unmountCount.Load()
	lock, err := f.FS.LockFile(path, shouldWait)
	if err != nil || !strings.HasPrefix(path, externalVolume) {
		return lock, err
	}
	return driveLock{lock, f.drive, unmountCount}, nil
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
