package fileio

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// holeSize is the unit in which a copy preserves holes: the usual file system block.
const holeSize = 4 << 10

// CopyFile writes and syncs a sparse copy of size bytes, and removes it after an error. It
// calls checkChunk after each read, and continues if that returns nil.
func CopyFile(fileSystem disk.FS, path, copyPath string, size int64, permissions fs.FileMode, checkChunk func(offset int64, readErr error) error) error {
	err := UseFile(fileSystem, copyPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions, func(target disk.File) error {
		err := readChunks(fileSystem, path, size, func(chunk []byte, offset int64, readErr error) error {
			return errors.Join(writeSparse(target, chunk, offset), checkChunk(offset, readErr))
		})
		if err != nil {
			return err
		}
		return errors.Join(target.Truncate(size), target.Sync())
	})
	if err != nil {
		return errors.Join(err, IgnoreNotExist(fileSystem.Remove(copyPath)))
	}
	return nil
}

// StagingFileName is the temporary name of a copy beside its target, in RenameOrCopy.
const StagingFileName = manifest.StateDirectoryName + "-incoming"

// RenameOrCopy calls rename. If the two paths are on different drives of a pool, it durably copies the file and deletes
// oldPath instead. A crash can then leave both, or StagingFileName beside newPath.
func RenameOrCopy(fileSystem disk.FS, rename func(oldPath, newPath string) error, oldPath, newPath string, permissions fs.FileMode) error {
	if err := rename(oldPath, newPath); !errors.Is(err, disk.ErrCrossDevice) {
		return err
	}
	file, err := InspectFile(fileSystem, oldPath)
	if err != nil {
		return err
	}
	return file.moveAcrossDrives(fileSystem, rename, newPath, permissions)
}

func (f CheckedFile) moveAcrossDrives(fileSystem disk.FS, rename func(oldPath, newPath string) error, newPath string, permissions fs.FileMode) error {
	stagingPath := filepath.Join(filepath.Dir(newPath), StagingFileName)
	if err := CopyFile(fileSystem, f.Path, stagingPath, f.Info.Size, permissions, func(_ int64, readErr error) error { return readErr }); err != nil {
		return err
	}
	staged, err := InspectFile(fileSystem, stagingPath)
	if err == nil {
		err = rename(stagingPath, newPath)
	}
	if err != nil {
		return errors.Join(err, RemoveFile(fileSystem, stagingPath))
	}
	if err := fileSystem.SyncDirectory(filepath.Dir(newPath)); err != nil {
		return err
	}
	if err := f.Remove(fileSystem); err != nil {
		copied, undoErr := staged.followRename(fileSystem, newPath)
		if undoErr == nil && !errors.Is(err, fs.ErrNotExist) { // Without the original, the copy is the only one.
			undoErr = errors.Join(copied.Remove(fileSystem), fileSystem.SyncDirectory(filepath.Dir(newPath)))
		}
		return errors.Join(err, undoErr)
	}
	return fileSystem.SyncDirectory(filepath.Dir(f.Path))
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

// SyncIdenticalFile syncs the file at path, which info describes, if it has the bytes of
// the file at referencePath. Otherwise it returns a ConflictError.
func SyncIdenticalFile(fileSystem disk.FS, path string, info disk.Info, referencePath string, onProgress func(offset int64) error) error {
	file, err := disk.OpenForSync(fileSystem, path)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(readChunkSize, info.Size))
	err = readChunks(fileSystem, referencePath, info.Size, func(chunk []byte, offset int64, readErr error) error {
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

// IsDurableCopy reports whether two regular files have the same bytes, and syncs the first.
func IsDurableCopy(fileSystem disk.FS, copyPath, path string) bool {
	copyInfo, copyErr := fileSystem.Lstat(copyPath)
	info, err := fileSystem.Lstat(path)
	areRegular := cmp.Or(copyErr, err) == nil && (copyInfo.Type | info.Type).IsRegular()
	return areRegular && copyInfo.Size == info.Size &&
		SyncIdenticalFile(fileSystem, copyPath, copyInfo, path, func(int64) error { return nil }) == nil
}
