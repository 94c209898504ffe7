package disk

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// WriteBack uses fsync(2). Sync is that of os.File: F_FULLFSYNC, which by fcntl(2) also
// persists everything that fsync has passed to the same device.
func (f osFile) WriteBack() (isOnDrive bool, err error) {
	err = f.callUninterrupted("fsync", unix.Fsync)
	return err == nil, err
}

func renameExclusive(oldPath, newPath string) error {
	return retryInterrupted(func() error { return unix.RenamexNp(oldPath, newPath, unix.RENAME_EXCL) })
}

func getChangeTime(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Ctimespec.Nano()
}

// getBlockUnit returns the bytes in each of volume's counted blocks.
func getBlockUnit(volume *unix.Statfs_t) int64 { return int64(volume.Bsize) }

func getMaxAllocationUnit(volume *unix.Statfs_t) int64 { return getBlockUnit(volume) }

func isFAT(directory string) bool {
	var volume unix.Statfs_t
	return statVolume(directory, &volume) == nil && unix.ByteSliceToString(volume.Fstypename[:]) == "msdos"
}
