package store

import (
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
)

const (
	// minWorkerFileCount is the least number of files whose system calls are worth waking another thread.
	minWorkerFileCount = 32
	// lockedRenameCount is the number of renames for which piece I/O waits at once.
	lockedRenameCount = 64
	// maxFinalizedGroupSize is the number of files that are renamed before their edits.Stamp is written.
	maxFinalizedGroupSize = 2048
)

// mapFiles returns the result of get for each of files. Its calls are concurrent if there are many, even
// on one core, because each can wait for a network share.
func mapFiles[T any](p *pack, files []int, get func(fileIndex int) T) []T {
	results, workerCount := make([]T, len(files)), min(p.workerCount, 1+len(files)/minWorkerFileCount)
	_ = parallel.Run(disk.LimitOpenFiles(workerCount), len(files), func(_, position int) error {
		results[position] = get(files[position])
		return nil
	})
	return results
}

// finalizeVerifiedFiles renames the files that the last commit marked as owned to their final paths.
func (p *pack) finalizeVerifiedFiles() error {
	files := slices.Collect(p.verified.All())
	hasDuplicate := slices.ContainsFunc(files, func(index int) bool { return p.files[index].getState() == filestate.Duplicate })
	groupSize := maxFinalizedGroupSize
	if !p.HasDigests() { // Only its edits.Stamp tells such a file from an edit, so a kill may leave only one without it.
		groupSize = 1
	}
	for group := range slices.Chunk(files, groupSize) {
		if err := p.finalizeGroup(group); err != nil {
			return err
		}
	}
	isRecordStale := false
	for _, index := range files {
		if !p.files[index].isFinalized() {
			p.record.Owned.Clear(index)
			isRecordStale, p.isWrittenListStale = true, true
		}
	}
	if hasDuplicate { // Its partial file has been deleted.
		if err := p.SyncDirectory(p.PartialDirectory); err != nil {
			return err
		}
	}
	if isRecordStale {
		return p.saveRecord()
	}
	return nil
}

func (p *pack) finalizeGroup(files []int) error {
	var unchanged []int
	for position, isUnchanged := range mapFiles(p, files, p.isUnchanged) {
		if isUnchanged {
			unchanged = append(unchanged, files[position])
		} else {
			p.applyEvent(files[position], filestate.EventModified)
		}
	}
	verifiedInfos := make(map[int]disk.Info, len(files))
	for chunk := range slices.Chunk(unchanged, lockedRenameCount) {
		if err := p.renameVerifiedFiles(chunk, verifiedInfos); err != nil {
			return err
		}
	}
	return p.confirmRenamedFiles(slices.DeleteFunc(unchanged, func(index int) bool { return !p.finished.Has(index) }), verifiedInfos)
}

// renameVerifiedFiles adds to verifiedInfos what each file at its final path must match, unless it is a duplicate that has changed.
func (p *pack) renameVerifiedFiles(files []int, verifiedInfos map[int]disk.Info) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	for _, index := range files {
		file := &p.files[index]
		err := p.moveFileLocked(index, filestate.EventFinalized, func(partialPath, finalPath string) error {
			if file.getState() != filestate.Duplicate {
				verifiedInfos[index] = file.info
				return fileio.RenameOrCopy(p.FS, p.RenameExclusive, partialPath, finalPath, p.GetPermissions(index))
			}
			if info, _ := p.Lstat(finalPath); info == file.duplicateInfo { // zero after an error
				verifiedInfos[index] = info
			}
			if p.Table.Files[index].Executable {
				_ = p.SetExecutable(finalPath, true) // FAT volumes have no such permission
			}
			return p.Remove(partialPath)
		})
		if err := p.blockIfInaccessible(index, err); err != nil {
			return err
		}
	}
	return nil
}

// confirmRenamedFiles reads the metadata of files again, since a rename sets the change time.
func (p *pack) confirmRenamedFiles(files []int, verifiedInfos map[int]disk.Info) error {
	var unchanged []int
	for position, err := range mapFiles(p, files, p.readFileInfo) {
		index := files[position]
		actual := p.files[index].info
		switch verified, exists := verifiedInfos[index]; {
		case err != nil:
			if err := p.blockIfInaccessible(index, err); err != nil {
				return err
			}
		case !exists || actual.Size != verified.Size || actual.Modified != verified.Modified:
			p.applyEvent(index, filestate.EventModified)
		default:
			unchanged = append(unchanged, index)
		}
	}
	return p.recordFinishedFiles(unchanged...)
}

// recordFinishedFiles notes the ownership and the metadata of ascending files in filestate.Finished.
func (p *pack) recordFinishedFiles(files ...int) error {
	err := p.saveStamps(files)
	for _, index := range files {
		p.record.Owned.Set(index)
		p.hashedFiles[p.Table.Files[index].Path] = hashedFile{p.files[index].stamp, edits.FindEdges(p.GetFile(index))}
	}
	return err
}
