package store

import (
	"errors"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

const (
	// answerTimeout is how long a removal waits for the answers to earlier requests, which
	// may name any piece that was offered then.
	answerTimeout = time.Minute
	// settlementTimeout is how long a removal keeps the pieces that open swaps owe. A partner
	// may never return, and one that returns later writes off at most two pieces.
	settlementTimeout = 5 * time.Minute
	// edgePieceCount is the most pieces that a file shares with others.
	edgePieceCount = 2

	// Empty files in a version's directory. The first exists once the version has been
	// complete, the second while partial files may have the bytes of deleted pieces.
	completedMarkerName = "completed"
	trimmingMarkerName  = "trimming"
)

// removeFiles deletes the files with PreferRemove. Each becomes a partial file again, and
// keeps only the pieces that it shares with another file or that a partner is owed.
func (s *Store) removeFiles() error {
	selection := s.Selection()
	if !s.isRemovalDue || s.pack == nil || len(selection.skippedFiles)+len(selection.takedowns.Digests) == 0 {
		return nil
	}
	s.isRemovalDue = false
	unwritable, err := s.pack.releaseRemovedFiles()
	if err != nil {
		return err
	}
	s.publishStatus(nil)
	if err := s.deleteUnownedFiles(selection); err != nil {
		return err
	}
	s.pack.markRemovedFiles(selection.takedowns)
	s.spoolOwedPieces()
	if err := s.trimRetainedFiles(selection); err != nil {
		return err
	}
	pieces, isKnown := s.listDeletablePieces(selection, unwritable)
	if !isKnown {
		return nil
	}
	if files := s.listUntrimmedFiles(selection, pieces, unwritable); len(files) > 0 {
		if err := s.deletePieces(pieces, files, unwritable); err != nil {
			return err
		}
		if s.removedSelection = selection; s.shortage != nil {
			return s.checkOutput()
		}
	}
	return s.confirmTakedowns(selection)
}

// listUntrimmedFiles returns unwritable, the files of pieces and, once for each selection, every
// removed file, since a crash or a correction can leave it with bytes of no held piece.
func (s *Store) listUntrimmedFiles(selection *Selection, pieces, unwritable []int) []int {
	files := append(s.pack.listFiles(pieces), unwritable...)
	for index, preference := range selection.preferences {
		if preference == PreferRemove && s.removedSelection != selection {
			files = append(files, index)
		}
	}
	return sortUnique(files)
}

// deletePieces withdraws pieces and trims files. Of the finalized ones, it trims only those in unwritable.
func (s *Store) deletePieces(pieces, files, unwritable []int) error {
	if err := errors.Join(s.pack.makePartialDirectory(), s.version.createMarker(trimmingMarkerName)); err != nil {
		return err
	}
	s.recordPieces(trace.PieceRemoved, pieces) // before a crash can interrupt the withdrawal
	if err := s.withdrawPieces(pieces); err != nil {
		s.announceWithdrawn(pieces) // The record may have changed. The next load restores any that it still has.
		return err
	}
	for _, index := range files {
		if s.pack.files[index].isFinalized() && !slices.Contains(unwritable, index) {
			continue
		}
		if err := s.pack.blockIfInaccessible(index, s.trimRemovedFile(index)); err != nil {
			return err
		}
	}
	if err := errors.Join(s.pack.commitRemoval(unwritable), s.pack.compactSpool()); err != nil {
		return err
	}
	return s.version.removeFile(s.version.getStatePath(trimmingMarkerName))
}

// releaseRemovedFiles durably moves the removed files to their partial paths, if they are as
// they were last verified. It returns those that cannot become partial files, because they
// are read-only, have another hard link, are on another drive of a pool, or must stay.
func (p *pack) releaseRemovedFiles() (unwritable []int, err error) {
	var released []int
	readWrittenList := sync.OnceValues(p.readWrittenList)
	for index := range p.files {
		if file := &p.files[index]; file.preference != PreferRemove || !file.isFinalized() || !p.isAsDelivered(index) {
			continue
		}
		if err := p.makePartialDirectory(); err != nil {
			return nil, err
		}
		written, err := readWrittenList()
		if err != nil {
			return nil, err
		}
		if p.files[index].mustStay = !written.hasFile(p.getFile(index)); p.files[index].mustStay {
			unwritable = append(unwritable, index)
			continue
		}
		isWritable, err := p.isWritableInPlace(p.getFinalPath(index))
		if err == nil && !isWritable {
			if err = p.checkRemovable(p.getFinalPath(index)); err == nil {
				unwritable = append(unwritable, index)
			}
		} else if err == nil {
			released = append(released, index)
			err = p.releaseFinalPath(index, eventRemoved, func(partialPath, finalPath string) error { return p.Rename(finalPath, partialPath) })
		}
		if errors.Is(err, disk.ErrCrossDevice) {
			unwritable, err = append(unwritable, index), nil
		}
		if err := p.blockIfInaccessible(index, err); err != nil {
			return nil, err
		}
	}
	if len(released) == 0 {
		return unwritable, nil
	}
	return unwritable, p.commitRemoval(released)
}

// deleteUnownedFiles deletes the pack's written files that are taken down or removed, but are not the current version's:
// it does not have them, or has not imported them. It sets deletedSelection once none is left.
func (s *Store) deleteUnownedFiles(selection *Selection) error {
	if s.deletedSelection == selection && !s.pack.isWrittenListStale {
		return nil
	}
	p := s.pack
	written, err := p.readWrittenList()
	if err != nil {
		return err
	}
	s.deletedSelection = selection
	_, err = p.deleteWrittenFiles(slices.DeleteFunc(written.listEntries(), func(entry writtenFile) bool {
		index, exists := p.findFile(entry.Path)
		_, isOccupant := p.occupants[entry.Path]
		isRemoved := exists && !isOccupant && p.files[index].preference == PreferRemove && entry.mayEqual(p.table.Files[index])
		return entry.PackName != p.packName || exists && p.files[index].isFinalized() || !isRemoved && !entry.isTakenDown(selection.takedowns)
	}))
	if err != nil {
		s.deletedSelection = nil // The next scan repeats it.
	}
	return nil
}

// checkRemovable also detects an immutable file, which POSIX lets checkUnlocked rename to
// itself. Opening one for writing fails with EPERM, and a read-only one with EACCES.
func (l location) checkRemovable(path string) error {
	if err := l.useFileAt(path, os.O_RDWR, 0, func(disk.File) error { return nil }); errors.Is(err, syscall.EPERM) {
		return err
	}
	return l.checkUnlocked(path)
}

// markRemovedFiles keeps a later PreferSkip from restoring files as delivered ones.
func (p *pack) markRemovedFiles(takedowns Takedowns) {
	for index := range p.files {
		file := &p.files[index]
		if file.preference != PreferRemove || !file.isOmitted() || file.metadata.Size == removedSize {
			continue
		}
		if p.isLockedAtFormerPath(index) && !takedowns.contains(p.table.Files[index]) {
			continue // It is still in the output directory, so the member can undo the removal.
		}
		_ = p.writeMetadata(index, verifiedMetadata{Size: removedSize}) // A full disk must not stop the removal.
	}
}

// commitRemoval syncs the partial directory, the directories that files have left, and then the record.
func (p *pack) commitRemoval(files []int) error {
	var directories []string
	for _, index := range files {
		directories = append(directories, path.Dir(p.table.Files[index].Path))
	}
	if err := errors.Join(p.SyncDirectory(p.partialDirectory), p.syncDirectories(sortUnique(directories), p.workerCount)); err != nil {
		return err
	}
	return p.saveRecord()
}

// isAsDelivered reports whether a finalized file is known to have no edit. One that lacks a skipped
// piece is never hashed, so it is judged by its digest once its metadata has changed, as in a move.
func (p *pack) isAsDelivered(fileIndex int) bool {
	file := &p.files[fileIndex]
	info, err := p.Lstat(p.getFinalPath(fileIndex))
	switch {
	case disk.IsInaccessible(err):
		p.blockFile(fileIndex)
		return false
	case err != nil || info == file.editInfo:
		return false
	case file.metadata.matchesInfo(info):
		return info.HasChangeTime() || p.confirmContents(fileIndex, info)
	case !file.getState().isIdle() && !p.isBlockedByNeighbour(fileIndex):
		return false
	}
	switch isCurrent, err := p.hasCurrentContents(p.table.Files[fileIndex].Path); {
	case err != nil || disk.IsInaccessible(p.checkReadable(p.getFinalPath(fileIndex))):
		p.blockFile(fileIndex)
		return false
	case isCurrent:
		return true
	}
	outdated, err := p.findOutdatedFile(fileIndex)
	if outdated == nil && err == nil {
		file.editInfo = info
	}
	return outdated != nil
}

// confirmContents is isAsDelivered by reading a file whose metadata, info, could hide an edit.
func (p *pack) confirmContents(fileIndex int, info disk.Info) bool {
	if disk.IsInaccessible(p.checkUnlocked(p.getFinalPath(fileIndex))) {
		p.blockFile(fileIndex)
		return false
	}
	switch isCurrent, err := p.hasCurrentContents(p.table.Files[fileIndex].Path); {
	case err != nil:
		p.blockFile(fileIndex)
		return false
	case isCurrent:
		return true
	}
	p.files[fileIndex].editInfo = info
	p.applyEvent(fileIndex, eventModified)
	return false
}

// listDeletablePieces returns the held pieces of selection.Removed that no partner may ask
// for, and that no edited file has. They are not known while an answer is awaited.
func (s *Store) listDeletablePieces(selection *Selection, unwritable []int) (pieces []int, isKnown bool) {
	isKept := func(fileIndex int) bool {
		return s.pack.files[fileIndex].isFinalized() && !slices.Contains(unwritable, fileIndex)
	}
	pieces = slices.DeleteFunc(slices.Collect(selection.Removed.All()), func(piece int) bool {
		return !s.pack.record.held.Has(piece) || slices.ContainsFunc(s.pack.listFiles([]int{piece}), isKept)
	})
	if len(pieces) == 0 {
		return nil, true
	}
	owed, awaitsAnswer := s.findOwedPieces(s.config.Header)
	return slices.DeleteFunc(pieces, owed.Has), !awaitsAnswer && !s.awaitsSupersededAnswer()
}

// awaitsSupersededAnswer reports whether, within answerTimeout, an answer may still name a piece of a
// superseded version. The bytes of that piece can be in a file of any version.
func (s *Store) awaitsSupersededAnswer() bool {
	return s.config.HasUnansweredRequest != nil && time.Since(s.Selection().created) < answerTimeout &&
		slices.ContainsFunc(s.superseded, func(older *version) bool { return s.config.HasUnansweredRequest(older.header) })
}

// findOwedPieces is Config.FindOwedPieces, limited by answerTimeout and settlementTimeout.
func (s *Store) findOwedPieces(header manifest.Header) (owed *bitmap.Bitmap, awaitsAnswer bool) {
	age := time.Since(s.Selection().created)
	if age >= settlementTimeout {
		return bitmap.New(header.PieceCount()), false
	}
	owed, awaitsAnswer = s.config.FindOwedPieces(header)
	return owed, awaitsAnswer && age < answerTimeout
}

// trimRemovedFile reduces a file to its accepted pieces, with piece I/O locked out.
func (s *Store) trimRemovedFile(fileIndex int) error {
	p, distant := s.pack, s.pack.readDistantPieces(fileIndex)
	spoolDistantPieces := func() (err error) {
		for _, piece := range distant {
			err = errors.Join(err, p.spoolExtent(piece.extent, piece.data), p.spool.file.Sync())
		}
		return err
	}
	return p.releaseFinalPath(fileIndex, eventRemoved, func(_, _ string) error {
		s.mutex.Lock()
		kept := s.accepted.Union(p.record.held)
		s.mutex.Unlock()
		for _, extent := range p.spooled.listExtents() {
			if extent.FileIndex == fileIndex {
				kept.Clear(p.findPiece(extent))
			}
		}
		for _, piece := range distant {
			kept.Clear(p.findPiece(piece.extent))
		}
		spoolErr := spoolDistantPieces()
		if spoolErr != nil && !disk.IsFull(spoolErr) {
			return spoolErr
		}
		trimFile := p.trimFile
		if p.files[fileIndex].isFinalized() && p.files[fileIndex].mustStay {
			trimFile = p.copyKeptRanges
		}
		err := trimFile(p.getCurrentPath(fileIndex), fileIndex, kept)
		if err == nil && spoolErr != nil {
			err = spoolDistantPieces()
		}
		if exists, _ := p.isRegularFile(p.getCurrentPath(fileIndex)); disk.IsFull(err) && !exists {
			p.traceDeletion(s.traceRemoval, fileIndex, p.record.held)
		}
		return err
	})
}

// distantPiece is a piece whose extent would keep most of its file allocated.
type distantPiece struct {
	extent manifest.Extent
	data   []byte
}

// readDistantPieces returns those of a file's held pieces that are readable and not yet spooled.
func (p *pack) readDistantPieces(fileIndex int) (distant []distantPiece) {
	for _, extent := range p.listExtents(p.appendPiecesIf(nil, fileIndex, true)...) {
		if !p.needsExtension || extent.FileIndex != fileIndex || extent.FileOffset <= p.getMaxGap() || p.spooled.contains(extent) {
			continue
		}
		data := make([]byte, p.header.PieceLength(p.findPiece(extent)))
		if _, err := p.readPiece(p.findPiece(extent), data); err == nil {
			distant = append(distant, distantPiece{extent, data})
		}
	}
	return distant
}

func (p *pack) isBlockedByNeighbour(fileIndex int) bool {
	lockedPath, isBlocked := p.blocked[fileIndex]
	return isBlocked && lockedPath != p.table.Files[fileIndex].Path
}
