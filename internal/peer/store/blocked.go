package store

import (
	"cmp"
	"maps"
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
)

// A file is blocked while another program, its permissions or the volume's rules for names keep it from being read or
// renamed. It keeps its state, the other files continue, and each scan tries it again.

// blockIfInaccessible returns nil if err blocks the file, and otherwise err.
func (p *pack) blockIfInaccessible(fileIndex int, err error) error {
	if !disk.IsInaccessible(err) {
		return err
	}
	p.blockFile(fileIndex)
	p.refusedPaths[p.Table.Files[fileIndex].Path] = disk.IsNameRefused(err)
	return nil
}

func (p *pack) blockFile(fileIndex int) {
	p.queued.Clear(fileIndex)
	p.stopHashing(fileIndex)
	p.verified.Clear(fileIndex)
	p.blocked[fileIndex] = p.Table.Files[fileIndex].Path
}

// blockFilesOfPiece blocks the files that await the hash of a piece which one of them keeps
// from being read.
func (p *pack) blockFilesOfPiece(piece, lockedIndex int) {
	p.markUnreadable(lockedIndex)
	for _, index := range p.ListFiles([]int{piece}) {
		if p.isHashing(index) {
			p.blockFile(index)
			p.blocked[index] = p.Table.Files[lockedIndex].Path
		}
	}
}

func (p *pack) retryBlockedFiles() {
	p.recheckUnreadableFiles()
	for index := range p.blocked {
		switch state := p.files[index].getState(); {
		case state.AwaitsCommit():
			if !p.isOccupied(index) {
				p.verified.Set(index)
			}
		case !state.AwaitsHashing():
			delete(p.blocked, index) // If it is still locked, the next removal or drain blocks it again.
		case !p.isHashing(index):
			p.queued.Set(index)
		}
	}
}

// listBlockingFiles returns Status.LockedFiles and Status.EditedFiles.
func (p *pack) listBlockingFiles(leftoverPaths []string) (locked, edited []string) {
	paths := slices.AppendSeq(append(p.listLockedOccupants(), leftoverPaths...), maps.Values(p.unreadableFiles))
	paths = append(paths, p.blockedDirectories...)
	for _, path := range sorted.Unique(slices.AppendSeq(paths, maps.Values(p.blocked))) {
		if p.occupants.IsEdit(path) {
			edited = append(edited, path)
		} else {
			locked = append(locked, path)
		}
	}
	return locked[:min(len(locked), maxRecentFiles)], edited[:min(len(edited), maxRecentFiles)]
}

// makeEmptyDirectories creates the directories that the table lists, and sets blockedDirectories.
func (p *pack) makeEmptyDirectories() (err error) {
	p.blockedDirectories = nil
	if p.makeFreeDirectories(layout.AddAncestors(p.Table.Directories)) == nil {
		return nil
	}
	for _, directory := range p.Table.Directories {
		if makeErr := p.makeFreeDirectories(layout.AddAncestors([]string{directory})); disk.IsInaccessible(makeErr) {
			p.blockedDirectories, p.refusedPaths[directory] = append(p.blockedDirectories, directory), disk.IsNameRefused(makeErr)
		} else {
			err = cmp.Or(err, makeErr)
		}
	}
	return err
}
