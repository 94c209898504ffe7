package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// migration hands the files of the older versions to a new one. A file that may be
// unchanged stays at its final path or becomes a partial file of the new version.
// Every other file is retained as a partial file of the version that had it.
//
// The new record is written before any file is handed over, and the older versions
// are retired afterwards. After a crash in between, the remaining moves are repeated.
type migration struct {
	*layout
	record         record
	occupants      occupantList
	sources        []*source // newest first
	sourceVersions []*source // by file index; nil for a file that starts empty
}

// source is an older version in a migration.
type source struct {
	matchedVersion
	record record
	states []fileState // by its own file index
}

func (s *source) applyEvent(fileIndex int, event fileEvent) {
	s.states[fileIndex] = s.states[fileIndex].getNextState(event)
}

func (s *source) getCurrentPath(fileIndex int) string {
	return s.getPath(fileIndex, s.states[fileIndex])
}

// migrateVersions completes the migration to each version that has a file table. The
// versions in superseded precede current, oldest first.
func migrateVersions(superseded []*version, current *layout, patchContents map[int][]byte, now time.Time) error {
	firstActive := slices.IndexFunc(superseded, func(older *version) bool { return !older.isRetired() })
	if firstActive < 0 {
		return nil
	}
	layouts, err := readLayouts(superseded[firstActive:])
	if err != nil {
		return err
	}
	layouts = append(layouts, current)
	versions := append(slices.Clone(superseded), current.version)
	for layoutIndex, target := range layouts {
		versionIndex := slices.Index(versions, target.version)
		if versionIndex <= firstActive || target.isRetired() {
			continue
		}
		retired, err := target.readRetiredSources(superseded[:firstActive], layouts[:layoutIndex], patchContents)
		if err != nil {
			return err
		}
		if err := migrateFiles(append(retired, layouts[:layoutIndex]...), target); err != nil {
			return err
		}
		for _, older := range versions[firstActive:versionIndex] {
			if err := older.retire(now); err != nil {
				return err
			}
		}
	}
	return nil
}

// readRetiredSources returns the retired versions that a migration to l needs besides active. If
// a file has no verifiedMetadata in active, any of them may tell it from an edit. Any of them may
// also have delivered a locked occupant.
func (l *layout) readRetiredSources(retired []*version, active []*layout, patchContents map[int][]byte) ([]*layout, error) {
	if len(active) != 1 || l.hasMarker(recordFileName) || active[0].hasUnverifiedFile() || len(l.readOccupants().listLockedPaths()) > 0 {
		return readLayouts(retired)
	}
	var changed []int
	for index, oldIndex := range l.table.MatchFiles(active[0].table) {
		if patchContents[index] == nil && (oldIndex < 0 || !l.table.Files[index].HasSameDigest(active[0].table.Files[oldIndex])) {
			changed = append(changed, index)
		}
	}
	return l.readSupplierLayouts(retired, changed)
}

func migrateFiles(older []*layout, target *layout) error {
	record, isPlanned, err := target.readRecord()
	if err != nil {
		return err
	}
	if !isPlanned {
		if err := recoverPacks(older); err != nil {
			return err
		}
	}
	m := migration{layout: target, record: record, occupants: target.readOccupants(), sourceVersions: make([]*source, len(target.table.Files))}
	for _, matched := range target.newFinder(older).matchedVersions {
		source, err := openSource(matched)
		if err != nil {
			return err
		}
		m.sources = append(m.sources, source)
	}
	if err := m.keepEdits(newEditDetector(older, target)); err != nil {
		return err
	}
	if err := m.releaseOwnFiles(); err != nil {
		return err
	}
	if err := cmp.Or(m.chooseSourceVersions(), m.findOutput()); err != nil { // No plan must omit the files of an unplugged drive.
		return err
	}
	if !isPlanned {
		if err := m.writePlan(); err != nil {
			return err
		}
	}
	return m.moveFiles()
}

