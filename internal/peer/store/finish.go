package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// inspectOutput creates the required directories. It reports a final path that is
// unusable, or taken by something that cannot be the pack's file.
func (p *pack) inspectOutput() error {
	if err := p.makeUsableDirectories(); err != nil {
		return err
	}
	return cmp.Or(mapFiles(p, p.OmitFilesInEmptyDirectories(p.listFilesAwaitingPaths()), func(index int) error {
		_, err := p.InspectFinalPath(index)
		return fileio.IgnoreInaccessible(fileio.IgnoreNotExist(err))
	})...)
}

// listFilesAwaitingPaths returns the selected files that lack their final paths, unless an occupant has those.
func (p *pack) listFilesAwaitingPaths() []int {
	return slices.DeleteFunc(slices.Collect(p.finalized.Missing()), func(index int) bool { return p.files[index].isOmitted() || p.isOccupied(index) })
}

// listRequiredDirectories returns the table's empty directories and those with a file that is not omitted, parents first.
func (p *pack) listRequiredDirectories() []string {
	directories := slices.Clone(p.Table.Directories)
	for index, file := range p.Table.Files {
		if !p.files[index].isOmitted() {
			directories = append(directories, path.Dir(file.Path))
		}
	}
	return layout.AddAncestors(directories)
}

// makeUsableDirectories creates the required directories. It accepts one that permissions forbid, which later
// blocks only its own files, and a regular file at the path of one that has only omitted files.
func (p *pack) makeUsableDirectories() error {
	if p.makeFreeDirectories(p.listRequiredDirectories()) == nil {
		return nil
	}
	isAbsent := map[string]bool{}
	for _, directory := range p.listRequiredDirectories() {
		if isAbsent[directory] = isAbsent[path.Dir(directory)]; isAbsent[directory] {
			continue
		}
		err := p.makeFreeDirectories([]string{directory})
		if isAbsent[directory] = err != nil; err == nil || disk.IsInaccessible(err) {
			continue
		}
		if isFile, _ := p.IsFileAt(directory); !isFile || p.needsDirectory(directory) {
			return err
		}
	}
	return nil
}

func (p *pack) needsDirectory(directory string) bool {
	for index, file := range p.Table.Files {
		if !p.files[index].isOmitted() && strings.HasPrefix(file.Path, directory+"/") {
			return true
		}
	}
	return false
}

// makeFreeDirectories is makeDirectories without the occupied ones.
func (p *pack) makeFreeDirectories(directories []string) error {
	return p.MakeDirectories(slices.DeleteFunc(directories, p.isDirectoryOccupied))
}

func (p *pack) makeParents(files ...int) error { return p.makeFreeDirectories(p.listAncestors(files)) }

// listAncestors returns the directories of files, parents first.
func (p *pack) listAncestors(files []int) []string {
	directories := make([]string, len(files))
	for position, index := range files {
		directories[position] = path.Dir(p.Table.Files[index].Path)
	}
	return layout.AddAncestors(directories)
}

// acquireFinalPaths sets Record.Owned for each file whose final path is free or, as after
// a loss of the state directory, already has the right bytes.
func (p *pack) acquireFinalPaths(files []int) error {
	directoryErr := p.makeParents(files...)
	if err := p.deferConflict(directoryErr); err != nil && !disk.IsInaccessible(err) {
		return err
	}
	var duplicates []int
	var written []ownership.WrittenFile
	isFree := mapFiles(p, files, p.isFinalPathFree)
	for position, index := range files {
		var parentErr error
		if directoryErr != nil {
			parentErr = p.makeParents(index)
		}
		if p.isOccupied(index) || parentErr != nil {
			p.blockFile(index)
			p.refusedPaths[p.Table.Files[index].Path] = disk.IsNameRefused(parentErr)
			continue
		}
		info, err := disk.Info{}, fs.ErrNotExist
		if !isFree[position] {
			info, err = p.InspectFinalPath(index)
		}
		if err == nil {
			err = fileio.SyncIdenticalFile(p.FS, p.GetFinalPath(index), info, p.GetPartialPath(index), func(int64) error { return nil })
		}
		if err == nil {
			p.files[index].duplicateInfo = info
			p.applyEvent(index, filestate.EventDuplicateFound)
			duplicates = append(duplicates, index)
		} else if errors.Is(err, fs.ErrNotExist) {
			written = append(written, ownership.NewWrittenFile(p.Layout, index))
		}
		if fileio.IgnoreNotExist(err) == nil {
			p.record.Owned.Set(index)
		} else if err := p.blockIfInaccessible(index, p.deferConflict(err, index)); err != nil {
			return err
		}
	}
	return cmp.Or(ownership.AddWrittenFiles(p.Location, written...), p.relistDuplicates(duplicates))
}

