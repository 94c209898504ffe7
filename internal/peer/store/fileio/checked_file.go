package fileio

import (
	"errors"
	"fmt"
	"io/fs"

	"pollen/internal/platform/disk"
)

// ErrChanged reports that a CheckedFile no longer has its Info. It satisfies disk.IsInaccessible, so
// the file counts as locked, keeps its path, and is examined again at the next scan.
var ErrChanged = fmt.Errorf("another program is changing the file: %w", fs.ErrPermission)

// CheckedFile is a file that the member can see, with the metadata from before the hash or the copy that justifies
// deleting, hiding or replacing it. The store does those only through its methods, which fail with ErrChanged if
// the metadata differs by then.
type CheckedFile struct {
	Path string
	Info disk.Info
}

// InspectFile returns the file at path with its present metadata. It must precede the first read of the contents.
func InspectFile(fileSystem disk.FS, path string) (CheckedFile, error) {
	info, err := fileSystem.Lstat(path)
	return CheckedFile{path, info}, err
}

// VerifyUnchanged returns ErrChanged unless the file still has f.Info.
func (f CheckedFile) VerifyUnchanged(fileSystem disk.FS) error {
	info, err := fileSystem.Lstat(f.Path)
	if err == nil && info != f.Info {
		return f.newChangedError()
	}
	return err
}

func (f CheckedFile) newChangedError() error {
	return &fs.PathError{Op: "check", Path: f.Path, Err: ErrChanged}
}

// followRename returns the file after its rename to newPath. A rename sets the change time, so only the size and the
// modification time show a write that preceded it.
func (f CheckedFile) followRename(fileSystem disk.FS, newPath string) (CheckedFile, error) {
	renamed, err := InspectFile(fileSystem, newPath)
	if err == nil && (renamed.Info.Size != f.Info.Size || renamed.Info.Modified != f.Info.Modified) {
		err = f.newChangedError()
	}
	return renamed, err
}

// Remove deletes the file. It does not sync the directory.
func (f CheckedFile) Remove(fileSystem disk.FS) error {
	if err := f.VerifyUnchanged(fileSystem); err != nil {
		return err
	}
	return fileSystem.Remove(f.Path)
}

// RenameTo moves the file to hiddenPath, replacing any file there. It undoes the rename if a write preceded it.
func (f CheckedFile) RenameTo(fileSystem disk.FS, hiddenPath string) error {
	if err := f.VerifyUnchanged(fileSystem); err != nil {
		return err
	}
	if err := fileSystem.Rename(f.Path, hiddenPath); err != nil {
		return err
	}
	hidden, err := f.followRename(fileSystem, hiddenPath)
	if !errors.Is(err, ErrChanged) {
		return nil // The rename has succeeded, even if its result could not be examined.
	}
	if undoErr := fileSystem.RenameExclusive(hiddenPath, f.Path); undoErr != nil {
		return undoErr
	}
	restored, undoErr := hidden.followRename(fileSystem, f.Path)
	if isSetByRename := errors.Is(undoErr, ErrChanged) && restored.Info.Size == f.Info.Size; isSetByRename {
		return fileSystem.Rename(f.Path, hiddenPath) // On such a volume, as of object storage, the file could otherwise never leave.
	}
	return err
}

// MoveTo is RenameTo, but copies the file like RenameOrCopy if hiddenPath is on another drive of a pool.
func (f CheckedFile) MoveTo(fileSystem disk.FS, hiddenPath string, permissions fs.FileMode) error {
	if err := f.RenameTo(fileSystem, hiddenPath); !errors.Is(err, disk.ErrCrossDevice) {
		return err
	}
	return f.moveAcrossDrives(fileSystem, fileSystem.Rename, hiddenPath, permissions)
}

// ReplaceWith renames the file at otherPath over f, and returns it under f.Path.
func (f CheckedFile) ReplaceWith(fileSystem disk.FS, otherPath string) (CheckedFile, error) {
	other, err := InspectFile(fileSystem, otherPath)
	if err != nil {
		return other, err
	}
	if err := f.VerifyUnchanged(fileSystem); err != nil {
		return other, err
	}
	if err := fileSystem.Rename(otherPath, f.Path); err != nil {
		return other, err
	}
	return other.followRename(fileSystem, f.Path)
}
