package host

import (
	"sync"

	"golang.org/x/sys/unix"
)

// listVolatileDirectories returns /dev/shm, which containers can share, and the first other writable directory
// in memory, because systemd deletes a user's files in /dev/shm at logout. One on a disk would be rolled back with it.
var listVolatileDirectories = sync.OnceValue(func() []string {
	for _, path := range []string{"/run/lock", "/run", "/tmp"} {
		var status unix.Statfs_t
		if unix.Statfs(path, &status) == nil && status.Type == unix.TMPFS_MAGIC && unix.Access(path, unix.W_OK) == nil {
			return []string{"/dev/shm", path}
		}
	}
	return []string{"/dev/shm"}
})