// relistDuplicates passes to p the entry of each file at a final path of files that Pollen has written, for any pack or version.
// It ends an entry for other contents, since the member has then replaced that file.
func (p *pack) relistDuplicates(files []int) error {
	if len(files) == 0 {
		return nil
	}
	list, err := ownership.ReadWrittenList(p.Location)
	var added, ended []ownership.WrittenFile
	for _, index := range files {
		file := p.Table.Files[index]
		switch entry, exists := list[manifest.FoldPath(file.Path)]; {
		case !exists || entry.NeedsConsent && entry.MayEqual(file) || !p.IsSameFile(p.GetOutputPath(entry.Path), p.GetFinalPath(index)):
		case entry.MayEqual(file):
			added = append(added, ownership.NewWrittenFile(p.Layout, index))
		default:
			ended = append(ended, entry)
		}
	}
	return cmp.Or(err, ownership.EndWrittenFiles(p.Location, ended...), ownership.AddWrittenFiles(p.Location, added...))
}

// moveFunc changes the name of a file.
type moveFunc func(partialPath, finalPath string) error

func skipMove(_, _ string) error { return nil }

// releaseFinalPath calls move to vacate a final path, and clears Record.Owned. The caller saves the record.
func (p *pack) releaseFinalPath(fileIndex int, event filestate.Event, move moveFunc) error {
	if err := p.moveFile(fileIndex, event, move); err != nil {
		return err
	}
	p.record.Owned.Clear(fileIndex)
	p.isWrittenListStale = true
	return nil
}

// moveFile calls move with the file closed, as Windows requires, and with
// piece I/O locked out. It then applies event.
func (p *pack) moveFile(fileIndex int, event filestate.Event, move moveFunc) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.moveFileLocked(fileIndex, event, move)
}

func (p *pack) moveFileLocked(fileIndex int, event filestate.Event, move moveFunc) error {
	if err := p.handles.CloseFile(fileIndex); err != nil {
		return err
	}
	if err := move(p.GetPartialPath(fileIndex), p.GetFinalPath(fileIndex)); err != nil {
		return err
	}
	p.syncedNames.Clear(fileIndex)
	p.applyEvent(fileIndex, event)
	return nil
}

// syncFinishedFiles makes the names and the metadata of the finished files durable.
func (p *pack) syncFinishedFiles() error {
	var directories []string
	for index := range p.finished.All() {
		directories = append(directories, path.Dir(p.Table.Files[index].Path))
	}
	err := errors.Join(p.compactSpool(), p.saveRecord(), edits.SyncStamps(p.Version), p.SyncDirectories(append(layout.AddAncestors(directories), "."), p.workerCount))
	p.isSynced = err == nil
	return err
}

// checkComplete sets complete once every file is finished, durably named and
// unchanged since it was hashed.
func (p *pack) checkComplete() error {
	hasEverything := p.finished.Count() == len(p.files) && p.record.Held.IsFull()
	if p.complete || !hasEverything || p.hasLockedOccupant() {
		return nil
	}
	if err := p.makeEmptyDirectories(); err != nil || len(p.blockedDirectories) > 0 {
		return err
	}
	if err := p.syncFinishedFiles(); err != nil {
		return err
	}
	if err := p.scanIntactFiles(); err != nil || p.finished.Count() < len(p.files) {
		return err
	}
	if err := p.CreateMarker(layout.CompletedMarkerName); err != nil {
		return err
	}
	p.complete = true
	p.tags.RemoveFile()
	// A directory that is not empty stays; the parent usually holds the state.
	for _, directory := range []string{p.PartialDirectory, filepath.Dir(p.PartialDirectory)} {
		if err := p.Remove(directory); fileio.IgnoreNotExist(err) != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.handles.CloseAll() // open files keep a drive from being ejected
}
