package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// A purge applies the takedowns to a pack that is not loaded: it is paused or inactive, or lacks its
// file table. It finds finished files in the written list, and keeps only shared and owed pieces.

// purgeRetryInterval separates the attempts of a Store to delete a file that is locked.
const purgeRetryInterval = 10 * time.Second

// purgeInputs identifies a purge that need not be repeated.
type purgeInputs struct {
	takedownsID uint64
	hasTable    bool
}

// purge is one run for one pack.
type purge struct {
	pack         location
	takedowns    Takedowns
	versions     []*version // oldest first
	owed         map[*version]*bitmap.Bitmap
	traceRemoval removalTracer
	awaitsAnswer bool
}

// errAwaitsAnswer postpones a purge, because a partner's answer may name any piece that it would delete.
var errAwaitsAnswer = errors.New("a request is unanswered")

func findNoOwedPieces(header manifest.Header) (*bitmap.Bitmap, bool) {
	return bitmap.New(header.PieceCount()), false
}

// NewPurgeFinder returns the OwedPieceFinder of a purge that was first attempted at start. A pack that is not loaded
// answers no request, so it awaits only the answers to its own, for at most answerTimeout. hasUnansweredRequest may be nil.
func NewPurgeFinder(findOwed OwedPieceFinder, hasUnansweredRequest func(manifest.Header) bool, start time.Time) OwedPieceFinder {
	return func(header manifest.Header) (*bitmap.Bitmap, bool) {
		awaitsAnswer := hasUnansweredRequest != nil && time.Since(start) < answerTimeout && hasUnansweredRequest(header)
		owed, _ := findOwed(header) // second, since an answer turns a request into an owed piece
		return owed, awaitsAnswer
	}
}

// PurgePack applies the stored takedowns to a pack whose Store cannot be opened, unless findOwed awaits an answer.
// It must not run during MoveOutput. recorder may be nil.
func PurgePack(fileSystem disk.FS, stateDirectory, packName string, findOwed OwedPieceFinder, recorder *trace.Recorder) error {
	return purgeClosedPacks(fileSystem, stateDirectory, func(pack location) bool { return pack.packName == packName }, findOwed, recorder)
}

func purgeClosedPacks(fileSystem disk.FS, stateDirectory string, isSelected func(pack location) bool, findOwed OwedPieceFinder, recorder *trace.Recorder) error {
	root, err := readLocation(fileSystem, stateDirectory)
	takedowns, takedownsErr := root.loadTakedowns()
	if err := cmp.Or(takedownsErr, err); err != nil || len(takedowns.Digests) == 0 {
		return ignoreNotExist(err)
	}
	if isMoving, err := root.isRegularFile(root.getMoveFilePath()); isMoving || err != nil {
		return errors.Join(err, errors.New("the files are spread over several output directories"))
	}
	packs, err := root.listPacks()
	for _, pack := range slices.DeleteFunc(packs, func(pack location) bool { return !isSelected(pack) }) {
		versions, listErr := pack.listVersions()
		if count := len(versions); count > 0 && !pack.isInactive() && !versions[count-1].hasMarker(tableFileName) {
			versions = versions[:count-1] // Its Store sorts out its pieces once the table is whole.
		}
		if err = errors.Join(err, listErr); listErr == nil {
			err = errors.Join(err, pack.newPurge(takedowns, versions, findOwed, newRemovalTracer(recorder)).deleteFiles())
		}
	}
	return err
}

func (l location) newPurge(takedowns Takedowns, versions []*version, findOwed OwedPieceFinder, traceRemoval removalTracer) purge {
	p := purge{l, takedowns, versions, map[*version]*bitmap.Bitmap{}, traceRemoval, false}
	for _, stored := range versions {
		owed, awaitsAnswer := findOwed(stored.header)
		p.owed[stored], p.awaitsAnswer = owed, p.awaitsAnswer || awaitsAnswer
	}
	return p
}

