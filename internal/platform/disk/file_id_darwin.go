package disk

import (
	"os"
	"strconv"
	"syscall"
)

// ReadFileID returns a value that stays the same when the file is written or
// changes its owner, and that differs for a copy: the inode number.
func ReadFileID(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10), nil
}
