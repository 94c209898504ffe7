package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	readChunkSize = 256 << 10
	// holeSize is the unit in which a copy preserves holes: the usual file system block.
	holeSize = 4 << 10
)

// useFileAt opens path, calls use and closes the file.
func (l location) useFileAt(path string, flag int, permissions fs.FileMode, use func(disk.File) error) error {
	file, err := l.OpenFile(path, flag, permissions)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (l location) checkReadable(path string) error {
	return l.useFileAt(path, os.O_RDONLY, 0, func(disk.File) error { return nil })
}

// checkUnlocked fails if another program keeps the file at path from being read or renamed.
func (l location) checkUnlocked(path string) error {
	return errors.Join(l.checkReadable(path), l.Rename(path, path))
}

// readChunks passes the first size bytes of the file at path to consume, in order. A
// chunk is short if readErr is not nil.
func (l location) readChunks(path string, size int64, consume func(chunk []byte, offset int64, readErr error) error) error {
	return l.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) error {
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

// copyFile writes and syncs a sparse copy of size bytes, and removes it after an error. It
// calls checkChunk after each read, and continues if that returns nil.
func (l location) copyFile(path, copyPath string, size int64, permissions fs.FileMode, checkChunk func(offset int64, readErr error) error) error {
	err := l.useFileAt(copyPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions, func(target disk.File) error {
		err := l.readChunks(path, size, func(chunk []byte, offset int64, readErr error) error {
			return errors.Join(writeSparse(target, chunk, offset), checkChunk(offset, readErr))
		})
		if err != nil {
			return err
		}
		return errors.Join(target.Truncate(size), target.Sync())
	})
	if err != nil {
		return errors.Join(err, ignoreNotExist(l.Remove(copyPath)))
	}
	return nil
}

// stagingFileName is the temporary name of a copy beside its target, in renameOrCopy.
const stagingFileName = DefaultStateName + "-incoming"

// renameOrCopy calls rename. If the two paths are on different drives of a pool, it durably copies the file and deletes
// oldPath instead. A crash can then leave both, or stagingFileName beside newPath.
func (l location) renameOrCopy(rename func(oldPath, newPath string) error, oldPath, newPath string, permissions fs.FileMode) error {
	if err := rename(oldPath, newPath); !errors.Is(err, disk.ErrCrossDevice) {
		return err
	}
	info, err := l.Lstat(oldPath)
	if err != nil {
		return err
	}
	stagingPath := filepath.Join(filepath.Dir(newPath), stagingFileName)
	if err := l.copyFile(oldPath, stagingPath, info.Size, permissions, func(_ int64, readErr error) error { return readErr }); err != nil {
		return err
	}
	if err := rename(stagingPath, newPath); err != nil {
		return errors.Join(err, l.removeFile(stagingPath))
	}
	if err := l.SyncDirectory(filepath.Dir(newPath)); err != nil {
		return err
	}
	if err := l.Remove(oldPath); err != nil {
		return errors.Join(err, l.removeFile(newPath))
	}
	return l.SyncDirectory(filepath.Dir(oldPath))
}

// writeSparse writes data at offset, except for its blocks of zeros.
func writeSparse(target disk.File, data []byte, offset int64) error {
	isHole := func(start int) bool {
		block := data[start:min(start+holeSize, len(data))]
		return bytes.Count(block, []byte{0}) == len(block)
	}
	for start := 0; start < len(data); start += holeSize {
		end := start
		for !isHole(end) { // The empty block at the end counts as a hole.
			end = min(end+holeSize, len(data))
		}
		if _, err := target.WriteAt(data[start:end], offset+int64(start)); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// syncIdenticalFile syncs the file at path, which info describes, if it has the bytes of
// the file at referencePath. Otherwise it returns a ConflictError.
func (l location) syncIdenticalFile(path string, info disk.Info, referencePath string, onProgress func(offset int64) error) error {
	file, err := disk.OpenForSync(l, path)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(readChunkSize, info.Size))
	err = l.readChunks(referencePath, info.Size, func(chunk []byte, offset int64, readErr error) error {
		if _, err := file.ReadAt(buffer[:len(chunk)], offset); err != nil || !bytes.HasPrefix(buffer, chunk) {
			return &ConflictError{path, info}
		}
		return cmp.Or(readErr, onProgress(offset))
	})
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// isDurableCopy reports whether two regular files have the same bytes, and syncs the first.
func (l location) isDurableCopy(copyPath, path string) bool {
	copyInfo, copyErr := l.Lstat(copyPath)
	info, err := l.Lstat(path)
	return cmp.Or(copyErr, err) == nil && (copyInfo.Type | info.Type).IsRegular() && copyInfo.Size == info.Size &&
		l.syncIdenticalFile(copyPath, copyInfo, path, func(int64) error { return nil }) == nil
}

func (l location) computeDigest(path string, size int64) (digest manifest.Digest, err error) {
	err = l.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) (err error) {
		digest, err = manifest.ComputeDigest(file, size)
		return err
	})
	return digest, err
}

// readInto returns a function that fills data from offset.
func readInto(data []byte, offset int64) func(disk.File) error {
	return func(file disk.File) error {
		_, err := file.ReadAt(data, offset)
		return err
	}
}

// listEntryPaths returns the paths of the entries of directory, or none if it is unreadable.
func (l location) listEntryPaths(directory string) []string {
	paths, _ := l.ListDirectory(directory)
	for index, name := range paths {
		paths[index] = filepath.Join(directory, name)
	}
	return paths
}

// readJSON decodes the file at path into value, and reports whether it is present, readable and intact.
func (l location) readJSON(path string, maxSize int64, value any) bool {
	isIntact, _ := l.loadJSON(path, maxSize, value)
	return isIntact
}

// loadJSON is readJSON, and also returns the error of filterTransientError.
func (l location) loadJSON(path string, maxSize int64, value any) (isIntact bool, err error) {
	data, err := disk.ReadFile(l, path, maxSize)
	return err == nil && json.Unmarshal(data, value) == nil, filterTransientError(err)
}

// filterTransientError returns err if a later read may succeed, and otherwise nil.
func filterTransientError(err error) error {
	if disk.IsMediumError(err) || disk.IsOutOfDescriptors(err) {
		return err
	}
	return nil
}

// writeJSON durably replaces the file at path, also on a full disk.
func (l location) writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteWithReserve(l, l.stateDirectory, func() error { return disk.ReplaceFile(l, path, data, 0o600) })
}
