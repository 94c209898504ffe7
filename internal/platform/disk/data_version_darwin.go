package disk

import (
	"encoding/binary"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadDataVersion implements FS with ATTR_CMN_GEN_COUNT of getattrlist(2), which counts the
// modifications of a file's data. It is zero while the file is mapped.
func (OS) ReadDataVersion(path string) DataVersion {
	// The reply has its length, five sets of returned attributes, the count and the file ID.
	const returnedOffset, counterOffset, fileIDOffset, replySize = 4, 24, 28, 36
	var reply [replySize]byte
	request := unix.Attrlist{
		Bitmapcount: unix.ATTR_BIT_MAP_COUNT,
		Commonattr:  unix.ATTR_CMN_RETURNED_ATTRS | unix.ATTR_CMN_GEN_COUNT | unix.ATTR_CMN_FILEID,
	}
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return DataVersion{}
	}
	_, _, errno := syscall.Syscall6(syscall.SYS_GETATTRLIST, uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&request)),
		uintptr(unsafe.Pointer(&reply)), replySize, unix.FSOPT_NOFOLLOW|unix.FSOPT_ATTR_CMN_EXTENDED, 0)
	counter := binary.NativeEndian.Uint32(reply[counterOffset:])
	if errno != 0 || binary.NativeEndian.Uint32(reply[returnedOffset:]) != request.Commonattr || counter == 0 {
		return DataVersion{}
	}
	return DataVersion{FileID: binary.NativeEndian.Uint64(reply[fileIDOffset:]), Counter: uint64(counter)}
}
