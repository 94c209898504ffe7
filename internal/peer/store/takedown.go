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

// confirmTakedowns sets takedownsID once the pack has no written or hidden file of selection's takedowns. It must follow their removal.
func (s *Store) confirmTakedowns(selected *selection.Selection) error {
	isDeleted := s.trimmedSelection == selected && s.deletedSelection == selected && !s.pack.hasPendingTakedown(selected.Takedowns)
	if len(selected.Takedowns.Digests) == 0 || !isDeleted {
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
