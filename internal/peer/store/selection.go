package store

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// rulesPollInterval separates the checks for a SetPreference of another process. A member may be
// waiting for a file, so a store that is awake anyway checks after minRulesPollInterval. A timer
// of that length would cause most of a slow member's wake-ups (journal/where-the-time-goes.md).
const (
	rulesPollInterval    = 2 * time.Second
	minRulesPollInterval = 100 * time.Millisecond
)

// Selection is the operator's order and the member's preferences, applied to a file table.
// It is immutable.
type Selection struct {
	Files []manifest.File
	// Ranks has one entry for each file. Lower ranks are to be fetched first.
	Ranks []int
	// Skipped has the pieces that only skipped files need, except for confirmingPieces. Removed, a
	// subset, has those that the store will delete, and that must no longer be offered to partners.
	Skipped, Removed *bitmap.Bitmap

	preferences      []Preference // by file index
	skippedFiles     []int        // ascending
	orderedFiles     []int        // see listOrderedFiles
	takenDownFiles   []manifest.File
	takenDownIndexes []int
	ownPreferences   []Preference // preferences without the takedowns
	takedowns        Takedowns
	overlapsRemoved  *bitmap.Bitmap // Removed, and the pieces that those files share
	confirmingPieces []int          // see listConfirmingPieces
	created          time.Time
}

// selectionInputs identifies what a Selection was built from.
type selectionInputs struct {
	rulesInfo, takedownsInfo disk.Info // zero without a file
	order                    *[]string
	// reloadCount covers two changes that the file's timestamps are too coarse to tell apart.
	reloadCount int64
}

func (l *layout) buildSelection(order []string, rules []rule) *Selection {
	files := l.table.Files
	matched := newRuleSet(rules)
	preferences := matched.listPreferences(files)
	selection := &Selection{
		Files: files, Ranks: l.rankFiles(order), orderedFiles: l.listOrderedFiles(order), preferences: preferences, created: time.Now(),
		Skipped: l.findExclusivePieces(func(index int) bool { return preferences[index].IsSkipped() }),
		Removed: l.findExclusivePieces(func(index int) bool { return preferences[index] == PreferRemove }),
	}
	selection.overlapsRemoved = bitmap.New(l.header.PieceCount())
	for index, preference := range preferences {
		if preference == PreferRemove {
			selection.overlapsRemoved.SetRange(l.header.PieceRange(files[index]))
		}
		if preference == PreferFirst { // The operator's order still applies within one rule.
			selection.Ranks[index] -= matched.findRule(files[index].Path).number * (len(order) + 2)
		} else if preference.IsSkipped() {
			selection.skippedFiles = append(selection.skippedFiles, index)
		}
	}
	return selection
}

// findExclusivePieces returns the pieces that hold bytes of included files, and of no others.
func (l *layout) findExclusivePieces(isIncluded func(fileIndex int) bool) *bitmap.Bitmap {
	included, others := bitmap.New(l.header.PieceCount()), bitmap.New(l.header.PieceCount())
	for index, file := range l.table.Files {
		if isIncluded(index) {
			included.SetRange(l.header.PieceRange(file))
		} else {
			others.SetRange(l.header.PieceRange(file))
		}
	}
	return included.Difference(others)
}

// Selection returns the current selection, or nil until the file table is whole.
func (s *Store) Selection() *Selection { return s.selection.Load() }

// SetOrder replaces Config.Order.
func (s *Store) SetOrder(order []string) {
	if !slices.Equal(*s.order.Load(), order) {
		s.order.Store(&order)
		s.scanRequest.Notify()
	}
}

// ReloadPreferences makes Run apply a SetPreference at once.
func (s *Store) ReloadPreferences() {
	s.reloadCount.Add(1)
	s.scanRequest.Notify()
}

func (s *Store) readSelectionInputs() selectionInputs {
	info, _ := s.version.Lstat(s.version.getRulesPath()) // readRules reports an error
	takedownsInfo, _ := s.version.Lstat(s.version.getTakedownsPath())
	return selectionInputs{info, takedownsInfo, s.order.Load(), s.reloadCount.Load()}
}

