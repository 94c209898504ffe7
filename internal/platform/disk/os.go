package disk

import (
	"errors"
	"io/fs"
	"os"
)

// maxFATFileSize is the limit of FAT16 and FAT32.
const maxFATFileSize = 1<<32 - 1

// OS is the operating system's file system.
type OS struct{}

type osFile struct{ *os.File }

// OpenFile implements FS.
func (OS) OpenFile(path string, flag int, permissions fs.FileMode) (File, error) {
	file, err := openFile(path, flag, permissions)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Lstat implements FS.
func (OS) Lstat(path string) (Info, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return Info{}, err
	}
	return Info{
		Type:     getFileType(info),
		Size:     info.Size(),
		Modified: info.ModTime().UnixNano(),
		Changed:  getChangeTime(info),
	}, nil
}

// IsSameFile implements FS.
func (OS) IsSameFile(path, otherPath string) bool {
	info, _ := os.Stat(path) // SameFile is false after any error.
	otherInfo, _ := os.Stat(otherPath)
	return os.SameFile(info, otherInfo) && !hasAmbiguousID(path, otherPath)
}

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// MakeDirectory implements FS.
func (OS) MakeDirectory(path string, permissions fs.FileMode) error {
	return os.Mkdir(path, permissions)
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// RenameExclusive implements FS. On a volume without an exclusive rename (NFS,
// some FUSE drivers) the check and the rename are two steps.
func (OS) RenameExclusive(oldPath, newPath string) error {
	err := renameExclusive(oldPath, newPath)
	if errors.Is(err, errors.ErrUnsupported) {
		if _, err = os.Lstat(newPath); errors.Is(err, fs.ErrNotExist) {
			return os.Rename(oldPath, newPath)
		} else if err == nil {
			err = fs.ErrExist
		}
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// SetExecutable implements FS.
func (OS) SetExecutable(path string, executable bool) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	permissions := info.Mode().Perm() &^ 0o111
	if executable {
		permissions |= permissions & 0o444 >> 2
	}
	return os.Chmod(path, permissions)
}

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.OpenFile(path, directorySyncFlag, 0)
	if err != nil {
		return err
	}
	if err = directory.Sync(); isDirectorySyncUnsupported(err) {
		err = nil
	}
	return errors.Join(err, directory.Close())
}

// AllocatedSize implements FS.
func (OS) AllocatedSize(path string) (int64, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return 0, err
	}
	return getAllocatedSize(path, info), nil
}

// CountLinks implements FS.
func (OS) CountLinks(path string) (int, error) {
	file, err := openFile(path, os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	count, err := countLinks(file)
	if err != nil {
		err = &fs.PathError{Op: "count links", Path: path, Err: err}
	}
	return count, errors.Join(err, file.Close())
}

// FreeSpace implements FS.
func (OS) FreeSpace(path string) (int64, error) {
	byteCount, err := getFreeSpace(path)
	if err != nil {
		return 0, &fs.PathError{Op: "query free space", Path: path, Err: err}
	}
	return byteCount, nil
}

// AllocationUnit implements FS.
func (OS) AllocationUnit(smallFilePath string) int64 { return max(getAllocationUnit(smallFilePath), 1) }

// MaxFileSize implements FS.
func (OS) MaxFileSize(directory string) int64 {
	if isFAT(directory) {
		return min(maxFATFileSize, getProcessFileSizeLimit())
	}
	return getProcessFileSizeLimit()
}
