package disk

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/windows"
)

// ReadFileID returns a value that stays the same when the file is written or
// changes its owner, and that differs for a copy: the volume and the file index.
func ReadFileID(path string) (string, error) {
	info, err := readHandleInfo(path)
	if err != nil {
		return "", err
	}
	return formatFileID(info), nil
}

func readHandleInfo(path string) (info windows.ByHandleFileInformation, err error) {
	file, err := openAttributes(path)
	if err != nil {
		return info, err
	}
	defer file.Close()
	if err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info); err != nil {
		return info, &fs.PathError{Op: "read file index", Path: path, Err: err}
	}
	return info, nil
}

// hasFileIndex is false on a file system without file indexes, such as WebDAV, which reports zero or all ones.
func hasFileIndex(info windows.ByHandleFileInformation) bool {
	index := uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)
	return index != 0 && index != math.MaxUint64
}

// formatFileID adds the creation time for a file system without file indexes.
func formatFileID(info windows.ByHandleFileInformation) string {
	id := fmt.Sprintf("%d/%d/%d", info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow)
	if !hasFileIndex(info) {
		return fmt.Sprintf("%s/%d", id, info.CreationTime.Nanoseconds())
	}
	return id
}

// hasAmbiguousID reports whether os.SameFile is true for two different files only because their volume gives every
// file the same index. It then also equates a file with its directory, and the resolved paths decide.
func hasAmbiguousID(path, otherPath string) bool {
	return differWithoutIndexes(path, otherPath, readHandleInfo)
}

func differWithoutIndexes(path, otherPath string, readInfo func(path string) (windows.ByHandleFileInformation, error)) bool {
	resolved, err := resolvePath(path)
	otherResolved, otherErr := resolvePath(otherPath)
	if err != nil || otherErr != nil || strings.EqualFold(resolved, otherResolved) {
		return false
	}
	handleInfo, err := readInfo(resolved)
	info, _ := os.Stat(resolved) // SameFile is false after any error.
	parentInfo, _ := os.Stat(filepath.Dir(resolved))
	otherParentInfo, _ := os.Stat(filepath.Dir(otherResolved))
	equalsParent := filepath.Dir(resolved) != resolved && os.SameFile(info, parentInfo) || filepath.Dir(otherResolved) != otherResolved && os.SameFile(info, otherParentInfo)
	return equalsParent || err == nil && !hasFileIndex(handleInfo)
}

// resolvePath returns the absolute path, without symbolic links if the volume can resolve them.
func resolvePath(path string) (string, error) {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	return filepath.Abs(path)
}