func (p purge) deleteFiles() error {
	if p.awaitsAnswer {
		return errAwaitsAnswer
	}
	pack := p.pack
	layouts, err := readLayouts(p.versions)
	if err := errors.Join(err, pack.checkOutputPresent()); err != nil { // The partial files may be another download's.
		return err
	}
	selected := map[*layout][]int{}
	for _, stored := range layouts { // First, because an owed piece may be in the files of another version.
		if spoolErr := stored.spoolPieces(slices.Collect(p.owed[stored.version].All()), layouts...); !disk.IsFull(spoolErr) {
			err = errors.Join(err, spoolErr)
		}
	}
	for _, stored := range layouts {
		var newest *layout
		if pack.isInactive() { // No version will import from its retained files.
			newest = layouts[len(layouts)-1]
		}
		selected[stored] = stored.selectTakenDownFiles(p.takedowns, newest)
		err = errors.Join(err, p.releasePieces(stored, selected[stored]))
	}
	if err != nil {
		return err
	}
	err = errors.Join(p.deleteWrittenFiles(), pack.removeOrphanedFiles())
	for _, stored := range layouts {
		err = errors.Join(err, p.trimPartialFiles(stored, selected[stored]), stored.disownDeletedFiles(selected[stored]))
	}
	for _, stored := range p.versions { // Without a table, any piece may be taken down.
		if !slices.ContainsFunc(layouts, func(other *layout) bool { return other.version == stored }) {
			err = errors.Join(err, p.releaseUnidentifiedPieces(stored), stored.removeFiles(stored.partialDirectory, stored.listEntryPaths(stored.partialDirectory)))
		}
	}
	return errors.Join(err, pack.findOutput())
}

func (p purge) deleteWrittenFiles() error {
	written, err := p.pack.readWrittenList()
	_, deleteErr := p.pack.deleteWrittenFiles(slices.DeleteFunc(written.listEntries(), func(entry writtenFile) bool {
		return entry.PackName != p.pack.packName || !entry.isTakenDown(p.takedowns)
	}))
	return errors.Join(err, deleteErr)
}

// releaseUnidentifiedPieces durably reduces the spool of a version without a file table to the table's and the owed pieces.
func (p purge) releaseUnidentifiedPieces(v *version) error {
	err := v.useSpool(func(opened *spool) error {
		for _, piece := range subtractPieces(opened.held, p.owed[v]) {
			if piece >= v.header.TablePieceCount() && v == p.versions[len(p.versions)-1] && v.isInactive() { // No other is opened again.
				p.traceRemoval(v, piece)
			}
		}
		return nil
	})
	return errors.Join(err, v.trimSpool(p.owed[v]))
}

