package disktest

import (
	"io/fs"

	"pollen/internal/platform/disk"
)

// UnsyncedOS is the real file system with syncs that return at once. It is for
// tests with deadlines in real time, which a busy disk would otherwise miss.
type UnsyncedOS struct{ disk.OS }

type unsyncedFile struct{ disk.File }

// OpenFile implements disk.FS.
func (u UnsyncedOS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	opened, err := u.OS.OpenFile(path, flag, permissions)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{opened}, nil
}

// SyncDirectory implements disk.FS.
func (UnsyncedOS) SyncDirectory(string) error { return nil }

// WriteBack implements disk.File.
func (unsyncedFile) WriteBack() (isOnDrive bool, err error) { return false, nil }

// Sync implements disk.File.
func (unsyncedFile) Sync() error { return nil }
