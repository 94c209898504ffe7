package store

import (
	"errors"
	"os"
	"path"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

const (
	// answerTimeout is how long a removal waits for the answers to earlier requests, which
	// may name any piece that was offered then.
	answerTimeout = time.Minute

	// Empty files in a version's directory. The first exists once the version has been
	// complete, the second while partial files may have the bytes of deleted pieces.
	completedMarkerName = "completed"
	trimmingMarkerName  = "trimming"
)

// removeFiles deletes the files with PreferRemove. Each becomes a partial file again, and
// keeps only the pieces that it shares with another file or that a partner is owed.
func (s *Store) removeFiles() error {
	selection := s.Selection()
	if !s.isRemovalDue || s.pack == nil || selection.skippedFileCount == 0 {
		return nil
	}
	s.isRemovalDue = false
	if err := s.pack.releaseRemovedFiles(); err != nil {
		return err
	}
	s.publishStatus(nil)
	pieces := s.listDeletablePieces(selection)
	if len(pieces) == 0 && !s.version.hasMarker(trimmingMarkerName) {
		return nil
	}
	files := s.pack.listFiles(pieces)
	if s.version.hasMarker(trimmingMarkerName) {
		files = s.pack.listFiles(slices.Collect(selection.Removed.All()))
	}
	if err := s.version.createMarker(trimmingMarkerName); err != nil {
		return err
	}
	if err := s.withdrawDamage(pieces, nil); err != nil {
		return err
	}
	isSparse := s.pack.supportsHoles()
	for _, index := range files {
		if err := s.trimFile(index, isSparse); err != nil {
			return err
		}
	}
	if err := s.pack.SyncDirectory(s.pack.partialDirectory); err != nil {
		return err
	}
	return s.version.Remove(s.version.getStatePath(trimmingMarkerName))
}

// releaseRemovedFiles durably moves the removed files to their partial paths, if they are
// as they were last verified.
func (p *pack) releaseRemovedFiles() error {
	var directories []string
	for index := range p.files {
		if file := &p.files[index]; file.preference != PreferRemove || !file.finalized || !p.isAsDelivered(index) {
			continue
		}
		if err := p.makePartialDirectory(); err != nil {
			return err
		}
		if err := p.releaseFinalPath(index, func(_, finalPath string) error { return p.moveToPartial(finalPath, index) }); err != nil {
			return err
		}
		p.setStage(index, stageIncomplete)
		directories = append(directories, path.Dir(p.table.Files[index].Path))
	}
	if len(directories) == 0 {
		return nil
	}
	if err := errors.Join(p.SyncDirectory(p.partialDirectory), p.syncDirectories(sortUnique(directories), p.workerCount)); err != nil {
		return err
	}
	return p.saveRecord()
}

// isAsDelivered reports whether a finalized file is known to have no edit. One that a correction
// left in place has no stamp, and gets none while it lacks a skipped piece.
func (p *pack) isAsDelivered(fileIndex int) bool {
	file := &p.files[fileIndex]
	info, err := p.Lstat(p.getFinalPath(fileIndex))
	if err != nil || file.stamp != (stamp{}) || file.stage != stageIncomplete || info == file.editInfo {
		return err == nil && file.stamp.matchesInfo(info)
	}
	outdated, err := p.findOutdatedFile(fileIndex)
	if outdated == nil && err == nil {
		file.editInfo = info
	}
	return outdated != nil
}

// listDeletablePieces returns the held pieces of selection.Removed that no partner may ask for.
func (s *Store) listDeletablePieces(selection *Selection) []int {
	isFinalized := func(fileIndex int) bool { return s.pack.files[fileIndex].finalized }
	pieces := slices.DeleteFunc(slices.Collect(selection.Removed.All()), func(piece int) bool {
		return !s.pack.record.held.Has(piece) || slices.ContainsFunc(s.pack.listFiles([]int{piece}), isFinalized)
	})
	if len(pieces) == 0 || s.config.FindOwedPieces == nil {
		return pieces
	}
	owed, awaitsAnswer := s.config.FindOwedPieces()
	if awaitsAnswer && time.Since(selection.created) < answerTimeout {
		return nil
	}
	return slices.DeleteFunc(pieces, owed.Has)
}

// trimFile replaces a partial file by a sparse copy of its accepted pieces, with piece I/O locked
// out. Unless isSparse, a copy would only need more space, so it deletes the file or nothing.
func (s *Store) trimFile(fileIndex int, isSparse bool) error {
	p := s.pack
	if p.files[fileIndex].finalized {
		return nil
	}
	return p.moveFile(fileIndex, false, func(partialPath, _ string) error {
		s.mutex.Lock()
		kept := s.accepted.Clone()
		s.mutex.Unlock()
		if kept.CountRange(p.header.PieceRange(p.table.Files[fileIndex])) == 0 {
			return ignoreNotExist(p.Remove(partialPath))
		}
		if !isSparse {
			return nil
		}
		err := p.useFileAt(partialPath, os.O_RDONLY, 0, func(source disk.File) error { return p.copyPieces(source, fileIndex, kept) })
		if err != nil {
			return ignoreNotExist(err)
		}
		return p.Rename(p.getCopyPath(), partialPath)
	})
}

// supportsHoles reports whether the volume of the partial files is not known to allocate unwritten bytes.
func (l *layout) supportsHoles() bool {
	const probeSize = 1 << 20
	probePath := l.getCopyPath()
	// An error recurs in the copy that follows.
	_ = l.useFileAt(probePath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600, func(file disk.File) error { return file.Truncate(probeSize) })
	allocatedSize, _ := l.AllocatedSize(probePath)
	_ = l.Remove(probePath)
	return allocatedSize < probeSize
}

// copyPieces writes and syncs, at the copy path, the bytes of source that are in pieces.
func (l *layout) copyPieces(source disk.File, fileIndex int, pieces *bitmap.Bitmap) error {
	file, buffer := l.table.Files[fileIndex], make([]byte, l.header.PieceSize)
	return l.useFileAt(l.getCopyPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, l.getPermissions(fileIndex), func(target disk.File) error {
		for _, piece := range l.appendPieces(nil, fileIndex) {
			if !pieces.Has(piece) {
				continue
			}
			start, end := max(l.header.PieceOffset(piece)-file.Offset, 0), min(l.header.PieceOffset(piece+1)-file.Offset, file.Size)
			length, err := source.ReadAt(buffer[:end-start], start)
			if err == nil || isDamage(err) { // The next read of a damaged piece withdraws it.
				_, err = target.WriteAt(buffer[:length], start)
			}
			if err != nil {
				return err
			}
		}
		return target.Sync()
	})
}

func (v *version) hasMarker(name string) bool {
	_, err := v.Lstat(v.getStatePath(name))
	return err == nil
}

func (v *version) createMarker(name string) error {
	if err := v.useFileAt(v.getStatePath(name), os.O_WRONLY|os.O_CREATE, 0o600, disk.File.Sync); err != nil {
		return err
	}
	return v.SyncDirectory(v.directory)
}
