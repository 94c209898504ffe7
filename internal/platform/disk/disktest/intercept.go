package disktest

import (
	"io/fs"
	"os"

	"pollen/internal/platform/disk"
)

// Operation is the kind of a Call.
type Operation string

// The operations that Intercept reports. OperationStat covers every call that a kernel can answer from its cache.
const (
	OperationStat   Operation = "stat"
	OperationOpen   Operation = "open"
	OperationCreate Operation = "create" // of a file that may not exist, or of a directory
	OperationRename Operation = "rename"
	OperationRemove Operation = "remove"
	OperationRead   Operation = "read"
	OperationWrite  Operation = "write"
	OperationSync   Operation = "sync"
)

// Call describes one call of a file system or of its open files.
type Call struct {
	Operation Operation
	Path      string
	NewPath   string // of a rename
}

// Intercept returns fileSystem with a call of before at the start of each call that can fail, except LockFile and
// Close. An error of before replaces the call.
func Intercept(fileSystem disk.FS, before func(Call) error) disk.FS {
	return interceptedFS{fileSystem, before}
}

type interceptedFS struct {
	disk.FS
	before func(Call) error
}

type interceptedFile struct {
	disk.File
	fileSystem interceptedFS
	path       string
}

func (f interceptedFS) runCall(call Call, run func() error) error {
	if err := f.before(call); err != nil {
		return &fs.PathError{Op: string(call.Operation), Path: call.Path, Err: err}
	}
	return run()
}

func runQuery[T any](f interceptedFS, operation Operation, path string, run func(string) (T, error)) (result T, err error) {
	err = f.runCall(Call{Operation: operation, Path: path}, func() (err error) {
		result, err = run(path)
		return err
	})
	return result, err
}

func (f interceptedFS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	operation := OperationOpen
	if flag&os.O_CREATE != 0 {
		operation = OperationCreate
	}
	opened, err := runQuery(f, operation, path, func(string) (disk.File, error) { return f.FS.OpenFile(path, flag, permissions) })
	if err != nil {
		return nil, err
	}
	return &interceptedFile{opened, f, path}, nil // Callers compare files, as they can those of disk.OS.
}

func (f interceptedFS) Lstat(path string) (disk.Info, error) {
	return runQuery(f, OperationStat, path, f.FS.Lstat)
}

func (f interceptedFS) ListDirectory(path string) ([]string, error) {
	return runQuery(f, OperationStat, path, f.FS.ListDirectory)
}

func (f interceptedFS) AllocatedSize(path string) (int64, error) {
	return runQuery(f, OperationStat, path, f.FS.AllocatedSize)
}

func (f interceptedFS) CountLinks(path string) (int, error) {
	return runQuery(f, OperationStat, path, f.FS.CountLinks)
}

func (f interceptedFS) FreeSpace(path string) (int64, error) {
	return runQuery(f, OperationStat, path, f.FS.FreeSpace)
}

func (f interceptedFS) MakeDirectory(path string, permissions fs.FileMode) error {
	return f.runCall(Call{Operation: OperationCreate, Path: path}, func() error { return f.FS.MakeDirectory(path, permissions) })
}

func (f interceptedFS) Rename(oldPath, newPath string) error {
	return f.runCall(Call{OperationRename, oldPath, newPath}, func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f interceptedFS) RenameExclusive(oldPath, newPath string) error {
	return f.runCall(Call{OperationRename, oldPath, newPath}, func() error { return f.FS.RenameExclusive(oldPath, newPath) })
}

func (f interceptedFS) Remove(path string) error {
	return f.runCall(Call{Operation: OperationRemove, Path: path}, func() error { return f.FS.Remove(path) })
}

func (f interceptedFS) SyncDirectory(path string) error {
	return f.runCall(Call{Operation: OperationSync, Path: path}, func() error { return f.FS.SyncDirectory(path) })
}

func (f interceptedFile) ReadAt(data []byte, offset int64) (int, error) {
	return runQuery(f.fileSystem, OperationRead, f.path, func(string) (int, error) { return f.File.ReadAt(data, offset) })
}

func (f interceptedFile) WriteAt(data []byte, offset int64) (int, error) {
	return runQuery(f.fileSystem, OperationWrite, f.path, func(string) (int, error) { return f.File.WriteAt(data, offset) })
}

func (f interceptedFile) Truncate(size int64) error {
	return f.fileSystem.runCall(Call{Operation: OperationWrite, Path: f.path}, func() error { return f.File.Truncate(size) })
}

func (f interceptedFile) Sync() error {
	return f.fileSystem.runCall(Call{Operation: OperationSync, Path: f.path}, f.File.Sync)
}
