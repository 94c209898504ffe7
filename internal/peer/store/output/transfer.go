package output

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// incomingFileName is the temporary name of a copy from another volume.
const incomingFileName = "incoming"

// transfer moves the stored files of some directories into another.
type transfer struct {
	layout.Location // the target
	files           []transferFile
	sourcePaths     map[string]bool             // of files, since versions share final paths
	spellings       map[string]string           // the keys of sourcePaths by manifest.FoldPath
	parents         map[*layout.Layout][]string // of the final paths in each version of the target
	layouts         []*layout.Layout            // the keys of parents, in a fixed order
	directories     []string                    // whose names it may change
	writtenParents  []string                    // of the files of addRemainingFiles
	leftovers       []transferFile              // that could not be deleted from their sources
	hasHoles        bool                        // whether the target is known to support sparse files
	onProgress      func(share float64)

	totalBytes, movedBytes int64
	remainingSpace         int64 // bytes that the files not yet moved need, except retained ones
}

type transferFile struct {
	sourceDirectory        string
	sourcePath, targetPath string
	size, allocatedSize    int64
	entry                  ownership.WrittenFile // for the target's list; zero for a retained file
	isOwn                  bool                  // It is not in the source's written list, so it is copied and stays.
	permissions            fs.FileMode
	state                  filestate.State // filestate.Partial, filestate.Omitted, filestate.Retained, or filestate.Unchecked for a final path
}

