package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// HasWriter reports whether some process is known to have the file open for writing, which makes the kernel refuse
// a read lease. It is false for another user's file, without a DataVersion, outside Linux, and unless fileSystem is OS.
func HasWriter(fileSystem FS, path string) bool {
	if _, isReal := fileSystem.(OS); !isReal || !isLocalVolume(path) { // A network volume also refuses a lease without a writer.
		return false
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close() // ends the lease
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return errors.Is(err, unix.EAGAIN)
}
