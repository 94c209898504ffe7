package store

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/trace"
)

// The reserve file occupies space in the state directory, so that the remedies for a full disk
// can be saved on one. It has 1/reserveFileRatio of the pack's size, and at most
// baseReserveFileSize more than the file table.
const (
	reserveFileName     = "reserve"
	reserveFileRatio    = 16
	baseReserveFileSize = 256 << 10
)

// createReserveFile does nothing if the file exists or space is short. The next scan
// repeats it after an error.
func (v *version) createReserveFile() {
	path, size := filepath.Join(v.stateDirectory, reserveFileName), min(v.header.TotalSize/reserveFileRatio, baseReserveFileSize+v.header.TableSize)
	if info, _ := v.Lstat(path); info.Size >= size {
		return
	}
	if freeBytes, _ := v.FreeSpace(v.stateDirectory); freeBytes < minSpaceReserve+size {
		return
	}
	_ = v.useFileAt(path, os.O_WRONLY|os.O_CREATE, 0o600, func(file disk.File) error {
		_, err := io.CopyN(io.NewOffsetWriter(file, 0), rand.NewChaCha8([32]byte{}), size) // Zeros could be compressed.
		return err
	})
}

// WriteWithReserve calls write. If the disk is full, it frees the space that a store has
// reserved in stateDirectory and calls write again.
func WriteWithReserve(fileSystem disk.FS, stateDirectory string, write func() error) error {
	err := write()
	if disk.IsFull(err) && fileSystem.Remove(filepath.Join(stateDirectory, reserveFileName)) == nil {
		return write()
	}
	return err
}

// ReclaimSpace deletes removed and retained files when a full disk keeps a store from opening.
// The caller must have locked stateDirectory. recorder may be nil.
func ReclaimSpace(fileSystem disk.FS, stateDirectory string, recorder *trace.Recorder) {
	if location, err := readLocation(fileSystem, stateDirectory); err == nil {
		location.deleteRemovedFiles(recorder)
		_ = location.reclaimSpace(minSpaceReserve) // Open repeats it.
	}
}
