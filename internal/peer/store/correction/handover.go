package correction

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// handover hands the files of the older versions to a new one. A file that may be
// unchanged stays at its final path or becomes a partial file of the new version.
// Every other file is retained as a partial file of the version that had it.
//
// The new record is written before any file is handed over, and the older versions
// are retired afterwards. After a crash in between, the remaining moves are repeated.
type handover struct {
	*layout.Layout
	record         pieces.Record
	occupants      ownership.OccupantList
	sources        []*source // newest first
	sourceVersions []*source // by file index; nil for a file that starts empty
}

// source is an older version in a handover.
type source struct {
	pieces.MatchedVersion
	record pieces.Record
	states []filestate.State // by its own file index
	// unedited has, by that index, the metadata with which keepEdits found each file that loses its final path.
	unedited map[int]disk.Info
}

func (s *source) applyEvent(fileIndex int, event filestate.Event) {
	s.states[fileIndex] = s.states[fileIndex].GetNextState(event)
}

func (s *source) getCurrentPath(fileIndex int) string {
	return getPath(s.Layout, fileIndex, s.states[fileIndex])
}

// getUneditedFile returns a file at its final path. Unless keepEdits has checked it, its Info matches no file.
func (s *source) getUneditedFile(fileIndex int) fileio.CheckedFile {
	return fileio.CheckedFile{Path: s.GetFinalPath(fileIndex), Info: s.unedited[fileIndex]}
}

