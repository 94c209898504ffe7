package disk

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// FlushFileBuffers needs write access, and CreateFile opens a directory only
// with backup semantics.
const directorySyncFlag = os.O_RDWR | windows.FILE_FLAG_BACKUP_SEMANTICS

var ntFlushBuffersFileEx = windows.NewLazySystemDLL("ntdll.dll").NewProc("NtFlushBuffersFileEx")

// WriteBack uses FLUSH_FLAGS_NO_SYNC, which NTFS, FAT and exFAT support. Sync is that of
// os.File: FlushFileBuffers, which makes the drive persist all of its cache.
func (f osFile) WriteBack() (isOnDrive bool, err error) {
	const flushFlagsNoSync = 2
	status := windows.STATUS_NOT_IMPLEMENTED
	if ntFlushBuffersFileEx.Find() == nil {
		var statusBlock windows.IO_STATUS_BLOCK
		result, _, _ := ntFlushBuffersFileEx.Call(f.Fd(), flushFlagsNoSync, 0, 0, uintptr(unsafe.Pointer(&statusBlock)))
		status = windows.NTStatus(result)
	}
	switch status {
	case windows.STATUS_SUCCESS:
		return true, nil
	case windows.STATUS_NOT_IMPLEMENTED, windows.STATUS_NOT_SUPPORTED, windows.STATUS_INVALID_PARAMETER, windows.STATUS_INVALID_DEVICE_REQUEST:
		return false, nil
	default:
		return false, &fs.PathError{Op: "NtFlushBuffersFileEx", Path: f.Name(), Err: status.Errno()}
	}
}

// openFile marks new files as sparse; otherwise NTFS writes zeros up to the
// offset of each write. FAT and exFAT refuse the request and work without it.
func openFile(path string, flag int, permissions fs.FileMode) (*os.File, error) {
	if flag == os.O_RDONLY {
		return openShared(path, windows.GENERIC_READ)
	}
	file, err := os.OpenFile(path, flag, permissions)
	if err == nil && flag&os.O_CREATE != 0 {
		var returned uint32
		_ = windows.DeviceIoControl(windows.Handle(file.Fd()), windows.FSCTL_SET_SPARSE, nil, 0, nil, 0, &returned, nil)
	}
	return file, err
}

// openShared adds FILE_SHARE_DELETE to the share mode of os.Open. A rename keeps the file open for
// deletion until after its new name is visible, and Windows refuses every open without that mode meanwhile.
func openShared(path string, access uint32) (*os.File, error) {
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	var handle windows.Handle
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		handle, err = windows.CreateFile(name, access, shareMode, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// isDirectorySyncUnsupported recognizes network shares, which cannot flush a
// directory.
func isDirectorySyncUnsupported(err error) bool {
	return errors.Is(err, windows.ERROR_INVALID_FUNCTION) || errors.Is(err, errors.ErrUnsupported)
}

// renameExclusive omits MOVEFILE_REPLACE_EXISTING. Paths may exceed MAX_PATH
// because the Go runtime enables long paths for the process.
func renameExclusive(oldPath, newPath string) error {
	from, err := windows.UTF16PtrFromString(oldPath)
	if err != nil {
		return err
	}
	to, err := windows.UTF16PtrFromString(newPath)
	if err != nil {
		return err
	}
	return windows.MoveFileEx(from, to, 0)
}

// getAllocatedSize is 0 for a sparse file that cannot be opened. A file that is not sparse can be a cloud placeholder
// or compressed, and needs no more space either way.
func getAllocatedSize(path string, info fs.FileInfo) int64 {
	if info.Sys().(*syscall.Win32FileAttributeData).FileAttributes&windows.FILE_ATTRIBUTE_SPARSE_FILE != 0 {
		return readAllocationSize(path)
	}
	return info.Size()
}

// openAttributes opens a file or directory without access to its data, which no other program's share mode prevents.
func openAttributes(path string) (*os.File, error) {
	return openShared(path, windows.FILE_READ_ATTRIBUTES)
}

// readAllocationSize reads the file's FILE_STANDARD_INFO, which begins with its allocation size. It is 0 after an error.
func readAllocationSize(path string) int64 {
	file, err := openAttributes(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	var info [3]int64
	_ = windows.GetFileInformationByHandleEx(windows.Handle(file.Fd()), windows.FileStandardInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)))
	return info[0]
}

func countLinks(file *os.File) (int, error) {
	var info windows.ByHandleFileInformation
	err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info)
	return int(info.NumberOfLinks), err
}

