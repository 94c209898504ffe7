package disk

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBirthTime returns when the file was created, in the unit of Info.Modified. No copy preserves
// that time. It is zero after an error, outside Linux, and unless fileSystem is OS.
func ReadBirthTime(fileSystem FS, path string) int64 {
	if _, isReal := fileSystem.(OS); !isReal || !isLocalVolume(path) {
		return 0
	}
	extended, hasBirthTime := readExtendedStatus(path, unix.STATX_BTIME)
	if !hasBirthTime {
		return 0
	}
	return time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano()
}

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