// HandOverVersions completes the handover to each version that has a file table. The
// versions in superseded precede current, oldest first. recoverVersion completes what a crash interrupted in one of them.
func HandOverVersions(superseded []*layout.Version, current *layout.Layout, patchContents map[int][]byte, now time.Time, recoverVersion func(*layout.Layout) error) error {
	firstActive := slices.IndexFunc(superseded, func(older *layout.Version) bool { return !older.IsRetired() })
	if firstActive < 0 {
		return nil
	}
	layouts, err := layout.ReadLayouts(superseded[firstActive:])
	if err != nil {
		return err
	}
	layouts = append(layouts, current)
	versions := append(slices.Clone(superseded), current.Version)
	for layoutIndex, target := range layouts {
		versionIndex := slices.Index(versions, target.Version)
		if versionIndex <= firstActive || target.IsRetired() {
			continue
		}
		// A crash between two retirements leaves active only versions that have never had a file. A repeated
		// handover would then take the incomplete files of retired ones for those that the record describes.
		predecessors := versions[firstActive:versionIndex]
		if isComplete := layoutIndex == 0 && hasRecord(target.Version) && !slices.ContainsFunc(predecessors, hasRecord); !isComplete {
			retired, err := readRetiredSources(target, superseded[:firstActive], layouts[:layoutIndex], patchContents)
			if err == nil {
				err = handOverFiles(append(retired, layouts[:layoutIndex]...), target, recoverVersion)
			}
			if err != nil {
				return err
			}
		}
		for _, older := range predecessors {
			if err := retire(older, now); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasRecord(v *layout.Version) bool { return v.HasMarker(layout.RecordFileName) }

// readRetiredSources returns the retired versions that a handover to l needs besides active. If
// a file has no edits.Stamp in active, any of them may tell it from an edit. Any of them may
// also have delivered a locked occupant.
func readRetiredSources(l *layout.Layout, retired []*layout.Version, active []*layout.Layout, patchContents map[int][]byte) ([]*layout.Layout, error) {
	isFirstAttempt := len(active) == 1 && !l.HasMarker(layout.RecordFileName)
	occupants, err := ownership.ReadOccupants(l.Location)
	if err != nil {
		return nil, err
	}
	if !isFirstAttempt || edits.HasUnverifiedFile(active[0].Version) || len(occupants.ListLockedPaths()) > 0 {
		return layout.ReadLayouts(retired)
	}
	var changed []int
	for index, oldIndex := range l.Table.MatchFiles(active[0].Table) {
		if patchContents[index] == nil && (oldIndex < 0 || !l.Table.Files[index].HasSameDigest(active[0].Table.Files[oldIndex])) {
			changed = append(changed, index)
		}
	}
	return pieces.ReadSupplierLayouts(l, retired, changed)
}

func handOverFiles(older []*layout.Layout, target *layout.Layout, recoverVersion func(*layout.Layout) error) error {
	record, isPlanned, err := pieces.ReadRecord(target.Version)
	if err != nil {
		return err
	}
	for _, previous := range older {
		if isPlanned || previous.IsRetired() {
			continue
		}
		if err := recoverVersion(previous); err != nil {
			return err
		}
	}
	occupants, err := ownership.ReadOccupants(target.Location)
	if err != nil {
		return err
	}
	h := handover{Layout: target, record: record, occupants: occupants, sourceVersions: make([]*source, len(target.Table.Files))}
	for _, matched := range pieces.NewFinder(target, older).MatchedVersions {
		source, err := openSource(matched)
		if err != nil {
			return err
		}
		h.sources = append(h.sources, source)
	}
	written, err := ownership.ReadWrittenList(h.Location)
	if err != nil {
		return err
	}
	if err := h.keepEdits(edits.NewDetector(older, target), written); err != nil {
		return err
	}
	h.releaseOwnFiles(written)
	if err := cmp.Or(h.chooseSourceVersions(), h.FindOutput()); err != nil { // No plan must omit the files of an unplugged drive.
		return err
	}
	if !isPlanned {
		if err := h.writePlan(); err != nil {
			return err
		}
	}
	return h.moveFiles()
}

func openSource(older pieces.MatchedVersion) (*source, error) {
	record, _, err := pieces.ReadRecord(older.Version)
	if err != nil {
		return nil, err
	}
	partialNames, err := older.ListDirectory(older.PartialDirectory)
	if fileio.IgnoreNotExist(err) != nil {
		return nil, err
	}
	s, owner := &source{MatchedVersion: older, record: record, unedited: map[int]disk.Info{}, states: make([]filestate.State, len(older.Table.Files))}, edits.NewDeliveries(older.Layout, record)
	for index := range s.states {
		_, exists := slices.BinarySearch(partialNames, strconv.Itoa(index))
		if !exists {
			if exists, err = owner.HasDeliveredFile(index); err != nil {
				return nil, err
			}
			s.applyEvent(index, filestate.EventFound)
		} else if owner.IsRetired {
			s.applyEvent(index, filestate.EventSuperseded)
		}
		if !exists {
			s.states[index] = filestate.Released
		}
	}
	return s, nil
}

// isStaying reports whether from has a file at its new final path, possibly unchanged.
func (h *handover) isStaying(fileIndex int, from *source) bool {
	oldIndex := from.Matches[fileIndex]
	return oldIndex >= 0 && from.getCurrentPath(oldIndex) == h.GetFinalPath(fileIndex) && h.GetFile(fileIndex).MayEqual(from.GetFile(oldIndex))
}

// findStayingFiles returns isStaying by the file index of from.
func (h *handover) findStayingFiles(from *source) map[int]bool {
	staying := map[int]bool{}
	for index, oldIndex := range from.Matches {
		staying[oldIndex] = h.isStaying(index, from)
	}
	return staying
}

// keepEdits renames the edited files among those that lose their final paths.
func (h *handover) keepEdits(detector *edits.Detector, written ownership.WrittenList) error {
	for _, from := range h.sources {
		staying := h.findStayingFiles(from)
		// All are checked first, because the check of one file can read its neighbours.
		var edited []int
		readErrors := map[int]error{}
		for index, state := range from.states {
			if !state.IsFinalized() || staying[index] {
				continue
			}
			delivered, err := detector.FindDeliveredFile(from.Table.Files[index].Path)
			if err != nil { // After one I/O error the file can still be handed over.
				delivered, err = detector.FindDeliveredFile(from.Table.Files[index].Path)
			}
			if delivered == nil {
				edited, readErrors[index] = append(edited, index), err
			} else {
				from.unedited[index] = delivered.Checked.Info
			}
		}
		for _, index := range edited {
			tablePath, err := from.Table.Files[index].Path, readErrors[index]
			if err == nil {
				err = edits.KeepEdit(h.Layout, tablePath, math.MaxInt)
			}
			isOwnAndUnreadable := readErrors[index] != nil && !written.HasFile(from.GetFile(index)) // It may be unedited, and then keeps its path.
			if !isOwnAndUnreadable {
				if err := h.occupants.AddIfLocked(tablePath, err); err != nil {
					return err
				}
			}
			from.applyEvent(index, filestate.EventKeptAsEdit)
		}
	}
	return nil
}

// releaseOwnFiles leaves in place the member's own files among those that lose their final paths. They still supply pieces.
func (h *handover) releaseOwnFiles(written ownership.WrittenList) {
	for _, from := range h.sources {
		staying := h.findStayingFiles(from)
		for index, state := range from.states {
			if state.IsFinalized() && !staying[index] && !written.HasFile(from.GetFile(index)) {
				from.applyEvent(index, filestate.EventKeptAsEdit)
			}
		}
	}
}

// chooseSourceVersions selects, for each file, the newest version that can hand it over. A
// changed file is retained and copied, unless there is no space for both.
func (h *handover) chooseSourceVersions() error {
	spareBytes, err := h.FreeSpace(h.OutputDirectory)
	if err != nil {
		return err
	}
	spareBytes -= h.GetSpaceReserve()
	for index, file := range h.Table.Files {
		unchanged, changed, err := h.findSourceVersions(index)
		switch {
		case err != nil:
			return err
		case unchanged != nil:
			h.sourceVersions[index] = unchanged
		case file.Size > spareBytes:
			h.sourceVersions[index] = changed
		case changed != nil:
			spareBytes -= file.Size
		}
	}
	return nil
}

// findSourceVersions returns the newest version whose file may be unchanged or, without one,
// the newest whose file has some of the same pieces and may be overwritten.
func (h *handover) findSourceVersions(fileIndex int) (unchanged, changed *source, err error) {
	isMoved, err := fileio.IsRegularFile(h.FS, h.GetPartialPath(fileIndex))
	if err != nil {
		return nil, nil, err
	}
	for _, from := range h.sources {
		if h.isStaying(fileIndex, from) {
			return from, nil, nil
		}
		oldIndex := from.Matches[fileIndex]
		// If a crash followed the move, the source is a version that no longer has the file. Otherwise it is one that has it.
		if oldIndex < 0 || (from.states[oldIndex] == filestate.Released) != isMoved {
			continue
		}
		switch file, oldFile := h.GetFile(fileIndex), from.GetFile(oldIndex); {
		case from.states[oldIndex].IsFinalized() && file.HasSameDigest(oldFile.File): // Its pieces are imported in place.
			return from, nil, nil
		case !file.HasEqualPiece(oldFile):
		case file.MayEqual(oldFile):
			return from, nil, nil
		case changed == nil:
			changed = from
		}
	}
	return nil, changed, nil
}

// writePlan creates the record that describes the files as they will be after moveFiles.
func (h *handover) writePlan() error {
	for _, from := range h.sources {
		var exposed []int
		for index, chosen := range h.sourceVersions {
			if chosen != from {
				continue
			}
			changed := h.keepPieces(index)
			if h.isStaying(index, from) {
				h.record.Owned.Set(index)
			} else if file, oldFile := h.GetFile(index), from.GetFile(from.Matches[index]); file.HasEqualPiece(oldFile) && file.MayEqual(oldFile) {
				exposed = append(exposed, changed...)
			}
		}
		if err := errors.Join(pieces.UseSpool(from.Version, h.inheritSpool(from)), pieces.SpoolPieces(from.Layout, sorted.Unique(exposed))); err != nil {
			return err
		}
	}
	if err := h.writeChanges(); err != nil {
		return err
	}
	return pieces.CreateRecord(h.Version, h.record)
}

// keepPieces marks the pieces of a file that its source version holds with the same hash and in
// the same files. It returns the other pieces that the source version holds in that file.
func (h *handover) keepPieces(fileIndex int) (changed []int) {
	from := h.sourceVersions[fileIndex]
	file, oldFile := h.GetFile(fileIndex), from.GetFile(from.Matches[fileIndex])
	for _, piece := range h.AppendPieces(nil, fileIndex) {
		switch oldPiece, isEqual := file.FindEqualPiece(piece, oldFile); {
		case !from.record.Held.Has(oldPiece):
		case isEqual && h.hasSameExtents(piece, from, oldPiece):
			h.record.Held.Set(piece)
		default:
			changed = append(changed, oldPiece)
		}
	}
	return changed
}

// hasSameExtents reports whether from hands over every file of piece, with the bytes
// of oldPiece at the same offsets.
func (h *handover) hasSameExtents(piece int, from *source, oldPiece int) bool {
	var extents []manifest.Extent
	for extent := range h.Table.Extents(h.Header, piece) {
		if h.sourceVersions[extent.FileIndex] != from {
			return false
		}
		extent.FileIndex = from.Matches[extent.FileIndex]
		extents = append(extents, extent)
	}
	return slices.Equal(extents, slices.Collect(from.Table.Extents(from.Header, oldPiece)))
}

// inheritSpool returns a function that copies the pieces with an equal hash from the spool of
// from, since its files may lack them.
func (h *handover) inheritSpool(from *source) func(*pieces.Spool) error {
	return func(older *pieces.Spool) error {
		oldPieces := map[merkle.Hash]int{}
		for piece := range older.Held.All() {
			oldPieces[from.Tree.PieceHash(piece)] = piece
		}
		newer, err := pieces.OpenSpool(h.Version)
		if err != nil {
			return err
		}
		buffer := make([]byte, from.Header.PieceSize)
		for piece := h.Header.TablePieceCount(); piece < h.Header.PieceCount() && err == nil; piece++ {
			if oldPiece, exists := oldPieces[h.Tree.PieceHash(piece)]; exists {
				data := buffer[:from.Header.PieceLength(oldPiece)]
				if _, err = older.ReadPiece(oldPiece, data); err == nil {
					err = newer.AddPiece(h.Layout, piece, data)
				}
			}
		}
		return errors.Join(err, newer.File.Sync(), newer.Close())
	}
}

func (h *handover) moveFiles() error {
	if err := h.PreparePartialDirectory(); err != nil {
		return err
	}
	for index, from := range h.sourceVersions {
		if from == nil {
			continue
		}
		if err := h.handOverFile(index, from); err != nil {
			return err
		}
		h.updatePermissions(index, from)
	}
	if err := h.keepReplacedFiles(); err != nil {
		return err
	}
	for _, from := range h.sources {
		if err := h.releaseFinalPaths(from); err != nil {
			return err
		}
	}
	return errors.Join(h.SyncDirectory(h.PartialDirectory), ownership.WriteOccupants(h.Location, h.occupants))
}

func (h *handover) handOverFile(fileIndex int, from *source) error {
	oldIndex := from.Matches[fileIndex]
	path, isStaying := from.getCurrentPath(oldIndex), h.isStaying(fileIndex, from)
	if path == "" {
		return nil
	}
	if !isStaying {
		file, err := from.getUneditedFile(oldIndex), error(nil)
		if !from.states[oldIndex].IsFinalized() {
			file, err = fileio.InspectFile(h.FS, path)
		}
		if err == nil {
			err = pieces.MoveToPartial(h.Layout, file, fileIndex)
		}
		if disk.IsInaccessible(err) {
			return h.releaseUnmovedPieces(fileIndex)
		} else if err != nil {
			return err
		}
	}
	from.applyEvent(oldIndex, filestate.EventHandedOver)
	return nil
}

// updatePermissions follows handOverFile, because it sets the change time. It also covers a file that moved before a crash.
func (h *handover) updatePermissions(fileIndex int, from *source) {
	executable := h.Table.Files[fileIndex].Executable
	if executable == from.Table.Files[from.Matches[fileIndex]].Executable {
		return
	}
	path := h.GetPartialPath(fileIndex)
	if h.record.Owned.Has(fileIndex) {
		path = h.GetFinalPath(fileIndex)
	}
	_ = h.SetExecutable(path, executable) // FAT volumes have no such permission
}

// releaseUnmovedPieces follows a hand-over that a lock has prevented. The load finds the file's pieces missing and
// imports them, except that it would take another file of the right size at the final path for this one.
func (h *handover) releaseUnmovedPieces(fileIndex int) error {
	if !h.HasExpectedSize(fileIndex) {
		return nil
	}
	return pieces.ClearHeldPieces(h.Version, h.AppendPieces(nil, fileIndex))
}

// releaseFinalPaths durably retains the files that from still has at final paths, and
// removes its directories that have become empty.
func (h *handover) releaseFinalPaths(from *source) error {
	if from.IsRetired() {
		return nil
	}
	if err := from.PreparePartialDirectory(); err != nil {
		return err
	}
	for index, state := range from.states {
		if from.applyEvent(index, filestate.EventSuperseded); !state.IsFinalized() {
			continue
		}
		if err := h.occupants.AddIfLocked(from.Table.Files[index].Path, RetainFile(edits.DeliveredFile{TableFile: from.GetFile(index), Checked: from.getUneditedFile(index)})); err != nil {
			return err
		}
	}
	required := h.ListDirectories()
	for _, directory := range slices.Backward(from.ListDirectories()) {
		if err := h.occupants.AddIfLocked(directory, ReleaseDirectory(h.Layout, directory, required, h.occupants)); err != nil {
			return err
		}
	}
	return h.SyncDirectory(h.OutputDirectory)
}

// ReleaseDirectory syncs a directory that files have left, and removes it unless it is in the sorted
// required. One with the member's own files stays, under an edited name if a file of l has its path.
func ReleaseDirectory(l *layout.Layout, directory string, required []string, occupants ownership.OccupantList) error {
	if l.CheckDirectory(directory) != nil {
		return nil
	}
	// Otherwise the removal of the directory could be durable without the renames.
	if err := l.SyncDirectory(l.GetOutputPath(directory)); err != nil {
		return err
	}
	hasPath := func(file manifest.File) bool { return strings.EqualFold(file.Path, directory) }
	if _, isRequired := slices.BinarySearch(required, directory); isRequired || l.RemoveUnusedDirectory(directory) || !slices.ContainsFunc(l.Table.Files, hasPath) {
		return nil
	}
	for tablePath := range occupants {
		if exists, _ := l.IsFileAt(tablePath); exists && strings.HasPrefix(tablePath, directory+"/") {
			return nil // The store calls ReleaseDirectory again when that occupant has left.
		}
	}
	return edits.KeepEdit(l, directory, math.MaxInt)
}

// getPath returns where a file in state is, or "" for filestate.Released.
func getPath(l *layout.Layout, fileIndex int, state filestate.State) string {
	switch {
	case state == filestate.Released:
		return ""
	case state.IsFinalized():
		return l.GetFinalPath(fileIndex)
	}
	return l.GetPartialPath(fileIndex)
}
