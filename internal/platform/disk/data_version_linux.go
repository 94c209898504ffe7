package disk

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// getInotifyDescriptor opens one instance for the life of the process. Its events are never
// read, and the kernel bounds their queue.
var getInotifyDescriptor = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_CLOEXEC) })

// ReadDataVersion implements FS with the descriptor of an inotify(7) watch that the first write
// removes. Adding a watch returns the same descriptor while the inode has one, and otherwise a new one.
func (OS) ReadDataVersion(path string) DataVersion {
	descriptor, err := getInotifyDescriptor()
	if err != nil || !isLocalVolume(path) {
		return DataVersion{}
	}
	// IN_CLOSE_WRITE covers the writes through a memory mapping that has ended.
	watch, err := unix.InotifyAddWatch(descriptor, path, unix.IN_MODIFY|unix.IN_CLOSE_WRITE|unix.IN_ONESHOT|unix.IN_DONT_FOLLOW)
	if err != nil {
		return DataVersion{}
	}
	return DataVersion{Counter: uint64(watch)}
}

// isLocalVolume reports whether every write to the volume of path is known to pass through this kernel.
func isLocalVolume(path string) bool {
	var volume unix.Statfs_t
	types := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC}
	return statVolume(path, &volume) == nil && slices.Contains(types, uint32(volume.Type))
}
