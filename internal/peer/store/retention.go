package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

const (
	// RetentionPeriod is how long withdrawn and replaced data is kept, if space allows.
	RetentionPeriod = 7 * 24 * time.Hour
	// maxRetainedVersions bounds the file tables that a correction loads.
	maxRetainedVersions = 16

	// Retained files are deleted to keep this fraction of the pack's size free, within
	// the two limits in bytes.
	spaceReserveRatio = 10
	minSpaceReserve   = 4 << 20
	maxSpaceReserve   = 1 << 30

	retiredFileName    = "retired"
	retiredFormat      = "pollen retired 1\n%d\n" // with the Unix time in seconds
	maxRetiredFileSize = 64
)

// listSuperseded returns the other stored versions, oldest first.
func (v *version) listSuperseded() ([]*version, error) {
	versions, err := v.listVersions()
	return slices.DeleteFunc(versions, func(other *version) bool { return other.directory == v.directory }), err
}

// retire durably starts the version's retention period, and then clears its record.owned. In the
// other order, a migration that is repeated after a crash would not find the files that stay.
func (v *version) retire(now time.Time) error {
	if v.isRetired() {
		return nil
	}
	if err := v.writeRetirementTime(now); err != nil {
		return err
	}
	stored, found, err := v.readRecord()
	if !found {
		return err
	}
	return v.createRecord(stored)
}

func (v *version) writeRetirementTime(now time.Time) error {
	return disk.ReplaceFile(v, v.getStatePath(retiredFileName), fmt.Appendf(nil, retiredFormat, now.Unix()), 0o600)
}

func (v *version) isRetired() bool { return v.hasMarker(retiredFileName) }

