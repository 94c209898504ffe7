package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"path/filepath"

	"pollen/internal/platform/disk"
)

// incomingFileName is the temporary name of a copy from another volume.
const incomingFileName = "incoming"

// transfer moves the stored files of some directories into another.
type transfer struct {
	location    // the target
	files       []transferFile
	sourcePaths map[string]bool // of files, since versions share final paths
	directories []string        // whose names it may change
	onProgress  func(share float64)

	totalBytes, movedBytes int64
	remainingSpace         int64 // bytes that the files not yet moved occupy, except retained ones
}

type transferFile struct {
	sourcePath, targetPath string
	size, allocatedSize    int64
	permissions            fs.FileMode
	state                  fileState // statePartial, stateRetained, or stateUnchecked for a final path
}

// planTransfer lists the files of every stored version, and creates their directories in target.
func planTransfer(sources []location, target location, onProgress func(share float64)) (*transfer, error) {
	t := &transfer{location: target, sourcePaths: map[string]bool{}, onProgress: onProgress}
	targetLayouts, err := target.listLayouts()
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		sourceLayouts, err := source.listLayouts()
		for index, from := range sourceLayouts {
			err = errors.Join(err, t.addVersion(from, targetLayouts[index]))
		}
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *transfer) addVersion(from, to *layout) error {
	var parents []string
	partialState := statePartial
	if from.isRetired() {
		partialState = stateRetained
	}
	for index, file := range from.table.Files {
		exists, err := from.isFileAtFinalPath(index)
		if exists {
			parents = append(parents, path.Dir(file.Path))
			err = t.addFile(transferFile{sourcePath: from.getFinalPath(index), targetPath: to.getFinalPath(index), permissions: to.getPermissions(index), state: stateUnchecked})
		}
		partial := transferFile{sourcePath: from.getPartialPath(index), targetPath: to.getPartialPath(index), permissions: to.getPermissions(index), state: partialState}
		if err := errors.Join(err, ignoreNotExist(t.addFile(partial))); err != nil {
			return err
		}
	}
	if err := errors.Join(to.makePartialDirectory(), to.makeDirectories(addAncestors(parents))); err != nil {
		return err
	}
	for _, side := range []*layout{from, to} {
		t.directories = append(t.directories, side.outputDirectory, side.getReservedPath("."), side.partialDirectory)
		for _, directory := range side.listDirectories() {
			if side.checkDirectory(directory) == nil {
				t.directories = append(t.directories, side.getOutputPath(directory))
			}
		}
	}
	return nil
}

func (t *transfer) addFile(file transferFile) error {
	info, err := t.Lstat(file.sourcePath)
	if err != nil || t.sourcePaths[file.sourcePath] {
		return err
	}
	t.sourcePaths[file.sourcePath] = true
	file.size = info.Size
	if file.state != stateRetained {
		file.allocatedSize, err = t.AllocatedSize(file.sourcePath)
	}
	t.files = append(t.files, file)
	t.totalBytes += file.size
	t.remainingSpace += file.allocatedSize
	return err
}

func (t *transfer) moveFiles(ctx context.Context) error {
	// A killed process may have created directories and copies without syncing them.
	if err := t.syncDirectories(); err != nil {
		return err
	}
	for _, file := range t.files {
		if err := t.reportProgress(ctx, 0); err != nil {
			return err
		}
		if err := t.moveFile(ctx, file); err != nil {
			return err
		}
		t.movedBytes += file.size
		t.remainingSpace -= file.allocatedSize
	}
	return t.syncDirectories()
}

func (t *transfer) syncDirectories() error {
	t.directories = sortUnique(t.directories)
	for _, directory := range t.directories {
		if err := t.SyncDirectory(directory); ignoreNotExist(err) != nil {
			return err
		}
	}
	return nil
}

// reportProgress takes the offset in the current file, and fails once ctx is done.
func (t *transfer) reportProgress(ctx context.Context, offset int64) error {
	t.onProgress(float64(t.movedBytes+offset) / float64(max(1, t.totalBytes)))
	return ctx.Err()
}

// moveFile replaces a partial file in the target, but never a file at its final path.
func (t *transfer) moveFile(ctx context.Context, file transferFile) error {
	rename := t.Rename
	if file.state.isFinalized() {
		if info, err := t.Lstat(file.targetPath); err == nil {
			if err := t.syncDuplicate(ctx, file, info); err != nil {
				return err
			}
			return t.Remove(file.sourcePath)
		}
		rename = t.RenameExclusive
	}
	if rename(file.sourcePath, file.targetPath) == nil {
		return nil
	}
	// The volumes differ, or else the copy fails with the cause.
	if file.state == stateRetained && errors.Is(t.checkFreeSpace(t.remainingSpace+file.size), ErrNoSpace) {
		return t.Remove(file.sourcePath)
	}
	incomingPath := t.getReservedPath(incomingFileName)
	if err := t.copyToVolume(ctx, file, incomingPath); err != nil {
		return err
	}
	if err := rename(incomingPath, file.targetPath); err != nil {
		return err
	}
	if err := t.SyncDirectory(filepath.Dir(file.targetPath)); err != nil {
		return err
	}
	return t.Remove(file.sourcePath)
}

// copyToVolume writes and syncs a sparse copy, if all remaining files fit.
func (t *transfer) copyToVolume(ctx context.Context, file transferFile, copyPath string) error {
	if err := errors.Join(ignoreNotExist(t.Remove(copyPath)), t.checkFreeSpace(t.remainingSpace)); err != nil {
		return err
	}
	return t.copyFile(file.sourcePath, copyPath, file.size, file.permissions, func(offset int64, readErr error) error {
		return cmp.Or(readErr, t.reportProgress(ctx, offset))
	})
}

// checkConflicts returns a *ConflictError if the target has a different file at a final path.
func (t *transfer) checkConflicts(ctx context.Context) error {
	for _, file := range t.files {
		if info, err := t.Lstat(file.targetPath); err == nil && file.state.isFinalized() {
			if err := t.syncDuplicate(ctx, file, info); err != nil {
				return err
			}
		}
	}
	return nil
}

// syncDuplicate requires that the target, described by info, has the bytes of the source.
func (t *transfer) syncDuplicate(ctx context.Context, file transferFile, info disk.Info) error {
	if !info.Type.IsRegular() || info.Size != file.size {
		return &ConflictError{file.targetPath, info}
	}
	return t.syncIdenticalFile(file.targetPath, info, file.sourcePath, func(int64) error { return ctx.Err() })
}
