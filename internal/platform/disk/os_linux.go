package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// WriteBack only starts the writes, so that the Sync calls of several files share one
// journal commit. sync_file_range(2) covers no metadata, and Sync reports its errors.
func (f osFile) WriteBack() (isOnDrive bool, err error) {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	return false, nil
}

// Sync uses fdatasync(2), which covers the size but skips the journal commit
// when only timestamps changed.
func (f osFile) Sync() error { return f.callUninterrupted("fdatasync", unix.Fdatasync) }

func renameExclusive(oldPath, newPath string) error {
	err := retryInterrupted(func() error {
		return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
	})
	if errors.Is(err, unix.EINVAL) { // rename(2): the file system lacks the flag
		return errors.ErrUnsupported
	}
	return err
}

func getChangeTime(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Ctim.Nano()
}

// getBlockUnit returns the bytes in each of volume's counted blocks. Bsize is only the preferred size of a transfer.
func getBlockUnit(volume *unix.Statfs_t) int64 {
	return int64(cmp.Or(volume.Frsize, volume.Bsize)) //nolint:unconvert // The fields have 32 bits on some architectures.
}

// getMaxAllocationUnit has no bound for ext4, which with bigalloc allocates clusters of many counted blocks.
func getMaxAllocationUnit(volume *unix.Statfs_t) int64 {
	if volume.Type == unix.EXT4_SUPER_MAGIC {
		return math.MaxInt64
	}
	return getBlockUnit(volume)
}

func isFAT(directory string) bool {
	var volume unix.Statfs_t
	return statVolume(directory, &volume) == nil && volume.Type == unix.MSDOS_SUPER_MAGIC
}
