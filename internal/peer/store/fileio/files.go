package fileio

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const readChunkSize = 256 << 10

// UseFile opens path, calls use and closes the file.
func UseFile(fileSystem disk.FS, path string, flag int, permissions fs.FileMode, use func(disk.File) error) error {
	file, err := fileSystem.OpenFile(path, flag, permissions)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// CheckReadable returns the error of opening path for reading.
func CheckReadable(fileSystem disk.FS, path string) error {
	return UseFile(fileSystem, path, os.O_RDONLY, 0, func(disk.File) error { return nil })
}

// CheckUnlocked fails if another program keeps the file at path from being read or renamed.
func CheckUnlocked(fileSystem disk.FS, path string) error {
	return errors.Join(CheckReadable(fileSystem, path), fileSystem.Rename(path, path))
}

// readChunks passes the first size bytes of the file at path to consume, in order. A
// chunk is short if readErr is not nil.
func readChunks(fileSystem disk.FS, path string, size int64, consume func(chunk []byte, offset int64, readErr error) error) error {
	return UseFile(fileSystem, path, os.O_RDONLY, 0, func(file disk.File) error {
		buffer := make([]byte, min(readChunkSize, size))
		for offset := int64(0); offset < size; offset += readChunkSize {
			length, readErr := file.ReadAt(buffer[:min(readChunkSize, size-offset)], offset)
			if err := consume(buffer[:length], offset, readErr); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReadAt opens the file at path, and fills data from offset.
func ReadAt(fileSystem disk.FS, path string, data []byte, offset int64) error {
	return UseFile(fileSystem, path, os.O_RDONLY, 0, ReadInto(data, offset))
}

// ComputeDigest returns the digest of the first size bytes of the file at path.
func ComputeDigest(fileSystem disk.FS, path string, size int64) (digest manifest.Digest, err error) {
	err = UseFile(fileSystem, path, os.O_RDONLY, 0, func(file disk.File) (err error) {
		digest, err = manifest.ComputeDigest(file, size)
		return err
	})
	return digest, err
}

// ReadInto returns a function that fills data from offset.
func ReadInto(data []byte, offset int64) func(disk.File) error {
	return func(file disk.File) error {
		_, err := file.ReadAt(data, offset)
		return err
	}
}

// ListEntryPaths returns the paths of the entries of directory, or none if it is unreadable.
func ListEntryPaths(fileSystem disk.FS, directory string) []string {
	paths, _ := fileSystem.ListDirectory(directory)
	for index, name := range paths {
		paths[index] = filepath.Join(directory, name)
	}
	return paths
}

// LoadJSON decodes the file at path into value, and reports whether it is present and intact. It fails if the file
// exists and cannot be read, since that says nothing about its contents.
func LoadJSON(fileSystem disk.FS, path string, maxSize int64, value any) (isIntact bool, err error) {
	data, err := disk.ReadFile(fileSystem, path, maxSize)
	if errors.As(err, new(*fs.PathError)) || disk.IsMediumError(err) {
		return false, IgnoreAbsence(err)
	}
	return err == nil && json.Unmarshal(data, value) == nil, nil
}

// IsRegularFile follows no symbolic link. An absent path is no error.
func IsRegularFile(fileSystem disk.FS, path string) (bool, error) {
	info, err := fileSystem.Lstat(path)
	return err == nil && info.Type.IsRegular(), IgnoreAbsence(err)
}

// CreateEmptyFile creates path unless it exists. It neither truncates nor syncs.
func CreateEmptyFile(fileSystem disk.FS, path string) error {
	return UseFile(fileSystem, path, os.O_WRONLY|os.O_CREATE, 0o666, func(disk.File) error { return nil })
}

// SyncParents makes the names of directories durable: a killed process may have
// created them without syncing. A parent that is closed to this user is skipped.
func SyncParents(fileSystem disk.FS, directories ...string) error {
	for _, directory := range directories {
		if err := fileSystem.SyncDirectory(filepath.Dir(directory)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// CheckRemovable also detects an immutable file, which POSIX lets CheckUnlocked rename to
// itself. Opening one for writing fails with EPERM, and a read-only one with EACCES.
func CheckRemovable(fileSystem disk.FS, path string) error {
	if err := UseFile(fileSystem, path, os.O_RDWR, 0, func(disk.File) error { return nil }); errors.Is(err, syscall.EPERM) {
		return err
	}
	return CheckUnlocked(fileSystem, path)
}

// IsWritableInPlace fails if the file cannot even be read.
func IsWritableInPlace(fileSystem disk.FS, path string) (bool, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) {
		return false, CheckReadable(fileSystem, path)
	} else if err != nil {
		return false, err
	}
	linkCount, err := fileSystem.CountLinks(path)
	return linkCount <= 1, errors.Join(err, file.Close())
}

// MeasureFiles returns an upper bound of the space of paths, so that they never cause a pause.
func MeasureFiles(fileSystem disk.FS, paths []string) (total int64) {
	for _, path := range paths {
		info, _ := fileSystem.Lstat(path) // zero on error
		total += info.Size
	}
	return total
}

// SupportsHoles overwrites and removes the file at probePath.
func SupportsHoles(fileSystem disk.FS, probePath string) bool {
	const probeSize = 1 << 20
	err := UseFile(fileSystem, probePath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600, func(file disk.File) error { return file.Truncate(probeSize) })
	allocatedSize, sizeErr := fileSystem.AllocatedSize(probePath)
	return errors.Join(err, sizeErr, fileSystem.Remove(probePath)) == nil && allocatedSize < probeSize
}

// WriteIncompressible fills file with size bytes that no volume can store in less space.
func WriteIncompressible(file disk.File, size int64) error {
	_, err := io.CopyN(io.NewOffsetWriter(file, 0), rand.NewChaCha8([32]byte{}), size)
	return err
}
