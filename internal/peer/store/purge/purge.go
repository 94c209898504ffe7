package purge

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// OwedPieceFinder returns the pieces of a version that partners are owed in open swaps, and
// whether a message in flight may still add one.
type OwedPieceFinder func(manifest.Header) (owed *bitmap.Bitmap, awaitsAnswer bool)

// AnswerTimeout is how long a removal waits for the answers to earlier requests, which
// may name any piece that was offered then.
const AnswerTimeout = time.Minute

// SettlementTimeout is how long a removal keeps the pieces that open swaps owe. A partner
// may never return, and one that returns later writes off at most two pieces. It also delays the confirmation of a takedown.
const SettlementTimeout = 4 * time.Minute

// Plan is one run for one pack.
type Plan struct {
	pack         layout.Location
	takedowns    takedown.Set
	versions     []*layout.Version // oldest first
	owed         map[*layout.Version]*bitmap.Bitmap
	traceRemoval Tracer
	AwaitsAnswer bool
}

// errAwaitsAnswer postpones a purge, because a partner's answer may name any piece that it would delete.
var errAwaitsAnswer = errors.New("a request is unanswered")

// FindNoOwedPieces is the OwedPieceFinder of a pack without open swaps.
func FindNoOwedPieces(header manifest.Header) (*bitmap.Bitmap, bool) {
	return bitmap.New(header.PieceCount()), false
}

// LimitAnswerWait returns the OwedPieceFinder of a purge that was first attempted at start. A pack that is not loaded
// answers no request, so it awaits only the answers to its own, for at most AnswerTimeout. After SettlementTimeout it
// owes nothing. hasUnansweredRequest may be nil.
func LimitAnswerWait(findOwed OwedPieceFinder, hasUnansweredRequest func(manifest.Header) bool, start time.Time) OwedPieceFinder {
	return func(header manifest.Header) (*bitmap.Bitmap, bool) {
		if time.Since(start) >= SettlementTimeout {
			return FindNoOwedPieces(header)
		}
		awaitsAnswer := hasUnansweredRequest != nil && time.Since(start) < AnswerTimeout && hasUnansweredRequest(header)
		owed, _ := findOwed(header) // second, since an answer turns a request into an owed piece
		return owed, awaitsAnswer
	}
}

// ApplyToPack applies the stored takedowns to a pack whose Store cannot be opened, unless findOwed awaits an answer.
// It must not run during output.MoveFiles. recorder may be nil.
func ApplyToPack(fileSystem disk.FS, stateDirectory, packName string, findOwed OwedPieceFinder, recorder *trace.Recorder) error {
	return purgeClosedPacks(fileSystem, stateDirectory, func(pack layout.Location) bool { return pack.PackName == packName }, findOwed, recorder)
}

func purgeClosedPacks(fileSystem disk.FS, stateDirectory string, isSelected func(pack layout.Location) bool, findOwed OwedPieceFinder, recorder *trace.Recorder) error {
	root, err := layout.ReadLocation(fileSystem, stateDirectory)
	takedowns, takedownsErr := takedown.Load(root)
	if err := cmp.Or(takedownsErr, err); err != nil || len(takedowns.Digests) == 0 {
		return fileio.IgnoreNotExist(err)
	}
	if isMoving, err := fileio.IsRegularFile(root.FS, root.GetMoveFilePath()); isMoving || err != nil {
		return errors.Join(err, errors.New("the files are spread over several output directories"))
	}
	packs, err := root.ListPacks()
	for _, pack := range slices.DeleteFunc(packs, func(pack layout.Location) bool { return !isSelected(pack) }) {
		versions, listErr := pack.ListVersions()
		if count := len(versions); count > 0 && !pack.IsInactive() && !versions[count-1].HasMarker(layout.TableFileName) {
			versions = versions[:count-1] // The newest version's Store deletes its taken-down pieces once it has the table.
		}
		if err = errors.Join(err, listErr); listErr == nil {
			err = errors.Join(err, NewPlan(pack, takedowns, versions, findOwed, NewTracer(recorder)).DeleteFiles())
		}
	}
	return err
}

// NewPlan asks findOwed about each of versions, which are those of the pack of l, oldest first. It writes nothing.
func NewPlan(l layout.Location, takedowns takedown.Set, versions []*layout.Version, findOwed OwedPieceFinder, traceRemoval Tracer) Plan {
	p := Plan{l, takedowns, versions, map[*layout.Version]*bitmap.Bitmap{}, traceRemoval, false}
	for _, stored := range versions {
		owed, awaitsAnswer := findOwed(stored.Header)
		p.owed[stored], p.AwaitsAnswer = owed, p.AwaitsAnswer || awaitsAnswer
	}
	return p
}

// ErrKeepsOwedPiece makes the caller repeat a purge.
var ErrKeepsOwedPiece = errors.New("a partner is owed a piece of a taken-down file")

