package manifest

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// networkFileSystems refuse a lease unless their server has delegated the file.
var networkFileSystems = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

// isOpenForWriting asks for a read lease, which fcntl(2) grants only while no process
// has the file open for writing. Closing the file ends the lease. The result is
// false if that cannot be known, as for a file of another user.
func isOpenForWriting(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); !errors.Is(err, unix.EAGAIN) {
		return false
	}
	var volume unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &volume) == nil && !slices.Contains(networkFileSystems, uint32(volume.Type))
}
