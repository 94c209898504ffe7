package disk

import (
	"fmt"
	"io/fs"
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
	return fmt.Sprintf("%d/%d/%d", info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow), nil
}
