package disk

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
)

// OpenForSync opens an existing file, which may be read-only, for reads and Sync. Windows syncs
// only a writable handle, so there it clears the read-only attribute until the file is open.
func OpenForSync(fileSystem FS, path string) (File, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDWR, 0)
	if !errors.Is(err, fs.ErrPermission) {
		return file, err
	}
	if runtime.GOOS != "windows" {
		return fileSystem.OpenFile(path, os.O_RDONLY, 0)
	}
	const writePermission = 0o200
	info, statErr := os.Stat(path)
	if statErr != nil || info.Mode()&writePermission != 0 || os.Chmod(path, info.Mode()|writePermission) != nil {
		return nil, err
	}
	file, err = fileSystem.OpenFile(path, os.O_RDWR, 0)
	if restoreErr := os.Chmod(path, info.Mode()); restoreErr != nil && err == nil {
		return nil, errors.Join(restoreErr, file.Close())
	}
	return file, err
}
