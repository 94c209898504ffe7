package disk

import (
	"fmt"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/windows"
)

// ReadFileID returns a value that stays the same when the file is written or
// changes its owner, and that differs for a copy: the volume and the file index.
func ReadFileID(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info); err != nil {
		return "", &fs.PathError{Op: "read file index", Path: path, Err: err}
	}
	return formatFileID(info), nil
}

// formatFileID adds the creation time for a file system without file indexes, which reports zero or all ones.
func formatFileID(info windows.ByHandleFileInformation) string {
	id := fmt.Sprintf("%d/%d/%d", info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow)
	if index := uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow); index == 0 || index == math.MaxUint64 {
		return fmt.Sprintf("%s/%d", id, info.CreationTime.Nanoseconds())
	}
	return id
}
