package store

import (
	"cmp"
	"errors"
	"slices"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/protocol/bitmap"
)

// maxRetainedVersions bounds the file tables that a correction loads.
const maxRetainedVersions = 16

// maintainSuperseded frees the memory and the disk space that superseded versions no
// longer need. It requires a pack.
func (s *Store) maintainSuperseded() error {
	s.pack.detector = nil
	s.releaseUnusedDeltas()
	s.pack.Cache.AddLayout(s.pack.Layout)
	return errors.Join(s.archive.Unload(), s.expireVersions())
}

// expireVersions deletes the superseded versions that are too old or too many. It waits
// while a file is locked or has no edits.Stamp of the current version, because only theirs tell it from an edit.
func (s *Store) expireVersions() error {
	needsOldStamps := func() bool { return edits.HasUnverifiedFile(s.version) || s.pack.hasLockedOccupant() }
	if len(s.superseded) == 0 || s.mayUseRetainedFiles() || needsOldStamps() {
		return nil
	}
	for _, version := range slices.Clone(s.superseded) {
		isExpired, err := correction.CheckExpiry(version, s.config.WallTime())
		if isExpired {
			err = s.removeSuperseded(version)
		}
		if err != nil {
			return err
		}
	}
	for len(s.superseded) > maxRetainedVersions {
		smallest := slices.MinFunc(s.superseded, func(a, b *layout.Version) int {
			return cmp.Compare(measureRetainedSpace(a), measureRetainedSpace(b))
		})
		if err := s.removeSuperseded(smallest); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeSuperseded(removed *layout.Version) error {
	s.superseded = slices.DeleteFunc(s.superseded, func(other *layout.Version) bool { return other == removed })
	if err := fileio.RemoveFlatDirectory(removed.FS, removed.PartialDirectory); err != nil {
		return err
	}
	s.ioMutex.Lock() // keeps the archive from opening the spool again
	defer s.ioMutex.Unlock()
	return errors.Join(s.archive.Unload(), fileio.RemoveFlatDirectory(removed.FS, removed.Directory))
}

func measureRetainedSpace(v *layout.Version) int64 {
	return fileio.MeasureFiles(v.FS, v.ListRetainedFiles())
}

// mayUseRetainedFiles reports whether the current version has yet to import pieces from retained files.
func (s *Store) mayUseRetainedFiles() bool {
	return s.pack == nil || s.shortage != nil || s.pack.isImporting()
}

// trimRetainedFiles deletes the earlier versions of the removed files, except for owed pieces.
func (s *Store) trimRetainedFiles(selected *selection.Selection) error {
	if s.pack.isImporting() || len(selected.Takedowns.Digests) == 0 && !slices.Contains(selected.Preferences, selection.PreferRemove) {
		return nil
	}
	settled := s.findSettledLayout()
	if s.isTrimDeferred && settled != nil {
		s.trimmedSelection = nil
	}
	if s.trimmedSelection == selected && (s.trimmedOwedCount == 0 || s.trimmedOwedCount == s.countRetainedOwedPieces()) {
		return nil
	}
	s.trimmedOwedCount, s.retainsOwedTakenDownPiece = s.countRetainedOwedPieces(), false
	needsImport := settled != nil && s.needsSkippedImport(selected)
	if needsImport {
		settled = nil
	}
	newer, preferences := s.pack.Layout, selected.Preferences
	hasUntrimmedPiece, mustKeepFiles := false, s.trimmedSelection != selected && s.awaitsSupersededAnswer()
	for _, version := range slices.Backward(s.superseded) {
		owed, awaitsAnswer := s.findOwedPieces(version.Header)
		if awaitsAnswer && s.trimmedSelection != selected && s.hasDeletableSpoolPiece(version, owed) {
			hasUntrimmedPiece = true
		} else if err := s.trimSupersededSpool(version, owed); err != nil {
			return err
		}
		older, err := version.ReadLayout()
		if errors.Is(err, layout.ErrNoTable) {
			s.retainsOwedTakenDownPiece = s.retainsOwedTakenDownPiece || len(s.listStoredDataPieces(version, owed)) > 0
			continue
		} else if err != nil {
			return err
		}
		s.retainsOwedTakenDownPiece = s.retainsOwedTakenDownPiece || selected.Takedowns.OverlapsPieces(older, s.listStoredDataPieces(version, owed))
		// The current version's preferences override those of newer, since it may have restored a file that newer withdrew.
		olderPreferences := make([]selection.Preference, len(older.Table.Files))
		copyPreferences(older, olderPreferences, newer, preferences)
		copyPreferences(older, olderPreferences, s.pack.Layout, selected.Preferences)
		removed := selectRemovedFiles(olderPreferences, takedown.SelectFiles(older, selected.Takedowns, settled))
		if mustKeepFiles && slices.ContainsFunc(removed, func(index int) bool { return hasPartialFile(older, index) }) {
			hasUntrimmedPiece = true
		} else if err := trimRemovedFiles(older, removed, owed); err != nil {
			return err
		}
		newer, preferences = older, olderPreferences
	}
	if hasUntrimmedPiece {
		return nil // This withholds the confirmation, and the next scan repeats it.
	}
	s.trimmedSelection, s.isTrimDeferred = selected, settled == nil
	if !needsImport {
		return nil
	}
	return s.planSkippedImport(selected)
}

// planSkippedImport plans nothing while the copies do not fit, since a full disk would reclaim their
// sources. The predecessors then stay, which withholds the confirmation, and the next scan repeats it.
func (s *Store) planSkippedImport(selected *selection.Selection) error {
	isSkipped := func(file *packFile) bool { return file.preference == selection.PreferSkip && !file.isImportable() }
	if err := s.pack.planImportOf(isSkipped, s.superseded, nil); err != nil {
		return err
	}
	if count := s.pack.countImportPieces(); count > 0 && s.version.CheckFreeSpace(s.config.Header.PieceOffset(count)) != nil {
		s.pack.importer = nil
	} else {
		s.skippedImportSelection = selected
	}
	return nil
}

// selectRemovedFiles returns the indexes with selection.PreferRemove or in takenDown.
func selectRemovedFiles(preferences []selection.Preference, takenDown []int) (files []int) {
	for index, preference := range preferences {
		if _, isTakenDown := slices.BinarySearch(takenDown, index); preference == selection.PreferRemove || isTakenDown {
			files = append(files, index)
		}
	}
	return files
}

func hasPartialFile(l *layout.Layout, fileIndex int) bool {
	exists, _ := fileio.IsRegularFile(l.FS, l.GetPartialPath(fileIndex)) // An error recurs in trimRemovedFiles.
	return exists
}

// trimRemovedFiles durably reduces retained files to the owed pieces.
func trimRemovedFiles(l *layout.Layout, files []int, owed *bitmap.Bitmap) error {
	for _, index := range files {
		if err := pieces.ClearHeldPieces(l.Version, l.AppendPieces(nil, index)); err != nil {
			return err
		}
		if err := pieces.TrimPartialFile(l, index, owed); err != nil {
			return err
		}
	}
	return fileio.IgnoreNotExist(l.SyncDirectory(l.PartialDirectory))
}

// needsSkippedImport reports whether a takedown may delete the predecessor of a skipped file, which otherwise imports only after Get.
func (s *Store) needsSkippedImport(selected *selection.Selection) bool {
	return s.skippedImportSelection != selected && len(selected.Takedowns.Digests) > 0 &&
		slices.Contains(selected.Preferences, selection.PreferSkip) && s.hasOutdatedFiles()
}

func (s *Store) countRetainedOwedPieces() (count int) {
	for _, version := range s.superseded {
		owed, _ := s.findOwedPieces(version.Header)
		count += owed.Count()
	}
	return count
}

// hasDeletableSpoolPiece reports whether trimSupersededSpool would delete a piece. An error recurs there.
func (s *Store) hasDeletableSpoolPiece(older *layout.Version, owed *bitmap.Bitmap) (isFound bool) {
	s.ioMutex.Lock() // keeps the archive from opening the spool again
	defer s.ioMutex.Unlock()
	err := errors.Join(s.archive.Unload(), pieces.UseSpool(older, func(opened *pieces.Spool) error {
		isFound = hasDataPiece(older, opened.Held.Difference(owed))
		return nil
	}))
	return isFound && err == nil
}

// trimSupersededSpool reduces the spool of older to the owed pieces, since any other may belong to a removed file.
func (s *Store) trimSupersededSpool(older *layout.Version, owed *bitmap.Bitmap) error {
	s.ioMutex.Lock() // keeps the archive from opening the spool again
	defer s.ioMutex.Unlock()
	return errors.Join(s.archive.Unload(), pieces.TrimSpool(older, owed))
}

// copyPreferences gives each file of l the preference of its successor in newer, if it has one.
func copyPreferences(l *layout.Layout, preferences []selection.Preference, newer *layout.Layout, newerPreferences []selection.Preference) {
	for index, oldIndex := range lineage.Trace(newer, l).Predecessors {
		if oldIndex >= 0 {
			preferences[oldIndex] = newerPreferences[index]
		}
	}
}
