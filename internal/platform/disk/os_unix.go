//go:build unix

package disk

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// O_NONBLOCK has no effect on directories and on regular files without a lease. Without it,
// package os spends four fcntl calls on setting and clearing it at each open.
const directorySyncFlag = os.O_RDONLY | unix.O_NONBLOCK

func openFile(path string, flag int, permissions fs.FileMode) (*os.File, error) {
	file, err := os.OpenFile(path, flag|unix.O_NONBLOCK, permissions)
	if errors.Is(err, unix.EWOULDBLOCK) { // The kernel ends another process's lease within its lease-break-time.
		return os.OpenFile(path, flag, permissions)
	}
	return file, err
}

// retryInterrupted repeats call while it fails with EINTR. Network and FUSE volumes
// return that despite SA_RESTART, and the runtime preempts goroutines with a signal.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// callUninterrupted is retryInterrupted for a system call on the file's descriptor.
func (f osFile) callUninterrupted(name string, call func(descriptor int) error) error {
	if err := retryInterrupted(func() error { return call(int(f.Fd())) }); err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}

func statVolume(path string, volume *unix.Statfs_t) error {
	return retryInterrupted(func() error { return unix.Statfs(path, volume) })
}

// isDirectorySyncUnsupported recognizes network and FUSE volumes that have no
// fsync for directories.
func isDirectorySyncUnsupported(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}

func getAllocatedSize(_ string, info fs.FileInfo) int64 {
	const statBlockSize = 512
	return info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
}

func countLinks(file *os.File) (int, error) {
	var info unix.Stat_t
	err := retryInterrupted(func() error { return unix.Fstat(int(file.Fd()), &info) })
	return int(info.Nlink), err
}

func getFreeSpace(path string) (int64, error) {
	var volume unix.Statfs_t
	err := statVolume(path, &volume)
	if volume.Blocks == 0 && volume.Bavail == 0 {
		return UnknownSpace, err
	}
	return int64(volume.Bavail) * getBlockUnit(&volume), err
}

// getAllocationUnit takes the lesser of two upper bounds. NFS and ZFS count their volumes in
// larger blocks than they allocate, and Samba can round the sizes of files up.
func getAllocationUnit(smallFilePath string) int64 {
	var volume unix.Statfs_t
	allocatedBytes, _ := OS{}.AllocatedSize(smallFilePath) // Both are zero after an error.
	_ = statVolume(smallFilePath, &volume)
	return min(allocatedBytes, getMaxAllocationUnit(&volume))
}

// ErrFull is the error of a write to a full volume.
const ErrFull = unix.ENOSPC

// IsFull reports whether err was caused by a full volume or an exhausted quota.
func IsFull(err error) bool { return errors.Is(err, ErrFull) || errors.Is(err, unix.EDQUOT) }

// ErrMedium is one of the errors for which IsMediumError holds.
const ErrMedium = unix.EIO

// IsMediumError reports whether err means that the drive could not read or write the data.
func IsMediumError(err error) bool { return errors.Is(err, ErrMedium) }

// IsInaccessible reports whether err means that one file is locked, is closed to this user, or has a refused name.
func IsInaccessible(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EBUSY) || IsNameRefused(err)
}

// IsSharingViolation reports whether err means that another program has the file open, which only Windows enforces.
func IsSharingViolation(error) bool { return false }

// hasAmbiguousID is false, because inode numbers are unique on a device.
func hasAmbiguousID(_, _ string) bool { return false }

// ErrNameRefused is the error of a name that is too long for its volume.
const ErrNameRefused = unix.ENAMETOOLONG

// IsNameRefused reports whether err means that the volume allows no such name. FAT and SMB volumes answer
// EINVAL to the call that would create it.
func IsNameRefused(err error) bool {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	createsName := errors.As(err, new(*os.LinkError)) || isPathError && pathErr.Op == "mkdir"
	return errors.Is(err, ErrNameRefused) || errors.Is(err, unix.EILSEQ) || createsName && errors.Is(err, unix.EINVAL)
}

// ErrCrossDevice is the error of a rename between two drives, which one directory tree can span.
const ErrCrossDevice = unix.EXDEV

// IsReadOnly reports whether err was caused by a read-only volume.
func IsReadOnly(err error) bool { return errors.Is(err, unix.EROFS) }

func getFileType(info fs.FileInfo) fs.FileMode { return info.Mode().Type() }

func getProcessFileSizeLimit() int64 {
	limit := unix.Rlimit{Cur: math.MaxInt64}
	_ = unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) // It fails only for an invalid argument.
	return int64(min(limit.Cur, math.MaxInt64))
}
