package disk

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OpenVolume returns the Volume of directory, whose Sync reports each write
// that has failed there since this call. It returns nil unless fileSystem is OS and the system can do that.
func OpenVolume(fileSystem FS, directory string) Volume {
	if _, isReal := fileSystem.(OS); !isReal || !isLocalVolume(directory) || !reportsVolumeSyncErrors() {
		return nil
	}
	file, err := os.OpenFile(directory, directorySyncFlag, 0)
	if err != nil {
		return nil
	}
	return volumeFile{osFile{file}}
}

// reportsVolumeSyncErrors reports whether the kernel is Linux 5.17 or later, before which syncfs(2) hid some errors.
func reportsVolumeSyncErrors() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // Both numbers are zero after an error.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 17
}

type volumeFile struct{ osFile }

// MeasureDirtyBytes counts the pages of all volumes, since only root can read the figure of one.
func (volumeFile) MeasureDirtyBytes() (int64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return 0, err
	}
	if memory.DirtyBytes == nil || memory.WritebackBytes == nil {
		return 0, errors.New("/proc/meminfo lacks Dirty or Writeback")
	}
	return int64(*memory.DirtyBytes + *memory.WritebackBytes), nil
}

// Sync ends with a flush of the drive's cache, because syncfs(2) writes the metadata of ext4 without a journal after its own.
func (f volumeFile) Sync() error {
	if err := f.callUninterrupted("syncfs", unix.Syncfs); err != nil {
		return err
	}
	return f.File.Sync()
}