func (s *Store) isSelectionStale() bool { return s.readSelectionInputs() != s.selectionInputs }

// loadSelection builds the selection and applies it to the pack, if there is one.
func (s *Store) loadSelection() error {
	s.selectionInputs = s.readSelectionInputs()
	if s.pack == nil {
		return nil
	}
	takedowns, takedownsErr := s.pack.loadTakedowns() // first, so that the rules are at least as new
	rules, err := s.pack.readRules()
	if err := cmp.Or(takedownsErr, err); err != nil {
		return err
	}
	selection := s.pack.buildSelection(*s.selectionInputs.order, rules)
	selection.takedowns, selection.ownPreferences = takedowns, selection.preferences
	if len(takedowns.Digests) > 0 {
		ownRules, err := s.pack.readStoredRules()
		if err != nil {
			return err
		}
		selection.ownPreferences = newRuleSet(ownRules).listPreferences(selection.Files)
	}
	for index, preference := range selection.preferences {
		if takedowns.contains(selection.Files[index]) {
			selection.takenDownFiles = append(selection.takenDownFiles, selection.Files[index])
			selection.takenDownIndexes = append(selection.takenDownIndexes, index)
		}
		s.pack.setPreference(index, preference)
	}
	selection.confirmingPieces = s.pack.listConfirmingPieces()
	for _, piece := range selection.confirmingPieces {
		selection.Skipped.Clear(piece)
	}
	s.selection.Store(selection)
	s.isRemovalDue = true
	return nil
}

// listConfirmingPieces returns the missing pieces that an intact file with PreferSkip shares with an omitted
// one. It cannot be verified without them. A piece that would displace an edit, or does not fit the volume, is left out.
func (p *pack) listConfirmingPieces() (pieces []int) {
	for index := range p.intact.Difference(p.finished).All() {
		if p.files[index].preference == PreferSkip {
			pieces = p.appendPiecesIf(pieces, index, false)
		}
	}
	isOmitted := func(index int) bool { return p.files[index].isOmitted() }
	preventsFetch := func(index int) bool {
		return p.files[index].getState() == stateDamaged || p.table.Files[index].Size > p.MaxFileSize(p.outputDirectory)
	}
	return slices.DeleteFunc(sortUnique(pieces), func(piece int) bool {
		files := p.listFiles([]int{piece})
		return !slices.ContainsFunc(files, isOmitted) || slices.ContainsFunc(files, preventsFetch)
	})
}

// updateConfirmingPieces reloads the selection if its confirmingPieces are stale.
func (s *Store) updateConfirmingPieces() error {
	if slices.Equal(s.pack.listConfirmingPieces(), s.Selection().confirmingPieces) {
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

func (p *pack) setPreference(fileIndex int, preference Preference) {
	p.files[fileIndex].preference = preference
	if preference == PreferRemove || preference == PreferSkip && !p.record.owned.Has(fileIndex) {
		p.applyEvent(fileIndex, eventSkipped)
	} else {
		p.applyEvent(fileIndex, eventSelected)
	}
}

func (f *packFile) isLackedByChoice() bool { return f.preference.IsSkipped() && f.getState().isIdle() }

// classifyProgress returns the state of a pack that is not complete, and the number of
// skipped files that it lacks.
func (p *pack) classifyProgress(selection *Selection) (state State, skippedCount int) {
	if len(selection.skippedFiles) == 0 && !p.record.held.IsFull() {
		return Downloading, 0
	}
	for _, index := range selection.skippedFiles {
		if p.files[index].isLackedByChoice() {
			skippedCount++
		}
	}
	switch {
	case !p.record.held.Union(selection.Skipped).IsFull():
		return Downloading, skippedCount
	case p.embargoed.Count() > 0 && p.finished.Count()+p.embargoed.Count()+skippedCount == len(p.files):
		return Preloaded, skippedCount
	case skippedCount > 0 && p.finished.Count()+skippedCount == len(p.files):
		return Partial, skippedCount
	}
	return Verifying, skippedCount
}
