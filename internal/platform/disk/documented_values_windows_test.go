package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/windows"
)

// sparseInfo has the attribute that NTFS reports after FSCTL_SET_SPARSE, and that Wine does not.
type sparseInfo struct{ fs.FileInfo }

func (sparseInfo) Sys() any {
	return &syscall.Win32FileAttributeData{FileAttributes: windows.FILE_ATTRIBUTE_SPARSE_FILE}
}

func writeTestFile(t *testing.T, size int) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := WriteFile(path, make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSparseFileHasItsAllocatedSize(t *testing.T) {
	const size = 1 << 20
	path := writeTestFile(t, size)
	info, err := os.Lstat(path)
	if actual := getAllocatedSize(path, sparseInfo{info}); err != nil || actual < size {
		t.Errorf("actual %d, %v; expected at least %d", actual, err, size)
	}
}

func TestErrorsOfOneFileAreInaccessible(t *testing.T) {
	for code, expected := range map[syscall.Errno]bool{
		362: true, 389: true, 426: true, // ERROR_CLOUD_FILE_PROVIDER_NOT_RUNNING, _UNSUCCESSFUL and _REQUEST_TIMEOUT
		225: true, 1392: true, // ERROR_VIRUS_INFECTED, ERROR_FILE_CORRUPT
		21: false, 1393: false, // ERROR_NOT_READY, ERROR_DISK_CORRUPT
	} {
		if actual := IsInaccessible(&fs.PathError{Op: "read", Path: "film", Err: code}); actual != expected {
			t.Errorf("code %d: actual %v, expected %v", code, actual, expected)
		}
	}
}

func TestPathsDecideOnAVolumeWithoutFileIndexes(t *testing.T) {
	directory := t.TempDir()
	child := filepath.Join(directory, "Child")
	if err := os.Mkdir(child, 0o700); err != nil {
		t.Fatal(err)
	}
	readZeroIndex := func(string) (windows.ByHandleFileInformation, error) { return windows.ByHandleFileInformation{}, nil }
	for otherPath, expected := range map[string]bool{directory: true, filepath.Join(directory, "CHILD"): false, child + `\..\Child`: false} {
		if actual := differWithoutIndexes(child, otherPath, readZeroIndex); actual != expected {
			t.Errorf("%s: actual %v, expected %v", otherPath, actual, expected)
		}
	}
}

// releasingFS closes a scanner's handle after the first call that it has made fail.
type releasingFS struct {
	OS
	release func()
}

func (f releasingFS) Rename(oldPath, newPath string) error {
	defer f.release()
	return f.OS.Rename(oldPath, newPath)
}

func (f releasingFS) OpenFile(path string, flag int, permissions fs.FileMode) (File, error) {
	file, err := f.OS.OpenFile(path, flag, permissions)
	if err != nil {
		f.release()
	}
	return file, err
}

func TestStateFileOutlastsABriefSharingViolation(t *testing.T) {
	for name, use := range map[string]func(FS, string) error{
		"ReplaceFile": func(fileSystem FS, path string) error { return ReplaceFile(fileSystem, path, nil, 0o600) },
		"ReadFile":    func(fileSystem FS, path string) error { _, err := ReadFile(fileSystem, path, 1); return err },
	} {
		path := writeTestFile(t, 1)
		handle, err := windows.CreateFile(windows.StringToUTF16Ptr(path), windows.GENERIC_READ, 0, nil, windows.OPEN_EXISTING, 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		release := sync.OnceFunc(func() { _ = windows.CloseHandle(handle) })
		if err := use(releasingFS{release: release}, path); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		release()
	}
}
