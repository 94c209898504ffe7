package selection

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/films"
	"pollen/internal/protocol/manifest"
)

// Selection is the operator's order and the member's preferences, applied to a file table.
// It is immutable.
type Selection struct {
	Files []manifest.File
	// Ranks has one entry for each file. Lower ranks are to be fetched first.
	Ranks []int
	// Skipped has the pieces that only skipped files need, except for ConfirmingPieces. Removed, a
	// subset, has those that the store will delete, and that must no longer be offered to partners.
	Skipped, Removed *bitmap.Bitmap

	Preferences      []Preference // by file index
	SkippedFiles     []int        // ascending
	OrderedFiles     []int        // see listOrderedFiles
	TakenDownFiles   []manifest.File
	TakenDownIndexes []int
	OwnPreferences   []Preference // preferences without the takedowns
	Takedowns        takedown.Set
	OverlapsRemoved  *bitmap.Bitmap // Removed, and the pieces that those files share
	ConfirmingPieces []int          // see listConfirmingPieces
	Created          time.Time
}

// Load applies the operator's order, the stored rules and the stored takedowns to the files of l.
func Load(l *layout.Layout, order []string) (*Selection, error) {
	takedowns, takedownsErr := takedown.Load(l.Location) // first, so that the rules are at least as new
	rules, err := readRules(l)
	if err := cmp.Or(takedownsErr, err); err != nil {
		return nil, err
	}
	selection := buildSelection(l, order, rules)
	selection.Takedowns, selection.OwnPreferences = takedowns, selection.Preferences
	if len(takedowns.Digests) > 0 {
		ownRules, err := readStoredRules(l)
		if err == nil {
			ownRules, err = appendDerivedRules(l, ownRules)
		}
		if err != nil {
			return nil, err
		}
		selection.OwnPreferences = newRuleSet(ownRules).listPreferences(selection.Files)
	}
	for index, file := range selection.Files {
		if takedowns.Contains(file) {
			selection.TakenDownFiles = append(selection.TakenDownFiles, file)
			selection.TakenDownIndexes = append(selection.TakenDownIndexes, index)
		}
	}
	return selection, nil
}

func buildSelection(l *layout.Layout, order []string, rules []Rule) *Selection {
	files := l.Table.Files
	matched := newRuleSet(rules)
	preferences := matched.listPreferences(files)
	selection := &Selection{
		Files: files, Ranks: rankFiles(l, order), OrderedFiles: listOrderedFiles(l, order), Preferences: preferences, Created: time.Now(),
		Skipped: l.FindExclusivePieces(func(index int) bool { return preferences[index].IsSkipped() }),
		Removed: l.FindExclusivePieces(func(index int) bool { return preferences[index] == PreferRemove }),
	}
	selection.OverlapsRemoved = bitmap.New(l.Header.PieceCount())
	for index, preference := range preferences {
		if preference == PreferRemove {
			selection.OverlapsRemoved.SetRange(l.Header.PieceRange(files[index]))
		}
		if preference == PreferFirst { // The operator's order still applies within one rule.
			selection.Ranks[index] -= matched.findRule(files[index].Path).number * (len(order) + 2)
		} else if preference.IsSkipped() {
			selection.SkippedFiles = append(selection.SkippedFiles, index)
		}
	}
	return selection
}

// rankFiles applies the operator's order, whose patterns omit the pack's name.
func rankFiles(l *layout.Layout, order []string) []int {
	files := slices.Clone(l.Table.Files)
	for index, file := range files {
		files[index].Path = strings.TrimPrefix(file.Path, l.PackName+"/")
	}
	return films.RankFiles(files, order)
}

// listOrderedFiles returns the ascending indexes of the files that the operator's order selects.
func listOrderedFiles(l *layout.Layout, order []string) (indexes []int) {
	if len(order) == 0 {
		return nil
	}
	files := slices.Clone(l.Table.Files)
	for index, file := range files {
		files[index].Path = strings.TrimPrefix(file.Path, l.PackName+"/")
	}
	for index, rank := range manifest.RankFiles(files, order) {
		if rank < len(order) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// IsTakenDown reports whether the stored takedowns include the file at fileIndex of Files.
func (s *Selection) IsTakenDown(fileIndex int) bool {
	_, isListed := slices.BinarySearch(s.TakenDownIndexes, fileIndex)
	return isListed
}

// IsRemoved reports whether the file at fileIndex of Files has PreferRemove.
func (s *Selection) IsRemoved(fileIndex int) bool { return s.Preferences[fileIndex] == PreferRemove }
