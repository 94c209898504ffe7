package disk

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// atHandleFID is AT_HANDLE_FID of name_to_handle_at(2). With it, Linux 6.6 gives a file in
// an overlay a handle that ends with that of its original in the lower layer.
const atHandleFID = 0x200

// fileID has the parts of ReadFileID's result. Inode numbers are reused, so one alone
// does not identify a file.
type fileID struct {
	inode     string
	birthTime string // zero where the file system has none
	handle    string // empty before Linux 6.6
}

// ReadFileID returns a value by which HasFileID tells the file from a copy.
func ReadFileID(path string) (string, error) {
	id, _, err := readFileID(path)
	return strings.TrimSuffix(id.inode+"/"+id.birthTime+"/"+id.handle, "/"), err
}

// HasFileID reports whether the file at path is the one for which ReadFileID returned
// savedID, even if it has been written, has a new owner or was mounted again.
func HasFileID(path, savedID string) (bool, error) {
	parts := append(strings.Split(savedID, "/"), "", "")
	saved := fileID{parts[0], parts[1], parts[2]}
	current, fileSystemType, err := readFileID(path)
	switch fileSystemType {
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		// These number their files anew at each mount.
		return saved.birthTime == current.birthTime, err
	case unix.OVERLAYFS_SUPER_MAGIC:
		// Any change copies the file to the upper layer, which gives it a new birth time.
		if current.handle == "" || (saved.handle != "" && strings.HasSuffix(current.handle, saved.handle)) {
			return saved.inode == current.inode, err
		}
	}
	return saved.inode == current.inode && saved.birthTime == current.birthTime, err
}

func readFileID(path string) (id fileID, fileSystemType uint32, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return id, 0, err
	}
	var fileSystem unix.Statfs_t
	if err := statVolume(path, &fileSystem); err != nil {
		return id, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	extended, hasBirthTime := readExtendedStatus(path, unix.STATX_BTIME)
	if !hasBirthTime {
		extended.Btime = unix.StatxTimestamp{}
	}
	id.inode = fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino)
	id.birthTime = fmt.Sprintf("%d.%09d", extended.Btime.Sec, extended.Btime.Nsec)
	var handle unix.FileHandle
	err = retryInterrupted(func() (err error) {
		handle, _, err = unix.NameToHandleAt(unix.AT_FDCWD, path, atHandleFID)
		return err
	})
	if err == nil {
		id.handle = fmt.Sprintf("%x", handle.Bytes())
	}
	return id, uint32(fileSystem.Type), nil
}

// readExtendedStatus calls statx(2), and reports whether the result has the field that mask selects.
func readExtendedStatus(path string, mask uint32) (extended unix.Statx_t, hasField bool) {
	err := retryInterrupted(func() error { return unix.Statx(unix.AT_FDCWD, path, 0, int(mask), &extended) })
	return extended, err == nil && extended.Mask&mask != 0
}

// ReadMountedFileID returns a value that no other file has during this boot, even on an image of
// the same disk. It changes at each mount. It is empty after an error, and before Linux 6.8.
func ReadMountedFileID(path string) string {
	id, err := ReadFileID(path)
	extended, hasMountID := readExtendedStatus(path, unix.STATX_MNT_ID_UNIQUE)
	if err != nil || !hasMountID {
		return ""
	}
	return fmt.Sprintf("%d/%d:%d/%s", extended.Mnt_id, extended.Dev_major, extended.Dev_minor, id) // A Btrfs snapshot differs only in the device.
}
