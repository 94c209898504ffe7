package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// incomingFileName is the temporary name of a copy from another volume.
const incomingFileName = "incoming"

// transfer moves the stored files of some directories into another.
type transfer struct {
	location       // the target
	files          []transferFile
	sourcePaths    map[string]bool      // of files, since versions share final paths
	spellings      map[string]string    // the keys of sourcePaths by manifest.FoldPath
	parents        map[*layout][]string // of the final paths in each version of the target
	layouts        []*layout            // the keys of parents, in a fixed order
	directories    []string             // whose names it may change
	writtenParents []string             // of the files of addRemainingFiles
	leftovers      []transferFile       // that could not be deleted from their sources
	hasHoles       bool                 // whether the target is known to support sparse files
	onProgress     func(share float64)

	totalBytes, movedBytes int64
	remainingSpace         int64 // bytes that the files not yet moved need, except retained ones
}

type transferFile struct {
	sourceDirectory        string
	sourcePath, targetPath string
	size, allocatedSize    int64
	entry                  writtenFile // for the target's list; zero for a retained file
	isOwn                  bool        // It is not in the source's written list, so it is copied and stays.
	permissions            fs.FileMode
	state                  fileState // statePartial, stateOmitted, stateRetained, or stateUnchecked for a final path
}

// planTransfer lists the files of every stored version. It writes only a probe at probePath, in the target.
func planTransfer(sources []location, target location, probePath string) (*transfer, error) {
	t := &transfer{location: target, sourcePaths: map[string]bool{}, spellings: map[string]string{}, parents: map[*layout][]string{}, hasHoles: target.supportsHolesAt(probePath)}
	var err error
	if t.layouts, err = target.listLayouts(); err != nil {
		return nil, err
	}
	for _, source := range sources {
		hasOwnPartialFiles := source.findOtherState() == ""
		written, err := source.readWrittenList()
		if err != nil {
			return nil, err
		}
		for _, to := range t.layouts {
			if err := t.addVersion(to.relocate(source), to, written, hasOwnPartialFiles); err != nil {
				return nil, err
			}
		}
		if err := t.addRemainingFiles(source, written, hasOwnPartialFiles); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *transfer) addVersion(from, to *layout, written writtenList, hasOwnPartialFiles bool) error {
	stored, _, err := from.decodeRecordFile()
	if ignoreNotExist(err) != nil {
		return err
	}
	owner, occupants, removedFiles := from.newOwnership(stored), from.readOccupants(), from.listSparseRemovedFiles(stored)
	for index, file := range from.table.Files {
		entry := from.newWrittenFile(index)
		exists, err := owner.hasDeliveredFile(index)
		listed, isWritten := written.findEntry(file.Path)
		if occupants.isLocked(file.Path) {
			exists, err = from.isFileAtFinalPath(index)
			exists = exists && isWritten // An own file that must leave its path stays behind.
		}
		if !isWritten {
			listed = entry
		}
		if isPartial, _ := from.isRegularFile(from.getPartialPath(index)); isPartial && !isWritten {
			exists = false // The version's file is the partial one, whose rename a power loss has undone.
		}
		if exists {
			t.parents[to] = append(t.parents[to], path.Dir(file.Path))
			err = t.addFile(from.location, transferFile{sourcePath: from.getFinalPath(index), targetPath: to.getFinalPath(index), entry: listed, isOwn: !isWritten, permissions: to.getPermissions(index), state: stateUnchecked})
		}
		partial := transferFile{sourcePath: from.getPartialPath(index), targetPath: to.getPartialPath(index), entry: entry, permissions: to.getPermissions(index), state: statePartial}
		if _, isRemoved := slices.BinarySearch(removedFiles, index); owner.isRetired {
			partial.state, partial.entry = stateRetained, writtenFile{}
		} else if isRemoved {
			partial.state = stateOmitted
		}
		if hasOwnPartialFiles {
			err = errors.Join(err, ignoreNotExist(t.addFile(from.location, partial)))
		}
		if err != nil {
			return err
		}
	}
	t.addDirectories(from)
	return nil
}

// addRemainingFiles adds the unedited written files that no version has added, unless another download uses source.
func (t *transfer) addRemainingFiles(source location, written writtenList, isClaimed bool) (err error) {
	for _, entry := range written.listEntries() {
		file := transferFile{sourcePath: source.getOutputPath(entry.Path), targetPath: t.getOutputPath(entry.Path), entry: entry, permissions: 0o666, state: stateUnchecked}
		if t.sourcePaths[file.sourcePath] || !isClaimed {
			continue
		}
		// A killed process may have moved an absent file without syncing.
		for _, side := range []location{source, t.location} {
			if side.checkDirectory(path.Dir(entry.Path)) == nil {
				t.directories = append(t.directories, side.getOutputPath(path.Dir(entry.Path)))
			}
		}
		if isAsWritten, readErr := source.isAsWritten(entry); isAsWritten || readErr != nil {
			t.writtenParents, t.directories = append(t.writtenParents, path.Dir(entry.Path)), append(t.directories, filepath.Dir(file.targetPath))
			err = errors.Join(err, t.addFile(source, file))
		}
	}
	return err
}

// listDigests returns the digests of those of files that come from source.
func listDigests(files []transferFile, source location) (digests []manifest.Digest) {
	for _, file := range files {
		if file.sourceDirectory == source.outputDirectory {
			digests = append(digests, file.entry.Digest, file.entry.PublicDigest)
		}
	}
	return digests
}

func (t *transfer) addDirectories(side *layout) {
	t.directories = append(t.directories, side.outputDirectory, side.getReservedPath("."), side.partialDirectory)
	for _, directory := range side.listDirectories() {
		if side.checkDirectory(directory) == nil {
			t.directories = append(t.directories, side.getOutputPath(directory))
		}
	}
}

func (t *transfer) addFile(from location, file transferFile) error {
	info, err := t.Lstat(file.sourcePath)
	if err != nil || t.sourcePaths[file.sourcePath] {
		return err
	}
	// On a case-insensitive file system, the path from before a correction of its letter case still leads to the file.
	foldedPath := manifest.FoldPath(file.sourcePath)
	if otherPath, exists := t.spellings[foldedPath]; exists && t.IsSameFile(otherPath, file.sourcePath) {
		return nil
	}
	t.sourcePaths[file.sourcePath], t.spellings[foldedPath] = true, file.sourcePath
	file.sourceDirectory, file.size = from.outputDirectory, info.Size
	switch existing, statErr := t.Lstat(file.targetPath); {
	case file.state == stateRetained || file.state == stateOmitted:
	case file.state.isFinalized() && statErr == nil && existing.Size == file.size: // a duplicate or a conflict
	case t.hasHoles:
		file.allocatedSize, err = t.AllocatedSize(file.sourcePath)
	default:
		file.allocatedSize = file.size
	}
	t.files = append(t.files, file)
	t.totalBytes += file.size
	t.remainingSpace += file.allocatedSize
	return err
}

// makeDirectories creates the directories of the files in the target.
func (t *transfer) makeDirectories() error {
	for _, to := range t.layouts {
		if err := t.findOutput(); err != nil {
			return err
		}
		if err := errors.Join(to.makePartialDirectory(), to.makeDirectories(addAncestors(t.parents[to]))); err != nil {
			return err
		}
		t.addDirectories(to)
	}
	return t.location.makeDirectories(addAncestors(t.writtenParents))
}

// moveFiles continues after a file that is unreadable, and then returns its error.
func (t *transfer) moveFiles(ctx context.Context, onProgress func(share float64)) (err error) {
	t.onProgress = onProgress
	var entries []writtenFile
	for _, file := range t.files {
		if _, err := t.Lstat(file.targetPath); file.state.isFinalized() && errors.Is(err, fs.ErrNotExist) {
			entries = append(entries, file.entry)
		}
	}
	if err := t.addWrittenFiles(entries...); err != nil {
		return err
	}
	var lockErr error
	// A killed process may have created directories and copies without syncing them.
	if err := t.syncDirectories(); err != nil {
		return err
	}
	for _, file := range t.files {
		if err := cmp.Or(t.reportProgress(ctx, 0), t.findOutput()); err != nil {
			return err
		}
		if err := t.moveFile(ctx, file); disk.IsInaccessible(err) {
			lockErr = cmp.Or(lockErr, err)
		} else if err != nil {
			return err
		}
		t.movedBytes += file.size
		t.remainingSpace -= file.allocatedSize
	}
	return cmp.Or(t.syncDirectories(), t.findOutput(), lockErr)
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
			return t.removeSource(file)
		}
		rename = t.RenameExclusive
	}
	// After a failure the volumes differ or the file is locked, or else the copy fails with the cause.
	requiredBytes := t.remainingSpace
	if file.isOwn {
		requiredBytes = file.allocatedSize
	} else if err := rename(file.sourcePath, file.targetPath); err == nil {
		return nil
	} else if disk.IsInaccessible(err) {
		requiredBytes = file.allocatedSize // The other files may need no copy.
	}
	if file.state == stateRetained && errors.Is(t.checkFreeSpace(requiredBytes+file.size), ErrNoSpace) {
		return t.removeSource(file)
	}
	incomingPath := t.getReservedPath(incomingFileName)
	if err := t.copyToVolume(ctx, file, incomingPath, requiredBytes); err != nil {
		return err
	}
	if err := t.renameOrCopy(rename, incomingPath, file.targetPath, file.permissions); err != nil {
		return err
	}
	if err := t.SyncDirectory(filepath.Dir(file.targetPath)); err != nil {
		return err
	}
	return t.removeSource(file)
}