// checkOwedPieces follows the deletions. It returns ErrKeepsOwedPiece if an owed piece that is still stored may have taken-down bytes.
func (p Plan) checkOwedPieces(layouts []*layout.Layout) error {
	for _, stored := range p.versions {
		if p.owed[stored].Count() == 0 {
			continue
		}
		record, _, err := pieces.DecodeRecordFile(stored)
		held := record.Held
		err = errors.Join(fileio.IgnoreNotExist(err), pieces.UseSpool(stored, func(opened *pieces.Spool) error {
			held = held.Union(opened.Held)
			return nil
		}))
		if err != nil {
			return err
		}
		kept := slices.DeleteFunc(slices.Collect(p.owed[stored].All()), func(piece int) bool { return piece < stored.Header.TablePieceCount() || !held.Has(piece) })
		index := slices.IndexFunc(layouts, func(other *layout.Layout) bool { return other.Version == stored })
		if len(kept) > 0 && (index < 0 || p.takedowns.OverlapsPieces(layouts[index], kept)) {
			return ErrKeepsOwedPiece
		}
	}
	return nil
}

// DeleteFiles carries out the plan durably. It deletes nothing and fails if AwaitsAnswer is set. It also fails, after
// all other deletions, while it keeps an owed piece of a taken-down file.
func (p Plan) DeleteFiles() error {
	if p.AwaitsAnswer {
		return errAwaitsAnswer
	}
	pack := p.pack
	layouts, err := layout.ReadLayouts(p.versions)
	if err := errors.Join(err, output.CheckPresent(pack)); err != nil { // The partial files may be another download's.
		return err
	}
	selected := map[*layout.Layout][]int{}
	for _, stored := range layouts { // First, because an owed piece may be in the files of another version.
		if spoolErr := pieces.SpoolPieces(stored, slices.Collect(p.owed[stored.Version].All()), layouts...); !disk.IsFull(spoolErr) {
			err = errors.Join(err, spoolErr)
		}
	}
	for _, stored := range layouts {
		var newest *layout.Layout
		if pack.IsInactive() { // An inactive pack imports nothing, so its retained files may be deleted.
			newest = layouts[len(layouts)-1]
		}
		selected[stored] = takedown.SelectFiles(stored, p.takedowns, newest)
		err = errors.Join(err, p.releasePieces(stored, selected[stored]))
	}
	if err != nil {
		return err
	}
	err = errors.Join(p.deleteWrittenFiles(), reclaim.RemoveOrphanedFiles(pack))
	for _, stored := range layouts {
		err = errors.Join(err, p.trimPartialFiles(stored, selected[stored]), disownDeletedFiles(stored, selected[stored]))
	}
	for _, stored := range p.versions { // Without a table, any piece may be taken down.
		if !slices.ContainsFunc(layouts, func(other *layout.Layout) bool { return other.Version == stored }) {
			err = errors.Join(err, p.releaseUnidentifiedPieces(stored), fileio.RemoveFiles(stored.FS, stored.PartialDirectory, fileio.ListEntryPaths(stored.FS, stored.PartialDirectory)))
		}
	}
	return errors.Join(err, pack.FindOutput(), p.checkOwedPieces(layouts))
}

func (p Plan) deleteWrittenFiles() error {
	written, err := ownership.ReadWrittenList(p.pack)
	_, deleteErr := ownership.DeleteWrittenFiles(p.pack, slices.DeleteFunc(written.ListEntries(), func(entry ownership.WrittenFile) bool {
		return entry.PackName != p.pack.PackName || !entry.IsTakenDown(p.takedowns)
	}))
	return errors.Join(err, deleteErr)
}

// releaseUnidentifiedPieces durably reduces the spool of a version without a file table to the table's and the owed pieces.
func (p Plan) releaseUnidentifiedPieces(v *layout.Version) error {
	err := pieces.UseSpool(v, func(opened *pieces.Spool) error {
		for _, piece := range pieces.Subtract(opened.Held, p.owed[v]) {
			if piece >= v.Header.TablePieceCount() && v == p.versions[len(p.versions)-1] && v.IsInactive() { // Only the newest version can be loaded again, so only its losses are traced.
				p.traceRemoval(v, piece)
			}
		}
		return nil
	})
	return errors.Join(err, pieces.TrimSpool(v, p.owed[v]))
}