// planTransfer lists the files of every stored version. It writes only a probe at probePath, in the target.
func planTransfer(sources []layout.Location, target layout.Location, probePath string) (*transfer, error) {
	t := &transfer{Location: target, sourcePaths: map[string]bool{}, spellings: map[string]string{}, parents: map[*layout.Layout][]string{}, hasHoles: fileio.SupportsHoles(target.FS, probePath)}
	var err error
	if t.layouts, err = target.ListLayouts(); err != nil {
		return nil, err
	}
	for _, source := range sources {
		hasOwnPartialFiles := FindOtherState(source) == ""
		written, err := ownership.ReadWrittenList(source)
		if err != nil {
			return nil, err
		}
		for _, to := range t.layouts {
			if err := t.addVersion(to.Relocate(source), to, written, hasOwnPartialFiles); err != nil {
				return nil, err
			}
		}
		if err := t.addRemainingFiles(source, written, hasOwnPartialFiles); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *transfer) addVersion(from, to *layout.Layout, written ownership.WrittenList, hasOwnPartialFiles bool) error {
	stored, _, err := pieces.DecodeRecordFile(from.Version)
	occupants, listErr := ownership.ReadOccupants(from.Location)
	if err := cmp.Or(fileio.IgnoreNotExist(err), listErr); err != nil {
		return err
	}
	owner, removedFiles := edits.NewDeliveries(from, stored), listSparseRemovedFiles(from, stored)
	for index, file := range from.Table.Files {
		entry := ownership.NewWrittenFile(from, index)
		exists, err := owner.HasDeliveredFile(index)
		listed, isWritten := written.FindEntry(file.Path)
		if occupants.IsLocked(file.Path) {
			exists, err = from.IsFileAtFinalPath(index)
			exists = exists && isWritten // An own file that must leave its path stays behind.
		}
		if !isWritten {
			listed = entry
		}
		if isPartial, _ := fileio.IsRegularFile(from.FS, from.GetPartialPath(index)); isPartial && !isWritten {
			exists = false // The version's file is the partial one, whose rename a power loss has undone.
		}
		if exists {
			t.parents[to] = append(t.parents[to], path.Dir(file.Path))
			err = t.addFile(from.Location, transferFile{sourcePath: from.GetFinalPath(index), targetPath: to.GetFinalPath(index), entry: listed, isOwn: !isWritten, permissions: to.GetPermissions(index), state: filestate.Unchecked})
		}
		partial := transferFile{sourcePath: from.GetPartialPath(index), targetPath: to.GetPartialPath(index), entry: entry, permissions: to.GetPermissions(index), state: filestate.Partial}
		if _, isRemoved := slices.BinarySearch(removedFiles, index); owner.IsRetired {
			partial.state, partial.entry = filestate.Retained, ownership.WrittenFile{}
		} else if isRemoved {
			partial.state = filestate.Omitted
		}
		if hasOwnPartialFiles {
			err = errors.Join(err, fileio.IgnoreNotExist(t.addFile(from.Location, partial)))
		}
		if err != nil {
			return err
		}
	}
	t.addDirectories(from)
	return nil
}

// addRemainingFiles adds the unedited written files that no version has added, unless another download uses source.
func (t *transfer) addRemainingFiles(source layout.Location, written ownership.WrittenList, isClaimed bool) (err error) {
	for _, entry := range written.ListEntries() {
		file := transferFile{sourcePath: source.GetOutputPath(entry.Path), targetPath: t.GetOutputPath(entry.Path), entry: entry, permissions: 0o666, state: filestate.Unchecked}
		if t.sourcePaths[file.sourcePath] || !isClaimed {
			continue
		}
		// A killed process may have moved an absent file without syncing.
		for _, side := range []layout.Location{source, t.Location} {
			if side.CheckDirectory(path.Dir(entry.Path)) == nil {
				t.directories = append(t.directories, side.GetOutputPath(path.Dir(entry.Path)))
			}
		}
		if unedited, readErr := ownership.FindUneditedFile(source, entry); unedited != nil || readErr != nil {
			t.writtenParents, t.directories = append(t.writtenParents, path.Dir(entry.Path)), append(t.directories, filepath.Dir(file.targetPath))
			err = errors.Join(err, t.addFile(source, file))
		}
	}
	return err
}

// listDigests returns the digests of those of files that come from source.
func listDigests(files []transferFile, source layout.Location) (digests []manifest.Digest) {
	for _, file := range files {
		if file.sourceDirectory == source.OutputDirectory {
			digests = append(digests, file.entry.Digest, file.entry.PublicDigest)
		}
	}
	return digests
}

func (t *transfer) addDirectories(side *layout.Layout) {
	t.directories = append(t.directories, side.OutputDirectory, side.GetReservedPath("."), side.PartialDirectory)
	for _, directory := range side.ListDirectories() {
		if side.CheckDirectory(directory) == nil {
			t.directories = append(t.directories, side.GetOutputPath(directory))
		}
	}
}

func (t *transfer) addFile(from layout.Location, file transferFile) error {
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
	file.sourceDirectory, file.size = from.OutputDirectory, info.Size
	switch existing, statErr := t.Lstat(file.targetPath); {
	case file.state == filestate.Retained || file.state == filestate.Omitted:
	case file.state.IsFinalized() && statErr == nil && existing.Size == file.size: // a duplicate or a conflict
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
		if err := t.FindOutput(); err != nil {
			return err
		}
		if err := errors.Join(to.MakePartialDirectory(), to.MakeDirectories(layout.AddAncestors(t.parents[to]))); err != nil {
			return err
		}
		t.addDirectories(to)
	}
	return t.MakeDirectories(layout.AddAncestors(t.writtenParents))
}

// moveFiles continues after a file that is unreadable, and then returns its error.
func (t *transfer) moveFiles(ctx context.Context, onProgress func(share float64)) (err error) {
	t.onProgress = onProgress
	var entries []ownership.WrittenFile
	for _, file := range t.files {
		if _, err := t.Lstat(file.targetPath); file.state.IsFinalized() && errors.Is(err, fs.ErrNotExist) {
			entries = append(entries, file.entry)
		}
	}
	if err := ownership.AddWrittenFiles(t.Location, entries...); err != nil {
		return err
	}
	var lockErr error
	// A killed process may have created directories and copies without syncing them.
	if err := t.syncDirectories(); err != nil {
		return err
	}
	for _, file := range t.files {
		if err := cmp.Or(t.reportProgress(ctx, 0), t.FindOutput()); err != nil {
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
	return cmp.Or(t.syncDirectories(), t.FindOutput(), lockErr)
}

func (t *transfer) syncDirectories() error {
	t.directories = sorted.Unique(t.directories)
	for _, directory := range t.directories {
		if err := t.SyncDirectory(directory); fileio.IgnoreNotExist(err) != nil {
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
	source, err := fileio.InspectFile(t.FS, file.sourcePath)
	if err != nil {
		return err
	}
	rename := t.Rename
	if file.size = source.Info.Size; file.state.IsFinalized() {
		if info, err := t.Lstat(file.targetPath); err == nil {
			if err := t.syncDuplicate(ctx, file, info); err != nil {
				return err
			}
			return t.removeSource(file, source)
		}
		rename = t.RenameExclusive
	}
	// A rename fails across volumes or for a locked file. The file is then copied, which also reports any other cause.
	requiredBytes := t.remainingSpace
	if file.isOwn {
		requiredBytes = file.allocatedSize
	} else if err := rename(file.sourcePath, file.targetPath); err == nil {
		return nil
	} else if disk.IsInaccessible(err) {
		requiredBytes = file.allocatedSize // Only this file is locked, so the others may still be renamed without a copy.
	}
	if file.state == filestate.Retained && errors.Is(t.CheckFreeSpace(requiredBytes+file.size), space.ErrNoSpace) {
		return t.removeSource(file, source)
	}
	incomingPath := t.GetReservedPath(incomingFileName)
	copyErr := t.copyToVolume(ctx, file, incomingPath, requiredBytes)
	if err := cmp.Or(source.VerifyUnchanged(t.FS), copyErr); err != nil { // The next call of MoveFiles copies an edited file again.
		return errors.Join(err, fileio.IgnoreNotExist(t.Remove(incomingPath)))
	}
	if err := fileio.RenameOrCopy(t.FS, rename, incomingPath, file.targetPath, file.permissions); err != nil {
		return err
	}
	if err := t.SyncDirectory(filepath.Dir(file.targetPath)); err != nil {
		return err
	}
	return t.removeSource(file, source)
}

// removeSource makes a file a leftover if it is locked, has changed since source was inspected, or its drive is unplugged before its
// deletion is durable. An edited leftover stays as the member's own file.
func (t *transfer) removeSource(file transferFile, source fileio.CheckedFile) error {
	if file.isOwn {
		return nil
	}
	err := source.Remove(t.FS)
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
	if err := errors.Join(fileio.IgnoreNotExist(t.Remove(copyPath)), t.CheckFreeSpace(requiredBytes)); err != nil {
		return err
	}
	return fileio.CopyFile(t.FS, file.sourcePath, copyPath, file.size, file.permissions, func(offset int64, readErr error) error {
		return cmp.Or(readErr, t.reportProgress(ctx, offset))
	})
}

// checkConflicts returns a *fileio.ConflictError if the target has a different file at a final path. It first deletes
// such a file if Pollen has written it, as it has an outdated leftover.
func (t *transfer) checkConflicts(ctx context.Context) error {
	written, err := ownership.ReadWrittenList(t.Location)
	if err != nil {
		return err
	}
	for _, file := range t.files {
		isWrittenFile := file.state.IsFinalized() && !file.isOwn
		if entry, exists := written.FindEntry(file.entry.Path); exists && isWrittenFile && entry.Digest != file.entry.Digest {
			_, _ = ownership.DeleteWrittenFiles(t.Location, []ownership.WrittenFile{entry}) // A file that stays is a conflict.
		}
		if info, err := t.Lstat(file.targetPath); err == nil && file.state.IsFinalized() {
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
		return &fileio.ConflictError{Path: file.targetPath, Info: info}
	}
	return fileio.SyncIdenticalFile(t.FS, file.targetPath, info, file.sourcePath, func(int64) error { return ctx.Err() })
}
