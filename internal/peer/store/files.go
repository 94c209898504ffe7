package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"runtime"

	"pollen/internal/platform/disk"
)

const readChunkSize = 256 << 10

// useFileAt opens path, calls use and closes the file.
func (l location) useFileAt(path string, flag int, permissions fs.FileMode, use func(disk.File) error) error {
	file, err := l.OpenFile(path, flag, permissions)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// readChunks passes the first size bytes of the file at path to consume, in order.
func (l location) readChunks(path string, size int64, consume func(chunk []byte, offset int64) error) error {
	return l.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) error {
		buffer := make([]byte, min(readChunkSize, size))
		for offset := int64(0); offset < size; offset += readChunkSize {
			chunk := buffer[:min(readChunkSize, size-offset)]
			if _, err := file.ReadAt(chunk, offset); err != nil {
				return err
			}
			if err := consume(chunk, offset); err != nil {
				return err
			}
		}
		return nil
	})
}

// syncIdenticalFile syncs the file at path, which info describes, if it has the bytes of
// the file at referencePath. Otherwise it returns a ConflictError.
func (l location) syncIdenticalFile(path string, info disk.Info, referencePath string, onProgress func(offset int64) error) error {
	file, err := l.OpenFile(path, os.O_RDWR, 0) // Windows syncs only writable files
	if errors.Is(err, fs.ErrPermission) && runtime.GOOS != "windows" {
		file, err = l.OpenFile(path, os.O_RDONLY, 0)
	}
	if err != nil {
		return &ConflictError{path, info}
	}
	buffer := make([]byte, min(readChunkSize, info.Size))
	err = l.readChunks(referencePath, info.Size, func(chunk []byte, offset int64) error {
		if _, err := file.ReadAt(buffer[:len(chunk)], offset); err != nil || !bytes.HasPrefix(buffer, chunk) {
			return &ConflictError{path, info}
		}
		return onProgress(offset)
	})
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// readInto returns a function that fills data from offset.
func readInto(data []byte, offset int64) func(disk.File) error {
	return func(file disk.File) error {
		_, err := file.ReadAt(data, offset)
		return err
	}
}