// removeSource makes a file a leftover if it is locked, or its drive is unplugged before its deletion is durable.
func (t *transfer) removeSource(file transferFile) error {
	if file.isOwn {
		return nil
	}
	err := t.Remove(file.sourcePath)
	if err == nil {
		err = t.SyncDirectory(filepath.Dir(file.sourcePath))
	}
	if !disk.IsInaccessible(err) && !disk.IsReadOnly(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.leftovers = append(t.leftovers, file)
	return nil
}

// copyToVolume writes and syncs a sparse copy, if requiredBytes are free.
func (t *transfer) copyToVolume(ctx context.Context, file transferFile, copyPath string, requiredBytes int64) error {
	if err := errors.Join(ignoreNotExist(t.Remove(copyPath)), t.checkFreeSpace(requiredBytes)); err != nil {
		return err
	}
	return t.copyFile(file.sourcePath, copyPath, file.size, file.permissions, func(offset int64, readErr error) error {
		return cmp.Or(readErr, t.reportProgress(ctx, offset))
	})
}

// checkConflicts returns a *ConflictError if the target has a different file at a final path. It first deletes
// such a file if Pollen has written it, as it has an outdated leftover.
func (t *transfer) checkConflicts(ctx context.Context) error {
	written, err := t.readWrittenList()
	if err != nil {
		return err
	}
	for _, file := range t.files {
		if entry, exists := written.findEntry(file.entry.Path); exists && file.state.isFinalized() && entry.Digest != file.entry.Digest && !file.isOwn {
			_, _ = t.deleteWrittenFiles([]writtenFile{entry}) // A file that stays is a conflict.
		}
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
