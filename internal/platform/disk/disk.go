// Package disk is the file system as Pollen's durable state needs it: syncs
// that reach the medium, sparse files, renames that never replace, atomic
// replacement and a directory lock, on Linux, macOS and Windows.
//
// Callers may assume only this after a loss of power: a file has the contents
// of its last Sync, or of a WriteBack that another file's Sync has completed, with
// any subset of the later writes; a name exists or is
// absent as of the last SyncDirectory of its parent, or as of a later moment;
// and a rename is atomic, so that syncing either directory makes it durable.
// Package disktest implements exactly that model.
package disk

import (
	"io"
	"io/fs"
	"runtime"
)

// UnknownSpace is the free space of a volume that reports no capacity. It exceeds every
// requirement, so only a failed write shows that such a volume is full.
const UnknownSpace int64 = 1 << 60

// FS is a file system. Its methods are safe for concurrent use, and their
// errors match fs.ErrNotExist and fs.ErrExist like those of package os.
type FS interface {
	// OpenFile takes the flags of os.OpenFile. A file that it creates is sparse.
	OpenFile(path string, flag int, permissions fs.FileMode) (File, error)
	// Lstat describes path without following a final symbolic link.
	Lstat(path string) (Info, error)
	// IsSameFile reports whether two paths lead to one existing file or directory. It follows symbolic links.
	IsSameFile(path, otherPath string) bool
	// ReadDataVersion returns the zero value if the volume has none or a call fails.
	ReadDataVersion(path string) DataVersion
	// ListDirectory returns the sorted names in a directory.
	ListDirectory(path string) ([]string, error)
	// MakeDirectory creates one directory.
	MakeDirectory(path string, permissions fs.FileMode) error
	// Rename moves a file, replacing newPath if it exists.
	Rename(oldPath, newPath string) error
	// RenameExclusive moves a file, or fails with fs.ErrExist if newPath exists.
	RenameExclusive(oldPath, newPath string) error
	// SetExecutable gives or takes the right to execute from all who may read.
	SetExecutable(path string, executable bool) error
	// Remove deletes a file or an empty directory.
	Remove(path string) error
	// SyncDirectory makes the names in a directory durable.
	SyncDirectory(path string) error
	// AllocatedSize returns a lower bound on the disk space that a file occupies.
	AllocatedSize(path string) (int64, error)
	// CountLinks returns the number of hard links to a readable file.
	CountLinks(path string) (int, error)
	// FreeSpace returns the bytes this user may still write to path's volume, or UnknownSpace.
	// A quota can be lower.
	FreeSpace(path string) (int64, error)
	// AllocationUnit returns the multiple to which a volume rounds up the space of a file, or 1 if that is
	// unknown. It measures smallFilePath, which must have fewer bytes than a unit.
	AllocationUnit(smallFilePath string) int64
	// MaxFileSize returns the largest size of a file in directory, or math.MaxInt64 if no limit is known.
	MaxFileSize(directory string) int64
	// LockFile creates path if necessary and takes its exclusive lock, which lasts until
	// Close or the end of the process. Unless shouldWait is set, it may fail with ErrLocked.
	LockFile(path string, shouldWait bool) (io.Closer, error)
}

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	// WriteBack passes the file's dirty pages to the drive, without flushing the drive's
	// cache. If isOnDrive, a later Sync of any file in the same directory makes this one
	// durable too. Otherwise it needs its own Sync, which has less left to wait for.
	WriteBack() (isOnDrive bool, err error)
	// Sync makes the contents and the size durable.
	Sync() error
}

// Info describes a file. Two equal values mean that the file has not been
// written or replaced in between, within the resolution of its timestamps.
type Info struct {
	Type fs.FileMode // the type bits only; zero for a regular file
	Size int64
	// Modified is the modification time in nanoseconds.
	Modified int64
	// Changed is the inode change time, which programs cannot set. On Windows
	// it is the creation time.
	Changed int64
}

// HasChangeTime reports whether Changed shows a write after which Modified was restored. Windows
// has no such time, and FAT and exFAT repeat Modified.
func (i Info) HasChangeTime() bool { return runtime.GOOS != "windows" && i.Changed != i.Modified }

// DataVersion identifies the contents of a file within one process. Two equal values other than
// zero mean that it was not written or replaced in between, even if its attributes have changed.
type DataVersion struct{ FileID, Counter uint64 }
