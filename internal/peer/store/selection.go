package store

import (
	"slices"
	"time"

	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
)

// rulesPollInterval separates the checks for a selection.SetPreference of another process. A member may be
// waiting for a file, so a store that is awake anyway checks after minRulesPollInterval. A timer
// of that length would cause most of a slow member's wake-ups (journal/where-the-time-goes.md).
const (
	rulesPollInterval    = 2 * time.Second
	minRulesPollInterval = 100 * time.Millisecond
)

// selectionInputs identifies what a Selection was built from.
type selectionInputs struct {
	rulesInfo, derivedInfo, takedownsInfo disk.Info // zero without a file
	order                                 *[]string
	// reloadCount covers two changes that the file's timestamps are too coarse to tell apart.
	reloadCount int64
}

// Selection returns the current selection, or nil until the file table is whole.
func (s *Store) Selection() *selection.Selection { return s.selection.Load() }

// SetOrder replaces Config.Order.
func (s *Store) SetOrder(order []string) {
	if !slices.Equal(*s.order.Load(), order) {
		s.order.Store(&order)
		s.scanRequest.Notify()
	}
}

// ReloadPreferences makes Run apply a selection.SetPreference at once.
func (s *Store) ReloadPreferences() {
	s.reloadCount.Add(1)
	s.scanRequest.Notify()
}

func (s *Store) readSelectionInputs() selectionInputs {
	info, _ := s.version.Lstat(s.version.GetRulesPath()) // selection.readRules reports an error
	takedownsInfo, _ := s.version.Lstat(takedown.GetPath(s.version.Location))
	derivedInfo, _ := s.version.Lstat(selection.GetDerivedPath(s.version.Location))
	return selectionInputs{info, derivedInfo, takedownsInfo, s.order.Load(), s.reloadCount.Load()}
}

func (s *Store) isSelectionStale() bool { return s.readSelectionInputs() != s.selectionInputs }

// loadSelection builds the selection and applies it to the pack, if there is one.
func (s *Store) loadSelection() error {
	s.selectionInputs = s.readSelectionInputs()
	if s.pack == nil {
		return nil
	}
	selected, err := selection.Load(s.pack.Layout, *s.selectionInputs.order)
	if err != nil {
		return err
	}
	for index, preference := range selected.Preferences {
		s.pack.setPreference(index, preference)
	}
	selected.ConfirmingPieces = s.pack.listConfirmingPieces()
	for _, piece := range selected.ConfirmingPieces {
		selected.Skipped.Clear(piece)
	}
	if previous := s.Selection(); previous != nil && previous.Takedowns.ID == selected.Takedowns.ID && previous.OverlapsRemoved.Equal(selected.OverlapsRemoved) && previous.Removed.Equal(selected.Removed) {
		selected.Created = previous.Created // A reload that removes nothing more must not postpone the timeouts of the removal.
	}
	s.selection.Store(selected)
	s.isRemovalDue, s.unskippedPieces = true, nil
	return nil
}

// listConfirmingPieces returns the missing pieces that an intact file with selection.PreferSkip shares with an omitted
// one. It cannot be verified without them. A piece that would displace an edit, or does not fit the volume, is left out.
func (p *pack) listConfirmingPieces() (pieces []int) {
	for index := range p.intact.Difference(p.finished).All() {
		if p.files[index].preference == selection.PreferSkip {
			pieces = p.appendPiecesIf(pieces, index, false)
		}
	}
	isOmitted := func(index int) bool { return p.files[index].isOmitted() }
	preventsFetch := func(index int) bool {
		return p.files[index].getState() == filestate.Damaged || p.Table.Files[index].Size > p.MaxFileSize(p.OutputDirectory)
	}
	return slices.DeleteFunc(sorted.Unique(pieces), func(piece int) bool {
		files := p.ListFiles([]int{piece})
		return !slices.ContainsFunc(files, isOmitted) || slices.ContainsFunc(files, preventsFetch)
	})
}

// updateConfirmingPieces reloads the selection if its ConfirmingPieces are stale.
func (s *Store) updateConfirmingPieces() error {
	if slices.Equal(s.pack.listConfirmingPieces(), s.Selection().ConfirmingPieces) {
		return nil
	}
	return s.reloadSelection()
}

// reloadSelection is loadSelection with a call of OnSelection.
func (s *Store) reloadSelection() error {
	err := s.loadSelection()
	if err == nil && s.pack != nil && s.config.OnSelection != nil {
		s.config.ApplyChange(func() { s.config.OnSelection(s.Selection()) })
	}
	return err
}

func (p *pack) setPreference(fileIndex int, preference selection.Preference) {
	p.files[fileIndex].preference = preference
	if preference == selection.PreferRemove || preference == selection.PreferSkip && !p.record.Owned.Has(fileIndex) {
		p.applyEvent(fileIndex, filestate.EventSkipped)
	} else {
		p.applyEvent(fileIndex, filestate.EventSelected)
	}
}

func (f *packFile) isLackedByChoice() bool { return f.preference.IsSkipped() && f.getState().IsIdle() }

// classifyProgress returns the state of a pack that is not complete, and the number of
// skipped files that it lacks.
func (p *pack) classifyProgress(selected *selection.Selection) (state State, skippedCount int) {
	if len(selected.SkippedFiles) == 0 && !p.record.Held.IsFull() {
		return Downloading, 0
	}
	for _, index := range selected.SkippedFiles {
		if p.files[index].isLackedByChoice() {
			skippedCount++
		}
	}
	switch {
	case !p.record.Held.Union(selected.Skipped).IsFull():
		return Downloading, skippedCount
	case p.embargoed.Count() > 0 && p.finished.Count()+p.embargoed.Count()+skippedCount == len(p.files):
		return Preloaded, skippedCount
	case skippedCount > 0 && p.finished.Count()+skippedCount == len(p.files):
		return Partial, skippedCount
	}
	return Verifying, skippedCount
}
