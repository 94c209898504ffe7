package systemsim

import (
	"bytes"
	"errors"
	"io"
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
		byteCount = min(byteCount, max(f.capacity-f.measureUsage(directory), 0))
	}
	return byteCount, err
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
	size = 0
	for block := range slices.Chunk(data, allocationBlockSize) {
		if bytes.Count(block, []byte{0}) < len(block) {
			size += int64(len(block))
		}
	}
	return size, err
}
