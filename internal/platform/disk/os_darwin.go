package disk

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// StartSync does nothing, because macOS has no asynchronous writeback call.
// Sync is that of os.File: F_FULLFSYNC, which flushes the drive's cache.
func (osFile) StartSync() {}

func renameExclusive(oldPath, newPath string) error {
	return unix.RenamexNp(oldPath, newPath, unix.RENAME_EXCL)
}

func getChangeTime(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Ctimespec.Nano()
}
