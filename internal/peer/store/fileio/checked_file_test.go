package fileio

import (
	"errors"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

// renameTouchingDisk reports the change time, which each rename sets, as the modification time.
type renameTouchingDisk struct{ disk.FS }

func (d renameTouchingDisk) Lstat(path string) (disk.Info, error) {
	info, err := d.FS.Lstat(path)
	info.Modified = info.Changed
	return info, err
}

func TestFileIsHiddenOnAVolumeWhoseRenamesSetTheModificationTime(t *testing.T) {
	fileSystem := renameTouchingDisk{disktest.New()}
	writeErr := disk.ReplaceFile(fileSystem, "/film", []byte("film"), 0o600)
	file, err := InspectFile(fileSystem, "/film")
	if err := errors.Join(writeErr, err, file.RenameTo(fileSystem, "/hidden"), CheckReadable(fileSystem, "/hidden")); err != nil {
		t.Error(err)
	}
}