// recoverPacks completes what a crash interrupted in the versions that are not retired.
func recoverPacks(layouts []*layout) error {
	for _, layout := range layouts {
		if layout.isRetired() {
			continue
		}
		pack, err := openPack(layout, new(sync.Mutex), 1)
		if err == nil {
			err = pack.close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func openSource(older matchedVersion) (*source, error) {
	record, _, err := older.readRecord()
	if err != nil {
		return nil, err
	}
	partialNames, err := older.ListDirectory(older.partialDirectory)
	if ignoreNotExist(err) != nil {
		return nil, err
	}
	s, owner := &source{matchedVersion: older, record: record, states: make([]fileState, len(older.table.Files))}, older.newOwnership(record)
	for index := range s.states {
		_, exists := slices.BinarySearch(partialNames, strconv.Itoa(index))
		if !exists {
			if exists, err = owner.hasDeliveredFile(index); err != nil {
				return nil, err
			}
			s.applyEvent(index, eventFound)
		} else if owner.isRetired {
			s.applyEvent(index, eventSuperseded)
		}
		if !exists {
			s.states[index] = stateReleased
		}
	}
	return s, nil
}

// isStaying reports whether from has a file at its new final path, possibly unchanged.
func (m *migration) isStaying(fileIndex int, from *source) bool {
	oldIndex := from.matches[fileIndex]
	return oldIndex >= 0 && from.getCurrentPath(oldIndex) == m.getFinalPath(fileIndex) && m.getFile(fileIndex).mayEqual(from.getFile(oldIndex))
}

// findStayingFiles returns isStaying by the file index of from.
func (m *migration) findStayingFiles(from *source) map[int]bool {
	staying := map[int]bool{}
	for index, oldIndex := range from.matches {
		staying[oldIndex] = m.isStaying(index, from)
	}
	return staying
}

// keepEdits renames the edited files among those that lose their final paths.
func (m *migration) keepEdits(detector *editDetector) error {
	for _, from := range m.sources {
		staying := m.findStayingFiles(from)
		// All are checked first, because the check of one file can read its neighbours.
		var edited []int
		readErrors := map[int]error{}
		for index, state := range from.states {
			if !state.isFinalized() || staying[index] {
				continue
			}
			if delivered, err := detector.findDeliveredFile(from.table.Files[index].Path); delivered == nil {
				edited, readErrors[index] = append(edited, index), err
			}
		}
		for _, index := range edited {
			tablePath, err := from.table.Files[index].Path, readErrors[index]
			if err == nil {
				err = m.keepEdit(tablePath, math.MaxInt)
			}
			if err := m.occupants.addIfLocked(tablePath, err); err != nil {
				return err
			}
			from.applyEvent(index, eventKeptAsEdit)
		}
	}
	return nil
}

// releaseOwnFiles leaves in place the member's own files among those that lose their final paths. They still supply pieces.
func (m *migration) releaseOwnFiles() error {
	written, err := m.readWrittenList()
	for _, from := range m.sources {
		staying := m.findStayingFiles(from)
		for index, state := range from.states {
			if state.isFinalized() && !staying[index] && !written.hasFile(from.getFile(index)) {
				from.applyEvent(index, eventKeptAsEdit)
			}
		}
	}
	return err
}

// chooseSourceVersions selects, for each file, the newest version that can hand it over. A
// changed file is retained and copied, unless there is no space for both.
func (m *migration) chooseSourceVersions() error {
	spareBytes, err := m.FreeSpace(m.outputDirectory)
	if err != nil {
		return err
	}
	spareBytes -= m.getSpaceReserve()
	for index, file := range m.table.Files {
		unchanged, changed, err := m.findSourceVersions(index)
		switch {
		case err != nil:
			return err
		case unchanged != nil:
			m.sourceVersions[index] = unchanged
		case file.Size > spareBytes:
			m.sourceVersions[index] = changed
		case changed != nil:
			spareBytes -= file.Size
		}
	}
	return nil
}

// findSourceVersions returns the newest version whose file may be unchanged or, without one,
// the newest whose file has some of the same pieces and may be overwritten.
func (m *migration) findSourceVersions(fileIndex int) (unchanged, changed *source, err error) {
	isMoved, err := m.isRegularFile(m.getPartialPath(fileIndex))
	if err != nil {
		return nil, nil, err
	}
	for _, from := range m.sources {
		if m.isStaying(fileIndex, from) {
			return from, nil, nil
		}
		oldIndex := from.matches[fileIndex]
		// The source version of a file that was moved before a crash no longer has it.
		if oldIndex < 0 || (from.states[oldIndex] == stateReleased) != isMoved {
			continue
		}
		switch file, oldFile := m.getFile(fileIndex), from.getFile(oldIndex); {
		case from.states[oldIndex].isFinalized() && file.HasSameDigest(oldFile.File): // Its pieces are imported in place.
			return from, nil, nil
		case !file.hasEqualPiece(oldFile):
		case file.mayEqual(oldFile):
			return from, nil, nil
		case changed == nil:
			changed = from
		}
	}
	return nil, changed, nil
}

// writePlan creates the record that describes the files as they will be after moveFiles.
func (m *migration) writePlan() error {
	for _, from := range m.sources {
		var exposed []int
		for index, chosen := range m.sourceVersions {
			if chosen != from {
				continue
			}
			changed := m.keepPieces(index)
			if m.isStaying(index, from) {
				m.record.owned.Set(index)
			} else if file, oldFile := m.getFile(index), from.getFile(from.matches[index]); file.hasEqualPiece(oldFile) && file.mayEqual(oldFile) {
				exposed = append(exposed, changed...)
			}
		}
		if err := errors.Join(from.useSpool(m.inheritSpool(from)), from.spoolPieces(sortUnique(exposed))); err != nil {
			return err
		}
	}
	if err := m.writeChanges(); err != nil {
		return err
	}
	return m.createRecord(m.record)
}

// keepPieces marks the pieces of a file that its source version holds with the same hash and in
// the same files. It returns the other pieces that the source version holds in that file.
func (m *migration) keepPieces(fileIndex int) (changed []int) {
	from := m.sourceVersions[fileIndex]
	file, oldFile := m.getFile(fileIndex), from.getFile(from.matches[fileIndex])
	for _, piece := range m.appendPieces(nil, fileIndex) {
		switch oldPiece, isEqual := file.findEqualPiece(piece, oldFile); {
		case !from.record.held.Has(oldPiece):
		case isEqual && m.hasSameExtents(piece, from, oldPiece):
			m.record.held.Set(piece)
		default:
			changed = append(changed, oldPiece)
		}
	}
	return changed
}

// hasSameExtents reports whether from hands over every file of piece, with the bytes
// of oldPiece at the same offsets.
func (m *migration) hasSameExtents(piece int, from *source, oldPiece int) bool {
	var extents []manifest.Extent
	for extent := range m.table.Extents(m.header, piece) {
		if m.sourceVersions[extent.FileIndex] != from {
			return false
		}
		extent.FileIndex = from.matches[extent.FileIndex]
		extents = append(extents, extent)
	}
	return slices.Equal(extents, slices.Collect(from.table.Extents(from.header, oldPiece)))
}

// inheritSpool returns a function that copies the pieces with an equal hash from the spool of
// from, since its files may lack them.
func (m *migration) inheritSpool(from *source) func(*spool) error {
	return func(older *spool) error {
		oldPieces := map[merkle.Hash]int{}
		for piece := range older.held.All() {
			oldPieces[from.tree.PieceHash(piece)] = piece
		}
		newer, err := openSpool(m.version)
		if err != nil {
			return err
		}
		buffer := make([]byte, from.header.PieceSize)
		for piece := m.header.TablePieceCount(); piece < m.header.PieceCount() && err == nil; piece++ {
			if oldPiece, exists := oldPieces[m.tree.PieceHash(piece)]; exists {
				data := buffer[:from.header.PieceLength(oldPiece)]
				if _, err = older.readPiece(oldPiece, data); err == nil {
					err = newer.addPiece(m.layout, piece, data)
				}
			}
		}
		return errors.Join(err, newer.file.Sync(), newer.close())
	}
}

// spoolPieces durably copies pieces into the spool, before their files are overwritten or
// deleted. It also looks in the files of others, and omits the pieces that are wrong, or locked or unreadable twice.
func (l *layout) spoolPieces(pieces []int, others ...*layout) error {
	if len(pieces) == 0 {
		return nil
	}
	spool, err := openSpool(l.version)
	if err != nil {
		return err
	}
	reader, buffer := l.newFinder(others), make([]byte, l.header.PieceSize)
	for _, piece := range slices.DeleteFunc(pieces, spool.held.Has) {
		data := buffer[:l.header.PieceLength(piece)]
		proof, err := reader.readPiece(piece, data)
		if err != nil && !isDataLoss(err) { // It may be transient.
			proof, err = reader.readPiece(piece, data)
		}
		if isDamage(err) || disk.IsInaccessible(err) {
			continue
		}
		if err == nil {
			err = spool.writePiece(piece, proof, data)
		}
		if err != nil {
			return errors.Join(err, spool.close())
		}
	}
	return errors.Join(spool.file.Sync(), spool.close())
}

func (m *migration) moveFiles() error {
	if err := m.preparePartialDirectory(); err != nil {
		return err
	}
	for index, from := range m.sourceVersions {
		if from == nil {
			continue
		}
		if err := m.handOverFile(index, from); err != nil {
			return err
		}
	}
	if err := m.keepReplacedFiles(); err != nil {
		return err
	}
	for _, from := range m.sources {
		if err := m.releaseFinalPaths(from); err != nil {
			return err
		}
	}
	return errors.Join(m.SyncDirectory(m.partialDirectory), m.writeOccupants(m.occupants))
}

func (m *migration) handOverFile(fileIndex int, from *source) error {
	oldIndex := from.matches[fileIndex]
	path, isStaying := from.getCurrentPath(oldIndex), m.isStaying(fileIndex, from)
	if path == "" {
		return nil
	}
	if executable := m.table.Files[fileIndex].Executable; executable != from.table.Files[oldIndex].Executable {
		_ = m.SetExecutable(path, executable) // FAT volumes have no such permission
	}
	if !isStaying {
		if err := m.moveToPartial(path, fileIndex); disk.IsInaccessible(err) {
			return m.releaseUnmovedPieces(fileIndex)
		} else if err != nil {
			return err
		}
	}
	from.applyEvent(oldIndex, eventHandedOver)
	return nil
}

// releaseUnmovedPieces follows a hand-over that a lock has prevented. The load finds the file's pieces missing and
// imports them, except that it would take another file of the right size at the final path for this one.
func (m *migration) releaseUnmovedPieces(fileIndex int) error {
	if !m.hasExpectedSize(fileIndex) {
		return nil
	}
	return m.clearHeldPieces(m.appendPieces(nil, fileIndex))
}

// releaseFinalPaths durably retains the files that from still has at final paths, and
// removes its directories that have become empty.
func (m *migration) releaseFinalPaths(from *source) error {
	if from.isRetired() {
		return nil
	}
	if err := from.preparePartialDirectory(); err != nil {
		return err
	}
	for index, state := range from.states {
		if from.applyEvent(index, eventSuperseded); !state.isFinalized() {
			continue
		}
		if err := m.occupants.addIfLocked(from.table.Files[index].Path, from.retainFile(index)); err != nil {
			return err
		}
	}
	required := m.listDirectories()
	for _, directory := range slices.Backward(from.listDirectories()) {
		if err := m.occupants.addIfLocked(directory, m.releaseDirectory(directory, required, m.occupants)); err != nil {
			return err
		}
	}
	return m.SyncDirectory(m.outputDirectory)
}

// releaseDirectory syncs a directory that files have left, and removes it unless it is in the sorted
// required. One with the member's own files stays, under an edited name if a file of l has its path.
func (l *layout) releaseDirectory(directory string, required []string, occupants occupantList) error {
	if l.checkDirectory(directory) != nil {
		return nil
	}
	// Otherwise the removal of the directory could be durable without the renames.
	if err := l.SyncDirectory(l.getOutputPath(directory)); err != nil {
		return err
	}
	hasPath := func(file manifest.File) bool { return strings.EqualFold(file.Path, directory) }
	if _, isRequired := slices.BinarySearch(required, directory); isRequired || l.removeUnusedDirectory(directory) || !slices.ContainsFunc(l.table.Files, hasPath) {
		return nil
	}
	for tablePath := range occupants {
		if exists, _ := l.isFileAt(tablePath); exists && strings.HasPrefix(tablePath, directory+"/") {
			return nil // Its release repeats this call.
		}
	}
	return l.keepEdit(directory, math.MaxInt)
}
