package systemsim

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/disk"
)

const (
	// externalVolume is the mount point of a second drive.
	externalVolume      = "/drive/"
	allocationBlockSize = 4096
)

var errCrossVolume = errors.New("the paths of a rename are on different volumes")

// volumeFS adds a second volume to a simulated disk, so that a move must copy, locks that wait, and optionally sparse files.
type volumeFS struct {
	disk.FS
	hasSparseFiles bool
	capacity       int64 // see MachinePlan.Capacity
}

func (f volumeFS) FreeSpace(directory string) (int64, error) {
	byteCount, err := f.FS.FreeSpace(directory)
	if f.capacity > 0 {
		byteCount = min(byteCount, max(f.capacity-f.measureUsage(listOutputDirectories()[0]), 0))
	}
	return byteCount, err
}

// OpenFile applies capacity to the writes of the file.
func (f volumeFS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flag, permissions)
	if err != nil || f.capacity == 0 || !strings.HasPrefix(path, listOutputDirectories()[0]) {
		return file, err
	}
	return limitedFile{file, f}, nil
}

// limitedFile is a file on a volume with a capacity.
type limitedFile struct {
	disk.File
	volume volumeFS
}

// WriteAt needs space only for the blocks that it finds empty.
func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	stored := make([]byte, len(data))
	length, _ := f.ReadAt(stored, offset)
	requiredBytes := int64(len(data) - length)
	if f.volume.hasSparseFiles {
		requiredBytes = max(measureAllocatedBytes(data)-measureAllocatedBytes(stored), 0)
	}
	if requiredBytes > 0 && f.volume.measureUsage(listOutputDirectories()[0])+requiredBytes > f.volume.capacity {
		return 0, disk.ErrFull
	}
	return f.File.WriteAt(data, offset)
}

// measureUsage ignores errors, because a file may be renamed meanwhile.
func (f volumeFS) measureUsage(root string) (byteCount int64) {
	byteCount, _ = f.AllocatedSize(root)
	names, _ := f.ListDirectory(root)
	for _, name := range names {
		byteCount += f.measureUsage(path.Join(root, name))
	}
	return byteCount
}

func (f volumeFS) Rename(oldPath, newPath string) error {
	return renameWithinVolume(f.FS.Rename, oldPath, newPath)
}

func (f volumeFS) RenameExclusive(oldPath, newPath string) error {
	return renameWithinVolume(f.FS.RenameExclusive, oldPath, newPath)
}

func renameWithinVolume(rename func(oldPath, newPath string) error, oldPath, newPath string) error {
	if strings.HasPrefix(oldPath, externalVolume) != strings.HasPrefix(newPath, externalVolume) {
		return errCrossVolume
	}
	return rename(oldPath, newPath)
}

// LockFile waits for the holder if shouldWait is set, as the operating system does.
func (f volumeFS) LockFile(path string, shouldWait bool) (io.Closer, error) {
	for {
		lock, err := f.FS.LockFile(path, shouldWait)
		if !shouldWait || !errors.Is(err, disk.ErrLocked) {
			return lock, err
		}
		yieldFor(time.Millisecond)
	}
}

// AllocatedSize takes each block of zeros for a hole.
func (f volumeFS) AllocatedSize(path string) (int64, error) {
	size, err := f.FS.AllocatedSize(path)
	if size == 0 || !f.hasSparseFiles {
		return size, err
	}
	data, err := disk.ReadFile(f.FS, path, math.MaxInt32)
	return measureAllocatedBytes(data), err
}

func measureAllocatedBytes(data []byte) (size int64) {
	for block := range slices.Chunk(data, allocationBlockSize) {
		if bytes.Count(block, []byte{0}) < len(block) {
			size += int64(len(block))
		}
	}
	return size
}