// checkExpiry reports whether the retention period has ended. It restarts the period if
// the stored time is unreadable or in the future.
func (v *version) checkExpiry(now time.Time) (isExpired bool, err error) {
	contents, err := disk.ReadFile(v, v.getStatePath(retiredFileName), maxRetiredFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var seconds int64
	_, err = fmt.Sscanf(string(contents), retiredFormat, &seconds)
	age := now.Sub(time.Unix(seconds, 0))
	if err != nil || age < 0 {
		return false, v.writeRetirementTime(now)
	}
	return age >= RetentionPeriod, nil
}

// retainFile moves a file of a superseded version from its final to its partial path, or deletes it if that needs a copy which does not fit.
func (l *layout) retainFile(fileIndex int) error {
	err := l.renameOrCopy(l.Rename, l.getFinalPath(fileIndex), l.getPartialPath(fileIndex), l.getPermissions(fileIndex))
	if disk.IsFull(err) {
		return l.Remove(l.getFinalPath(fileIndex))
	}
	return err
}

// maintainSuperseded frees the memory and the disk space that superseded versions no
// longer need. It requires a pack.
func (s *Store) maintainSuperseded() error {
	s.pack.detector = nil
	s.releaseUnusedDeltas()
	s.pack.cache.addLayout(s.pack.layout)
	return errors.Join(s.archive.unload(), s.expireVersions())
}

// expireVersions deletes the superseded versions that are too old or too many. It waits
// while a file is locked or has no verifiedMetadata of the current version, because only theirs tell it from an edit.
func (s *Store) expireVersions() error {
	if len(s.superseded) == 0 || s.mayUseRetainedFiles() || s.version.hasUnverifiedFile() || s.pack.hasLockedOccupant() {
		return nil
	}
	for _, version := range slices.Clone(s.superseded) {
		isExpired, err := version.checkExpiry(s.config.WallTime())
		if isExpired {
			err = s.removeSuperseded(version)
		}
		if err != nil {
			return err
		}
	}
	for len(s.superseded) > maxRetainedVersions {
		smallest := slices.MinFunc(s.superseded, func(a, b *version) int {
			return cmp.Compare(a.measureRetainedSpace(), b.measureRetainedSpace())
		})
		if err := s.removeSuperseded(smallest); err != nil {
			return err
		}
	}
	return nil
}

// hasUnverifiedFile reports whether an owned file may lack verifiedMetadata of this version.
func (v *version) hasUnverifiedFile() bool {
	stored, _, err := v.decodeRecordFile()
	for index, metadata := range v.readMetadata() {
		if stored.owned.Has(index) && metadata == (verifiedMetadata{}) {
			return true
		}
	}
	return err != nil
}

func (s *Store) removeSuperseded(removed *version) error {
	s.superseded = slices.DeleteFunc(s.superseded, func(other *version) bool { return other == removed })
	if err := removed.removeFlatDirectory(removed.partialDirectory); err != nil {
		return err
	}
	s.ioMutex.Lock() // keeps the archive from opening the spool again
	defer s.ioMutex.Unlock()
	return errors.Join(s.archive.unload(), removed.removeFlatDirectory(removed.directory))
}

// listRetainedFiles returns the paths of the files that may be deleted to free space.
func (v *version) listRetainedFiles() []string {
	if !v.isRetired() {
		return nil
	}
	return v.listEntryPaths(v.partialDirectory)
}

func (v *version) measureRetainedSpace() int64 { return v.measureFiles(v.listRetainedFiles()) }

// mayUseRetainedFiles reports whether the current version has yet to import pieces from retained files.
func (s *Store) mayUseRetainedFiles() bool {
	return s.pack == nil || s.shortage != nil || s.pack.isImporting()
}

func (v *version) getSpaceReserve() int64 {
	return min(max(v.header.TotalSize/spaceReserveRatio, minSpaceReserve), maxSpaceReserve)
}

// trimRetainedFiles deletes the earlier versions of the removed files, except for owed pieces.
func (s *Store) trimRetainedFiles(selection *Selection) error {
	if s.pack.isImporting() || len(selection.takedowns.Digests) == 0 && !slices.Contains(selection.preferences, PreferRemove) {
		return nil
	}
	settled := s.findSettledLayout()
	if s.isTrimDeferred && settled != nil {
		s.trimmedSelection = nil
	}
	if s.trimmedSelection == selection && (s.trimmedOwedCount == 0 || s.trimmedOwedCount == s.countRetainedOwedPieces()) {
		return nil
	}
	s.trimmedOwedCount = s.countRetainedOwedPieces()
	needsImport := settled != nil && s.needsSkippedImport(selection)
	if needsImport {
		settled = nil
	}
	newer, preferences := s.pack.layout, selection.preferences
	hasUntrimmedPiece, mustKeepFiles := false, s.trimmedSelection != selection && s.awaitsSupersededAnswer()
	for _, version := range slices.Backward(s.superseded) {
		owed, awaitsAnswer := s.findOwedPieces(version.header)
		if awaitsAnswer && s.trimmedSelection != selection && s.hasDeletableSpoolPiece(version, owed) {
			hasUntrimmedPiece = true
		} else if err := s.trimSupersededSpool(version, owed); err != nil {
			return err
		}
		older, err := version.readLayout()
		if errors.Is(err, errNoTable) {
			continue
		} else if err != nil {
			return err
		}
		// A file that newer withdrew may have returned since.
		olderPreferences := make([]Preference, len(older.table.Files))
		older.copyPreferences(olderPreferences, newer, preferences)
		older.copyPreferences(olderPreferences, s.pack.layout, selection.preferences)
		removed := selectRemovedFiles(olderPreferences, older.selectTakenDownFiles(selection.takedowns, settled))
		if mustKeepFiles && slices.ContainsFunc(removed, older.hasPartialFile) {
			hasUntrimmedPiece = true
		} else if err := older.trimRemovedFiles(removed, owed); err != nil {
			return err
		}
		newer, preferences = older, olderPreferences
	}
	if hasUntrimmedPiece {
		return nil // This withholds the confirmation, and the next scan repeats it.
	}
	s.trimmedSelection, s.isTrimDeferred = selection, settled == nil
	if !needsImport {
		return nil
	}
	return s.planSkippedImport(selection)
}

// planSkippedImport plans nothing while the copies do not fit, since a full disk would reclaim their
// sources. The predecessors then stay, which withholds the confirmation, and the next scan repeats it.
func (s *Store) planSkippedImport(selection *Selection) error {
	isSkipped := func(file *packFile) bool { return file.preference == PreferSkip && !file.isImportable() }
	if err := s.pack.planImportOf(isSkipped, s.superseded, nil); err != nil {
		return err
	}
	if count := s.pack.countImportPieces(); count > 0 && s.version.checkFreeSpace(s.config.Header.PieceOffset(count)) != nil {
		s.pack.importer = nil
	} else {
		s.skippedImportSelection = selection
	}
	return nil
}

// selectRemovedFiles returns the indexes with PreferRemove or in takenDown.
func selectRemovedFiles(preferences []Preference, takenDown []int) (files []int) {
	for index, preference := range preferences {
		if _, isTakenDown := slices.BinarySearch(takenDown, index); preference == PreferRemove || isTakenDown {
			files = append(files, index)
		}
	}
	return files
}

func (l *layout) hasPartialFile(fileIndex int) bool {
	exists, _ := l.isRegularFile(l.getPartialPath(fileIndex)) // An error recurs in trimRemovedFiles.
	return exists
}

// trimRemovedFiles durably reduces retained files to the owed pieces.
func (l *layout) trimRemovedFiles(files []int, owed *bitmap.Bitmap) error {
	for _, index := range files {
		if err := l.clearHeldPieces(l.appendPieces(nil, index)); err != nil {
			return err
		}
		if err := l.trimFile(l.getPartialPath(index), index, owed); err != nil {
			return err
		}
	}
	return ignoreNotExist(l.SyncDirectory(l.partialDirectory))
}

// needsSkippedImport reports whether a takedown may delete the predecessor of a skipped file, which otherwise imports only after Get.
func (s *Store) needsSkippedImport(selection *Selection) bool {
	return s.skippedImportSelection != selection && len(selection.takedowns.Digests) > 0 &&
		slices.Contains(selection.preferences, PreferSkip) && s.hasOutdatedFiles()
}

func (s *Store) countRetainedOwedPieces() (count int) {
	for _, version := range s.superseded {
		owed, _ := s.findOwedPieces(version.header)
		count += owed.Count()
	}
	return count
}

// hasDeletableSpoolPiece reports whether trimSupersededSpool would delete a piece. An error recurs there.
func (s *Store) hasDeletableSpoolPiece(older *version, owed *bitmap.Bitmap) (isFound bool) {
	s.ioMutex.Lock() // keeps the archive from opening the spool again
	defer s.ioMutex.Unlock()
	err := errors.Join(s.archive.unload(), older.useSpool(func(opened *spool) error {
		isFound = older.hasDataPiece(opened.held.Difference(owed))
		return nil
	}))
	return isFound && err == nil
}

// trimSupersededSpool reduces the spool of older to the owed pieces, since any other may belong to a removed file.
func (s *Store) trimSupersededSpool(older *version, owed *bitmap.Bitmap) error {
	s.ioMutex.Lock() // keeps the archive from opening the spool again
	defer s.ioMutex.Unlock()
	return errors.Join(s.archive.unload(), older.trimSpool(owed))
}

// trimSpool durably reduces a spool that is not open to the pieces in kept and those of the file table.
func (v *version) trimSpool(kept *bitmap.Bitmap) error {
	return v.useSpool(func(spool *spool) error {
		deleted := slices.DeleteFunc(subtractPieces(spool.held, kept), func(piece int) bool { return piece < v.header.TablePieceCount() })
		if err := v.clearHeldPieces(deleted); err != nil {
			return err
		}
		for _, piece := range deleted {
			spool.releaseSlot(piece)
		}
		return spool.compactSlots()
	})
}

// clearHeldPieces durably removes pieces from the record of a version that is not loaded, so that no
// load or migration inherits them. It writes in place, which needs no free space.
func (v *version) clearHeldPieces(pieces []int) error {
	stored, isFound, err := v.readRecord()
	if !isFound || !slices.ContainsFunc(pieces, stored.held.Has) {
		return err
	}
	for _, piece := range pieces {
		stored.held.Clear(piece)
	}
	return v.useFileAt(v.getStatePath(recordFileName), os.O_WRONLY, 0, func(file disk.File) error {
		return disk.WriteAndSync(file, stored.appendEncoding(nil), 0)
	})
}

// copyPreferences gives each file of l the preference of its successor in newer, if it has one.
func (l *layout) copyPreferences(preferences []Preference, newer *layout, newerPreferences []Preference) {
	for index, oldIndex := range newer.traceLineage(l).predecessors {
		if oldIndex >= 0 {
			preferences[oldIndex] = newerPreferences[index]
		}
	}
}
