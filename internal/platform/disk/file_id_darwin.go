package disk

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ReadFileID returns a value that stays the same when the file is written or changes its owner, and that
// differs for a copy.
func ReadFileID(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	var volume unix.Statfs_t
	if err := statVolume(path, &volume); err != nil {
		return "", &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	status := info.Sys().(*syscall.Stat_t)
	return formatDarwinFileID(unix.ByteSliceToString(volume.Fstypename[:]), status.Ino, status.Birthtimespec.Sec), nil
}
