package disk

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ReadFileID returns a value that stays the same when the file is written or
// changes its owner, and that differs for a copy. Inode numbers are reused, so it
// includes the birth time where the file system has one.
func ReadFileID(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) != nil || extended.Mask&unix.STATX_BTIME == 0 {
		extended.Btime = unix.StatxTimestamp{}
	}
	return fmt.Sprintf("%d/%d.%09d", info.Sys().(*syscall.Stat_t).Ino, extended.Btime.Sec, extended.Btime.Nsec), nil
}