// releasePieces durably withdraws the pieces of files, except the shared and owed ones. It spools
// those of the files at final paths, or withdraws them too on a full disk.
func (p purge) releasePieces(l *layout, files []int) error {
	stored, _, err := l.decodeRecordFile()
	if ignoreNotExist(err) != nil {
		return err
	}
	isRetired, kept := l.isRetired(), p.owed[l.version]
	if !isRetired {
		exclusive := l.findExclusivePieces(func(index int) bool {
			_, isSelected := slices.BinarySearch(files, index)
			return isSelected
		})
		kept = bitmap.NewFull(kept.Len()).Difference(exclusive).Union(kept)
	}
	var released, spooled []int
	for _, index := range files {
		isPartial, _ := l.isRegularFile(l.getPartialPath(index)) // An error recurs in trimPartialFiles.
		for _, piece := range l.appendPieces(nil, index) {
			if stored.held.Has(piece) && !kept.Has(piece) {
				released = append(released, piece)
			} else if stored.held.Has(piece) && !isPartial {
				spooled = append(spooled, piece)
			}
		}
	}
	if err := l.spoolPieces(sortUnique(slices.Clone(spooled))); err != nil && !disk.IsFull(err) {
		return err
	}
	err = l.useSpool(func(opened *spool) error {
		spooled = slices.DeleteFunc(spooled, opened.held.Has)
		if !isRetired { // The record lacks the pieces that arrived before the file table, until a load has succeeded.
			released = append(released, subtractPieces(opened.held, kept)...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	released = sortUnique(append(released, spooled...))
	for _, piece := range released {
		if !isRetired {
			p.traceRemoval(l.version, piece)
		}
	}
	return errors.Join(l.clearHeldPieces(released), l.trimSpool(kept))
}

// trimPartialFiles durably reduces the partial files of files to their held pieces.
func (p purge) trimPartialFiles(l *layout, files []int) error {
	stored, _, err := l.decodeRecordFile()
	if err = ignoreNotExist(err); err != nil || len(files) == 0 {
		return err
	}
	for _, index := range files {
		trimErr := l.trimFile(l.getPartialPath(index), index, stored.held)
		if exists, _ := l.isRegularFile(l.getPartialPath(index)); disk.IsFull(trimErr) && !exists && !l.isRetired() {
			l.traceDeletion(p.traceRemoval, index, stored.held)
		}
		err = errors.Join(err, trimErr)
	}
	return errors.Join(err, l.removeFiles(l.partialDirectory, []string{l.getCopyPath()}))
}

// disownDeletedFiles releases the final paths of files, except those of written files that remain. It
// replaces the record, so the version must not be loaded.
func (l *layout) disownDeletedFiles(files []int) error {
	stored, isFound, err := l.readRecord()
	if !isFound || l.isRetired() {
		return err
	}
	written, err := l.readWrittenList()
	if err != nil {
		return err
	}
	isChanged, metadata := false, l.readMetadata()
	for _, index := range files {
		if exists, err := l.isRegularFile(l.getFinalPath(index)); err != nil || exists && written.hasFile(l.getFile(index)) {
			continue
		}
		if isChanged = stored.owned.Clear(index) || isChanged; metadata[index].Size != removedSize {
			_ = l.storeMetadata(index, verifiedMetadata{Size: removedSize}) // A full disk must not stop the purge.
		}
	}
	if !isChanged {
		return nil
	}
	return WriteWithReserve(l, l.stateDirectory, func() error { return l.createRecord(stored) })
}

// purgeWithoutPack applies the takedowns while the store is paused or lacks the file table, and
// sets takedownsID if that shows that no file is left.
func (s *Store) purgeWithoutPack() {
	takedowns := s.version.readTakedowns()
	if len(takedowns.Digests) == 0 {
		s.takedownsAwaitTable = false
		return
	}
	_, err := s.version.readLayout()
	inputs := purgeInputs{takedowns.ID, err == nil}
	if inputs != s.purgedInputs && !s.runPurge(takedowns, inputs) {
		return
	}
	isMigrating := slices.ContainsFunc(s.superseded, func(older *version) bool { return !older.isRetired() })
	isUnknown := isMigrating && inputs.hasTable || !inputs.hasTable && s.hasUnidentifiedPieces() || s.hasFilesWithoutDigests()
	if s.version.findOutput() != nil {
		return
	}
	s.takedownsAwaitTable = isUnknown && !inputs.hasTable
	if s.takedownsID = takedowns.ID; isUnknown {
		s.takedownsID = 0
	}
}

func (s *Store) runPurge(takedowns Takedowns, inputs purgeInputs) (isFinished bool) {
	if time.Since(s.lastFailedPurge) < purgeRetryInterval || s.version.checkPresent() != nil {
		return false
	}
	versions := slices.Clone(s.superseded)
	if inputs.hasTable {
		versions = append(versions, s.version)
	}
	s.purgeStart = cmp.Or(s.purgeStart, time.Now())
	planned := s.version.newPurge(takedowns, versions, NewPurgeFinder(s.config.FindOwedPieces, s.config.HasUnansweredRequest, s.purgeStart), s.traceRemoval)
	if planned.awaitsAnswer {
		return false
	}
	s.ioMutex.Lock() // keeps the archive from opening a spool
	err := errors.Join(s.archive.unload(), planned.deleteFiles())
	s.ioMutex.Unlock()
	if err != nil {
		s.lastFailedPurge = time.Now()
		return false
	}
	s.purgedInputs, s.purgeStart = inputs, time.Time{}
	return true
}

// hasUnidentifiedPieces reports whether a store without a file table has pieces that only the table can assign to files.
func (s *Store) hasUnidentifiedPieces() bool {
	return len(s.version.listEntryPaths(s.version.partialDirectory)) > 0 || s.version.hasDataPiece(s.Held())
}

// hasFilesWithoutDigests reports whether a superseded version whose table has no digests may still have a file.
// A takedown cannot name that, so only the current version's import shows whether it must be deleted.
func (s *Store) hasFilesWithoutDigests() bool {
	return slices.ContainsFunc(s.superseded, func(older *version) bool {
		if older.isRetired() && (!older.isOutdatedByTakedown() || len(older.listRetainedFiles()) == 0) {
			return false
		}
		stored, err := older.readLayout()
		return !errors.Is(err, errNoTable) && (err != nil || !stored.hasDigests())
	})
}

// hasDataPiece reports whether pieces has any beyond those of the file table.
func (v *version) hasDataPiece(pieces *bitmap.Bitmap) bool {
	return pieces.Count() > pieces.CountRange(0, v.header.TablePieceCount())
}
