package space

import (
	"errors"
	"os"
	"path/filepath"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	// Retained files are deleted to keep this fraction of the pack's size free, within
	// the two limits in bytes.
	SpaceReserveRatio = 10
	MinFreeBytes      = 4 << 20
	MaxFreeBytes      = 1 << 30
)

// The reserve file occupies space in the state directory, so that the remedies for a full disk
// can be saved on one. It has 1/reserveFileRatio of the pack's size, and at most
// baseReserveFileSize more than the file table.

const (
	reserveFileName     = "reserve"
	reserveFileRatio    = 16
	baseReserveFileSize = 256 << 10
)

// CreateReserveFile creates the reserve file for the pack of header, unless most of it exists or space is short.
// It ignores errors, because each scan calls it.
func CreateReserveFile(fileSystem disk.FS, stateDirectory string, header manifest.Header) {
	path, size := filepath.Join(stateDirectory, reserveFileName), min(header.TotalSize/reserveFileRatio, baseReserveFileSize+header.TableSize)
	if info, _ := fileSystem.Lstat(path); info.Size >= size*3/4 {
		return
	}
	if freeBytes, _ := fileSystem.FreeSpace(stateDirectory); freeBytes < MinFreeBytes+size {
		return
	}
	_ = fileio.UseFile(fileSystem, path, os.O_WRONLY|os.O_CREATE, 0o600, func(file disk.File) error {
		return errors.Join(fileio.WriteIncompressible(file, size), file.Sync(), fileSystem.SyncDirectory(stateDirectory))
	})
}

// WriteWithReserve calls write. While the disk is full, it frees half of the space that a store
// has reserved in stateDirectory and calls write again.
func WriteWithReserve(fileSystem disk.FS, stateDirectory string, write func() error) error {
	err := write()
	for disk.IsFull(err) && HalveReserveFile(fileSystem, stateDirectory) {
		err = write()
	}
	return err
}

// HalveReserveFile reports whether it made the reserve file smaller.
func HalveReserveFile(fileSystem disk.FS, stateDirectory string) bool {
	path := filepath.Join(stateDirectory, reserveFileName)
	info, _ := fileSystem.Lstat(path) // zero after an error
	return info.Size > 0 && fileio.UseFile(fileSystem, path, os.O_WRONLY, 0, func(file disk.File) error { return file.Truncate(info.Size / 2) }) == nil
}