// releasePieces durably withdraws the pieces of files, except the owed ones and those that findRemovablePieces omits. It spools those of the files at
// final paths, or withdraws them too on a full disk.
func (p Plan) releasePieces(l *layout.Layout, files []int) error {
	stored, _, err := pieces.DecodeRecordFile(l.Version)
	if fileio.IgnoreNotExist(err) != nil {
		return err
	}
	isRetired, kept := l.IsRetired(), p.owed[l.Version]
	if !isRetired {
		kept = bitmap.NewFull(kept.Len()).Difference(findRemovablePieces(l, files)).Union(kept)
	}
	var released, spooled []int
	for _, index := range files {
		isPartial, _ := fileio.IsRegularFile(l.FS, l.GetPartialPath(index)) // An error recurs in trimPartialFiles.
		for _, piece := range l.AppendPieces(nil, index) {
			if stored.Held.Has(piece) && !kept.Has(piece) {
				released = append(released, piece)
			} else if stored.Held.Has(piece) && !isPartial {
				spooled = append(spooled, piece)
			}
		}
	}
	if err := pieces.SpoolPieces(l, sorted.Unique(slices.Clone(spooled))); err != nil && !disk.IsFull(err) {
		return err
	}
	err = pieces.UseSpool(l.Version, func(opened *pieces.Spool) error {
		spooled = slices.DeleteFunc(spooled, opened.Held.Has)
		if !isRetired { // The record lacks the pieces that arrived before the file table, until a load has succeeded.
			released = append(released, pieces.Subtract(opened.Held, kept)...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	released = sorted.Unique(append(released, spooled...))
	for _, piece := range released {
		if !isRetired {
			p.traceRemoval(l.Version, piece)
		}
	}
	return errors.Join(pieces.ClearHeldPieces(l.Version, released), pieces.TrimSpool(l.Version, kept))
}

// findRemovablePieces returns the pieces of files. It omits the shared ones, unless the pack is inactive and so gets no correction.
func findRemovablePieces(l *layout.Layout, files []int) *bitmap.Bitmap {
	removable := l.FindExclusivePieces(func(index int) bool {
		_, isSelected := slices.BinarySearch(files, index)
		return isSelected
	})
	if l.IsInactive() {
		for _, index := range files {
			for _, piece := range l.AppendPieces(nil, index) {
				removable.Set(piece)
			}
		}
	}
	return removable
}

// trimPartialFiles durably reduces the partial files of files to their held pieces.
func (p Plan) trimPartialFiles(l *layout.Layout, files []int) error {
	stored, _, err := pieces.DecodeRecordFile(l.Version)
	if err = fileio.IgnoreNotExist(err); err != nil || len(files) == 0 {
		return err
	}
	for _, index := range files {
		trimErr := pieces.TrimPartialFile(l, index, stored.Held)
		if exists, _ := fileio.IsRegularFile(l.FS, l.GetPartialPath(index)); disk.IsFull(trimErr) && !exists && !l.IsRetired() {
			TraceDeletion(l, p.traceRemoval, index, stored.Held)
		}
		err = errors.Join(err, trimErr)
	}
	return errors.Join(err, fileio.RemoveFiles(l.FS, l.PartialDirectory, []string{l.GetCopyPath()}))
}

// disownDeletedFiles releases the final paths of files, except those of written files that remain. It
// replaces the record, so the version must not be loaded.
func disownDeletedFiles(l *layout.Layout, files []int) error {
	stored, isFound, err := pieces.ReadRecord(l.Version)
	if !isFound || l.IsRetired() {
		return err
	}
	written, err := ownership.ReadWrittenList(l.Location)
	if err != nil {
		return err
	}
	isChanged, stamps := false, edits.ReadStamps(l.Version)
	for _, index := range files {
		if exists, err := fileio.IsRegularFile(l.FS, l.GetFinalPath(index)); err != nil || exists && written.HasFile(l.GetFile(index)) {
			continue
		}
		if isChanged = stored.Owned.Clear(index) || isChanged; stamps[index].Size != edits.RemovedSize {
			_ = edits.WriteStamp(l.Version, index, edits.Stamp{Size: edits.RemovedSize}) // A full disk must not stop the purge.
		}
	}
	if !isChanged {
		return nil
	}
	return space.WriteWithReserve(l, l.StateDirectory, func() error { return pieces.CreateRecord(l.Version, stored) })
}

// SetTakedowns durably replaces the takedowns, which an open Store applies within seconds. It
// applies them itself to the packs that layout.SetActivePacks has left out, except editions, so it must not run during output.MoveFiles. recorder may be nil.
func SetTakedowns(fileSystem disk.FS, stateDirectory string, takedowns takedown.Set, recorder *trace.Recorder) error {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	takedowns.Digests = sorted.Unique(slices.Clone(takedowns.Digests))
	if stored := takedown.Read(root); !stored.IsEqual(takedowns) {
		if err := takedown.Write(root, takedowns); err != nil {
			return fmt.Errorf("save the takedowns: %w", err)
		}
	}
	return purgeClosedPacks(fileSystem, stateDirectory, func(pack layout.Location) bool { return pack.IsInactive() && !pack.IsEdition() }, FindNoOwedPieces, recorder)
}

// ApplyToClosedEditions is ApplyToPack for the editions that layout.SetActivePacks has left out, which may still settle their swaps.
func ApplyToClosedEditions(fileSystem disk.FS, stateDirectory string, findOwed OwedPieceFinder, recorder *trace.Recorder) error {
	return purgeClosedPacks(fileSystem, stateDirectory, func(pack layout.Location) bool { return pack.IsInactive() && pack.IsEdition() }, findOwed, recorder)
}