func getFreeSpace(path string) (int64, error) {
	name, err := windows.UTF16PtrFromString(path + `\`) // a UNC name needs the separator
	if err != nil {
		return 0, err
	}
	var available, total uint64
	if err = windows.GetDiskFreeSpaceEx(name, &available, &total, nil); total == 0 && available == 0 {
		return UnknownSpace, err
	}
	return int64(available), err
}

func getAllocationUnit(smallFilePath string) int64 { return readAllocationSize(smallFilePath) }

func getChangeTime(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()
}

// ErrFull is the error of a write to a full volume.
const ErrFull = windows.ERROR_DISK_FULL

// IsFull reports whether err was caused by a full volume or an exhausted quota.
func IsFull(err error) bool {
	return isAnyOf(err, ErrFull, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED)
}

// ErrMedium is one of the errors for which IsMediumError holds.
const ErrMedium = windows.ERROR_CRC

// IsMediumError reports whether err means that the drive could not read or write the data.
func IsMediumError(err error) bool {
	return isAnyOf(err, ErrMedium, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT, windows.ERROR_IO_DEVICE)
}

// IsInaccessible reports whether err means that one file is locked, is closed to this user, has a refused name, is
// blocked by a virus scanner, is corrupt, or is a cloud placeholder whose provider cannot supply it.
func IsInaccessible(err error) bool {
	isBlocked := isAnyOf(err, fs.ErrPermission, windows.ERROR_VIRUS_INFECTED, windows.ERROR_VIRUS_DELETED, windows.ERROR_FILE_CORRUPT, windows.ERROR_CANT_ACCESS_FILE)
	return isBlocked || IsSharingViolation(err) || isCloudFileError(err) || IsNameRefused(err)
}

// IsSharingViolation reports whether err means that another program has the file open. A rename over an open file
// fails with ERROR_ACCESS_DENIED.
func IsSharingViolation(err error) bool {
	isRenameDenied := errors.As(err, new(*os.LinkError)) && errors.Is(err, windows.ERROR_ACCESS_DENIED)
	return isRenameDenied || isAnyOf(err, windows.ERROR_SHARING_VIOLATION, windows.ERROR_LOCK_VIOLATION, windows.ERROR_USER_MAPPED_FILE)
}

// isCloudFileError recognizes the ERROR_CLOUD_FILE_* codes of winerror.h.
func isCloudFileError(err error) bool {
	codes := []syscall.Errno{358, 362, 363, 364, 365, 366, 374, 375, 377, 378, 379, 380, 381, 382, 383, 386, 387, 388, 389, 390, 391, 392, 393, 394, 395, 396, 397, 398, 404, 426, 475}
	return slices.ContainsFunc(codes, func(code syscall.Errno) bool { return errors.Is(err, code) })
}

// ErrNameRefused is the error of a name that is too long for its volume.
const ErrNameRefused = windows.ERROR_FILENAME_EXCED_RANGE

// IsNameRefused reports whether err means that the volume allows no such name.
func IsNameRefused(err error) bool { return isAnyOf(err, ErrNameRefused, windows.ERROR_INVALID_NAME) }

// ErrCrossDevice is the error of a rename between two drives, which one directory tree can span.
const ErrCrossDevice = windows.ERROR_NOT_SAME_DEVICE

// IsReadOnly reports whether err was caused by a read-only volume.
func IsReadOnly(err error) bool { return errors.Is(err, windows.ERROR_WRITE_PROTECT) }

// getFileType counts a cloud placeholder as regular. Package os reports a file with that
// reparse tag as irregular.
func getFileType(info fs.FileInfo) fs.FileMode {
	if info.Sys().(*syscall.Win32FileAttributeData).FileAttributes&windows.FILE_ATTRIBUTE_DIRECTORY == 0 {
		return info.Mode().Type() &^ fs.ModeIrregular
	}
	return info.Mode().Type()
}

func isFAT(directory string) bool {
	var root, name [windows.MAX_PATH + 1]uint16
	path, err := windows.UTF16PtrFromString(directory)
	return err == nil && windows.GetVolumePathName(path, &root[0], uint32(len(root))) == nil &&
		windows.GetVolumeInformation(&root[0], nil, 0, nil, nil, nil, &name[0], uint32(len(name))) == nil &&
		strings.HasPrefix(windows.UTF16ToString(name[:]), "FAT")
}

func getProcessFileSizeLimit() int64 { return math.MaxInt64 }

func isAnyOf(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
