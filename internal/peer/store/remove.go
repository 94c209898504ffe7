package store

import (
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// removeFiles deletes the files with selection.PreferRemove. Each becomes a partial file again, and
// keeps only the pieces that it shares with another file or that a partner is owed.
func (s *Store) removeFiles() error {
	selected := s.Selection()
	if !s.isRemovalDue || s.pack == nil || len(selected.SkippedFiles)+len(selected.Takedowns.Digests) == 0 {
		return nil
	}
	s.isRemovalDue = false
	unwritable, err := s.pack.releaseRemovedFiles()
	if err != nil {
		return err
	}
	s.publishStatus(nil)
	if err := s.deleteUnownedFiles(selected); err != nil {
		return err
	}
	s.pack.markRemovedFiles(selected.Takedowns)
	s.spoolOwedPieces()
	if err := s.trimRetainedFiles(selected); err != nil {
		return err
	}
	pieceIndexes, isKnown := s.listDeletablePieces(selected, unwritable)
	if !isKnown {
		return nil
	}
	if files := s.listUntrimmedFiles(selected, pieceIndexes, unwritable); len(files) > 0 {
		if err := s.deletePieces(pieceIndexes, files, unwritable); err != nil {
			return err
		}
		s.pack.removeUnusedDirectories(files)
		if s.removedSelection = selected; s.shortage != nil {
			return s.checkOutput()
		}
	}
	return s.confirmTakedowns(selected)
}

// listUntrimmedFiles returns unwritable, the files of pieces and, once for each selection, every
// removed file, since a crash or a correction can leave it with bytes of no held piece.
func (s *Store) listUntrimmedFiles(selected *selection.Selection, pieceIndexes, unwritable []int) []int {
	files := append(s.pack.ListFiles(pieceIndexes), unwritable...)
	for index, preference := range selected.Preferences {
		if preference == selection.PreferRemove && s.removedSelection != selected {
			files = append(files, index)
		}
	}
	return sorted.Unique(files)
}

// deletePieces withdraws pieces and trims files. Of the finalized ones, it trims only those in unwritable.
func (s *Store) deletePieces(pieceIndexes, files, unwritable []int) error {
	if err := errors.Join(s.pack.MakePartialDirectory(), s.version.CreateMarker(layout.TrimmingMarkerName)); err != nil {
		return err
	}
	s.recordPieces(trace.PieceRemoved, pieceIndexes) // before a crash can interrupt the withdrawal
	if err := s.withdrawPieces(pieceIndexes); err != nil {
		s.announceWithdrawn(pieceIndexes) // The record may have changed. The next load restores any that it still has.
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
	if err := errors.Join(s.pack.commitRemoval(unwritable), s.pack.eraseFreeSlots()); err != nil {
		return err
	}
	return fileio.RemoveFile(s.version.FS, s.version.GetStatePath(layout.TrimmingMarkerName))
}

// removeUnusedDirectories deletes the empty directories of files that are not required. It syncs each
// first, so that its deletion is not durable without those of its files.
func (p *pack) removeUnusedDirectories(files []int) {
	required, isReachable := p.listRequiredDirectories(), map[string]bool{".": true}
	directories := p.listAncestors(files)
	for _, directory := range directories { // None is reached through a symbolic link.
		isReachable[directory] = isReachable[path.Dir(directory)] && p.CheckDirectory(directory) == nil
	}
	for _, directory := range slices.Backward(directories) {
		if _, isRequired := slices.BinarySearch(required, directory); !isRequired && isReachable[directory] && p.SyncDirectory(p.GetOutputPath(directory)) == nil {
			p.RemoveUnusedDirectory(directory)
		}
	}
}

// releaseRemovedFiles durably moves the removed files to their partial paths, if they are as
// they were last verified. It returns those that cannot become partial files, because they
// are read-only, have another hard link, are on another drive of a pool, or must stay.
func (p *pack) releaseRemovedFiles() (unwritable []int, err error) {
	var released []int
	readWrittenList := sync.OnceValues(func() (ownership.WrittenList, error) { return ownership.ReadWrittenList(p.Location) })
	for index := range p.files {
		if file := &p.files[index]; file.preference != selection.PreferRemove || !file.isFinalized() || !p.isAsDelivered(index) {
			continue
		}
		if err := p.MakePartialDirectory(); err != nil {
			return nil, err
		}
		written, err := readWrittenList()
		if err != nil {
			return nil, err
		}
		if p.files[index].mustStay = !written.HasFile(p.GetFile(index)); p.files[index].mustStay {
			unwritable = append(unwritable, index)
			continue
		}
		isWritable, err := fileio.IsWritableInPlace(p.FS, p.GetFinalPath(index))
		if err == nil && !isWritable {
			if err = fileio.CheckRemovable(p.FS, p.GetFinalPath(index)); err == nil {
				unwritable = append(unwritable, index)
			}
		} else if err == nil {
			released = append(released, index)
			err = p.releaseFinalPath(index, filestate.EventRemoved, func(partialPath, _ string) error { return p.getRemovedFile(index).RenameTo(p.FS, partialPath) })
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
func (s *Store) deleteUnownedFiles(selected *selection.Selection) error {
	if s.deletedSelection == selected && !s.pack.isWrittenListStale {
		return nil
	}
	p := s.pack
	written, err := ownership.ReadWrittenList(p.Location)
	if err != nil {
		return err
	}
	s.deletedSelection = selected
	_, err = ownership.DeleteWrittenFiles(p.Location, slices.DeleteFunc(written.ListEntries(), func(entry ownership.WrittenFile) bool {
		index, exists := p.FindFile(entry.Path)
		_, isOccupant := p.occupants[entry.Path]
		isTableFile := exists && !isOccupant && entry.MayEqual(p.Table.Files[index])
		isRemoved := isTableFile && p.files[index].preference == selection.PreferRemove
		isOwned, mustBeDeleted := exists && p.files[index].isFinalized(), isRemoved || entry.IsTakenDown(selected.Takedowns)
		return entry.PackName != p.PackName || isOwned || !mustBeDeleted
	}))
	if err != nil {
		s.deletedSelection = nil // The next scan repeats it.
	}
	return nil
}

// markRemovedFiles keeps a later selection.PreferSkip from restoring files as delivered ones.
func (p *pack) markRemovedFiles(takedowns takedown.Set) {
	for index := range p.files {
		file := &p.files[index]
		if file.preference != selection.PreferRemove || !file.isOmitted() || file.stamp.Size == edits.RemovedSize {
			continue
		}
		if p.isLockedAtFormerPath(index) && !takedowns.Contains(p.Table.Files[index]) {
			continue // It is still in the output directory, so the member can undo the removal.
		}
		_ = p.writeStamp(index, edits.Stamp{Size: edits.RemovedSize}) // A full disk must not stop the removal.
	}
}

// commitRemoval syncs the partial directory, the directories that files have left, and then the record.
func (p *pack) commitRemoval(files []int) error {
	var directories []string
	for _, index := range files {
		directories = append(directories, path.Dir(p.Table.Files[index].Path))
	}
	if err := errors.Join(p.SyncDirectory(p.PartialDirectory), p.SyncDirectories(sorted.Unique(directories), p.workerCount)); err != nil {
		return err
	}
	return p.saveRecord()
}

// isAsDelivered reports whether a finalized file is known to have no edit. One that lacks a skipped
// piece is never hashed, so it is judged by its digest once its metadata has changed, as in a move.
func (p *pack) isAsDelivered(fileIndex int) bool {
	file := &p.files[fileIndex]
	info, err := p.Lstat(p.GetFinalPath(fileIndex))
	switch file.removalInfo = info; {
	case disk.IsInaccessible(err):
		p.blockFile(fileIndex)
		return false
	case err != nil || info == file.editInfo:
		return false
	case file.stamp.MatchesInfo(info):
		return info.HasChangeTime() || p.confirmContents(fileIndex, info)
	case !file.getState().IsIdle() && !p.isBlockedByNeighbour(fileIndex):
		return false
	}
	switch isCurrent, err := p.hasCurrentContents(p.Table.Files[fileIndex].Path); {
	case err != nil || disk.IsInaccessible(fileio.CheckReadable(p.FS, p.GetFinalPath(fileIndex))):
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

// getRemovedFile returns a finalized file as isAsDelivered last found it.
func (p *pack) getRemovedFile(fileIndex int) fileio.CheckedFile {
	return fileio.CheckedFile{Path: p.GetFinalPath(fileIndex), Info: p.files[fileIndex].removalInfo}
}

// confirmContents is isAsDelivered by reading a file whose metadata, info, could hide an edit.
func (p *pack) confirmContents(fileIndex int, info disk.Info) bool {
	if disk.IsInaccessible(fileio.CheckUnlocked(p.FS, p.GetFinalPath(fileIndex))) {
		p.blockFile(fileIndex)
		return false
	}
	switch isCurrent, err := p.hasCurrentContents(p.Table.Files[fileIndex].Path); {
	case err != nil:
		p.blockFile(fileIndex)
		return false
	case isCurrent:
		return true
	}
	p.files[fileIndex].editInfo = info
	p.applyEvent(fileIndex, filestate.EventModified)
	return false
}

// listDeletablePieces returns the held pieces of selection.Removed that no partner may ask
// for, and that no edited file has. They are not known while an answer is awaited.
func (s *Store) listDeletablePieces(selected *selection.Selection, unwritable []int) (pieceIndexes []int, isKnown bool) {
	isKept := func(fileIndex int) bool {
		return s.pack.files[fileIndex].isFinalized() && !slices.Contains(unwritable, fileIndex)
	}
	pieceIndexes = slices.DeleteFunc(slices.Collect(selected.Removed.All()), func(piece int) bool {
		return !s.pack.record.Held.Has(piece) || slices.ContainsFunc(s.pack.ListFiles([]int{piece}), isKept)
	})
	if len(pieceIndexes) == 0 {
		return nil, true
	}
	owed, awaitsAnswer := s.findOwedPieces(s.config.Header)
	return slices.DeleteFunc(pieceIndexes, owed.Has), !awaitsAnswer && !s.awaitsSupersededAnswer()
}

// awaitsSupersededAnswer reports whether, within purge.AnswerTimeout, an answer may still name a piece of a
// superseded version. The bytes of that piece can be in a file of any version.
func (s *Store) awaitsSupersededAnswer() bool {
	return s.config.HasUnansweredRequest != nil && time.Since(s.Selection().Created) < purge.AnswerTimeout &&
		slices.ContainsFunc(s.superseded, func(older *layout.Version) bool { return s.config.HasUnansweredRequest(older.Header) })
}

// findOwedPieces is Config.FindOwedPieces, limited by purge.AnswerTimeout and purge.SettlementTimeout.
func (s *Store) findOwedPieces(header manifest.Header) (owed *bitmap.Bitmap, awaitsAnswer bool) {
	age := time.Since(s.Selection().Created)
	if age >= purge.SettlementTimeout {
		return bitmap.New(header.PieceCount()), false
	}
	owed, awaitsAnswer = s.config.FindOwedPieces(header)
	return owed, awaitsAnswer && age < purge.AnswerTimeout
}

// trimRemovedFile reduces a file to its accepted pieces, with piece I/O locked out.
func (s *Store) trimRemovedFile(fileIndex int) error {
	p, distant := s.pack, s.pack.readDistantPieces(fileIndex)
	spoolDistantPieces := func() (err error) {
		for _, piece := range distant {
			err = errors.Join(err, p.spoolExtent(piece.extent, piece.data), p.spool.File.Sync())
		}
		return err
	}
	return p.releaseFinalPath(fileIndex, filestate.EventRemoved, func(_, _ string) error {
		s.mutex.Lock()
		kept := s.accepted.Union(p.record.Held)
		s.mutex.Unlock()
		for _, extent := range p.spooled.listExtents() {
			if extent.FileIndex == fileIndex {
				kept.Clear(p.FindPiece(extent))
			}
		}
		for _, piece := range distant {
			kept.Clear(p.FindPiece(piece.extent))
		}
		spoolErr := spoolDistantPieces()
		if spoolErr != nil && !disk.IsFull(spoolErr) {
			return spoolErr
		}
		err := p.trimFile(fileIndex, kept)
		if err == nil && spoolErr != nil {
			err = spoolDistantPieces()
		}
		if exists, _ := fileio.IsRegularFile(p.FS, p.getCurrentPath(fileIndex)); disk.IsFull(err) && !exists {
			purge.TraceDeletion(p.Layout, s.traceRemoval, fileIndex, p.record.Held)
		}
		return err
	})
}

// trimFile leaves a partial file with only the bytes of the pieces in kept.
func (p *pack) trimFile(fileIndex int, kept *bitmap.Bitmap) error {
	switch file := &p.files[fileIndex]; {
	case !file.isFinalized():
		return pieces.TrimPartialFile(p.Layout, fileIndex, kept)
	case file.mustStay:
		return pieces.CopyKeptRanges(p.Layout, p.GetFinalPath(fileIndex), fileIndex, kept)
	}
	return pieces.TrimFile(p.Layout, p.getRemovedFile(fileIndex), fileIndex, kept)
}

// distantPiece is a piece whose extent would keep most of its file allocated.
type distantPiece struct {
	extent manifest.Extent
	data   []byte
}

// readDistantPieces returns those of a file's held pieces that are readable and not yet spooled.
func (p *pack) readDistantPieces(fileIndex int) (distant []distantPiece) {
	for _, extent := range p.ListExtents(p.appendPiecesIf(nil, fileIndex, true)...) {
		isDistant := p.needsExtension && extent.FileOffset > pieces.GetMaxGap(p.Layout)
		if !isDistant || extent.FileIndex != fileIndex || p.spooled.contains(extent) {
			continue
		}
		data := make([]byte, p.Header.PieceLength(p.FindPiece(extent)))
		if _, err := p.ReadPiece(p.FindPiece(extent), data); err == nil {
			distant = append(distant, distantPiece{extent, data})
		}
	}
	return distant
}

func (p *pack) isBlockedByNeighbour(fileIndex int) bool {
	lockedPath, isBlocked := p.blocked[fileIndex]
	return isBlocked && lockedPath != p.Table.Files[fileIndex].Path
}
