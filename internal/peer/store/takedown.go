package store

import (
	"slices"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// findSettledLayout returns the current layout if it is no older than the takedowns and has imported
// all that it can from retained files, and otherwise nil.
func (s *Store) findSettledLayout() *layout.Layout {
	if s.mayUseRetainedFiles() || s.version.Header.Version < s.Selection().Takedowns.Versions[s.version.PackName] {
		return nil
	}
	return s.pack.Layout
}

// hasOutdatedFiles reports whether an outdated version retains any file.
func (s *Store) hasOutdatedFiles() bool {
	return slices.ContainsFunc(s.superseded, func(older *layout.Version) bool {
		return s.Selection().Takedowns.IsOutdated(older) && len(older.ListRetainedFiles()) > 0
	})
}

// hasPendingTakedown reports whether a file that is taken down may still have its final path, and
// is not known to be the member's edit.
func (p *pack) hasPendingTakedown(takedowns takedown.Set) bool {
	for index, file := range p.Table.Files {
		if p.files[index].isFinalized() && p.files[index].editInfo == (disk.Info{}) && takedowns.Contains(file) {
			return true
		}
	}
	return len(p.listLockedOccupants()) > 0
}

// holdsTakenDownPiece reports whether a hidden file still has a piece that only removed files cover, and a taken-down
// one among them. After the removal such a piece is owed.
func (p *pack) holdsTakenDownPiece(selected *selection.Selection) bool {
	hidden := slices.DeleteFunc(slices.Collect(selected.Removed.All()), func(piece int) bool {
		return !p.record.Held.Has(piece) || slices.ContainsFunc(p.ListFiles([]int{piece}), p.finalized.Has)
	})
	return selected.Takedowns.OverlapsPieces(p.Layout, hidden)
}

// listPartlyKeptFiles returns Status.PartlyKeptFiles.
func (p *pack) listPartlyKeptFiles(selected *selection.Selection) (files []manifest.File) {
	for _, file := range selected.TakenDownFiles {
		first, end := p.Header.PieceRange(file)
		isKept := func(piece int) bool { return p.record.Held.Has(piece) && !selected.Removed.Has(piece) }
		if first < end && (isKept(first) || isKept(end-1)) {
			files = append(files, file)
		}
	}
	return files
}

// confirmTakedowns sets takedownsID once the pack has no written or hidden file of selection's takedowns. It must follow their removal.
func (s *Store) confirmTakedowns(selected *selection.Selection) error {
	isDeleted := s.trimmedSelection == selected && s.deletedSelection == selected && !s.pack.hasPendingTakedown(selected.Takedowns)
	if len(selected.Takedowns.Digests) == 0 || !isDeleted || s.retainsOwedTakenDownPiece || s.pack.holdsTakenDownPiece(selected) {
		return nil
	}
	if reclaim.RemoveOrphanedFiles(s.version.Location) != nil || s.isTrimDeferred && s.hasOutdatedFiles() {
		return nil // The next scan repeats it.
	}
	if err := output.CheckVersionPresent(s.version); err != nil { // The files of an unplugged drive are missing, but not deleted.
		return err
	}
	s.purgedInputs, s.purgeStart, s.takedownsID = purgeInputs{selected.Takedowns.ID, true}, time.Time{}, selected.Takedowns.ID
	return nil
}
