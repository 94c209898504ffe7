package selection

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

const (
	rulesLockName    = "selection.lock"
	rulesFormat      = 2
	maxRulesFileSize = ownership.MaxRulesFileSize
)

// Rule applies to Path and all below it that has no rule of its own.
type Rule struct {
	Path string `json:"path"`
	Choice
	// IsWithdrawn means that the rule instead awaits the return of its contents, under any path.
	IsWithdrawn bool `json:"withdrawn,omitempty"`
}

// Choice is the part of a rule that follows a file through corrections.
type Choice struct {
	Preference Preference `json:"preference"`
	// Size and Digest are those of a file that was delivered or withdrawn.
	Size   int64           `json:"bytes,omitempty"`
	Digest manifest.Digest `json:"digest,omitempty,string"`
	// IsDelivered means that the file had its final path, so that PreferSkip does not
	// apply to those contents.
	IsDelivered bool `json:"delivered,omitempty"`
	// IsRenamed means that a correction renamed or restored the file while it was embargoed, so that it is
	// no replacement of a file that had its real path.
	IsRenamed bool `json:"renamed,omitempty"`
}

func newDeliveredChoice(file manifest.File) Choice {
	return Choice{Preference: PreferSkip, Size: file.Size, Digest: file.Digest, IsDelivered: true}
}

func (c Choice) getContents() manifest.File { return manifest.File{Size: c.Size, Digest: c.Digest} }

func (c Choice) getPreference(file manifest.File) Preference {
	if c.IsDelivered && !file.Differs(c.getContents()) {
		return PreferNormal
	}
	return c.Preference
}

// numberedRule has the position of a rule in its list, from 1.
type numberedRule struct {
	Rule
	number int
}

// ruleSet has the newest rule for each path.
type ruleSet map[string]numberedRule

func newRuleSet(rules []Rule) ruleSet {
	set := make(ruleSet, len(rules))
	for index, entry := range rules {
		if !entry.IsWithdrawn {
			set[entry.Path] = numberedRule{entry, index + 1}
		}
	}
	return set
}

// findRule returns the rule that applies to tablePath, restated for that path. The default
// is PreferNormal, with number 0.
func (s ruleSet) findRule(tablePath string) numberedRule {
	name := tablePath
	for name != "." && s[name].Path == "" {
		name = path.Dir(name)
	}
	found := s[name]
	found.Path, found.Preference = tablePath, cmp.Or(found.Preference, PreferNormal)
	return found
}

// setRule makes entry apply to tablePath, unless it already does.
func (s ruleSet) setRule(tablePath string, entry numberedRule) {
	if entry.Path = tablePath; s.findRule(tablePath) != entry {
		s[tablePath] = entry
	}
}

// markDeliveredFiles gives a rule of its own to each skipped one of the files at indexes, and returns the new rules.
func (s ruleSet) markDeliveredFiles(files []manifest.File, indexes iter.Seq[int]) (added []Rule) {
	for index := range indexes {
		file := files[index]
		if entry := s.findRule(file.Path); entry.getPreference(file) == PreferSkip {
			entry.Choice = newDeliveredChoice(file)
			s[file.Path], added = entry, append(added, entry.Rule)
		}
	}
	return added
}

func (s ruleSet) listPreferences(files []manifest.File) []Preference {
	preferences := make([]Preference, len(files))
	for index, file := range files {
		preferences[index] = s.findRule(file.Path).getPreference(file)
	}
	return preferences
}

// sortRules returns the rules, oldest first.
func sortRules(numbered []numberedRule) (rules []Rule) {
	compare := func(a, b numberedRule) int { return cmp.Or(a.number-b.number, cmp.Compare(b.Path, a.Path)) }
	for _, entry := range slices.SortedStableFunc(slices.Values(numbered), compare) {
		rules = append(rules, entry.Rule)
	}
	return rules
}

// appendRules omits each rule that a later one in added replaces. Moving a directory to the
// front changes nothing about which files in it are skipped or removed.
func appendRules(rules, added []Rule) []Rule {
	var kept []numberedRule
	oldSet := newRuleSet(rules)
	added = oldSet.narrowFirstRules(added)
	addedSet := newRuleSet(added)
	for index, old := range slices.Concat(rules, added) {
		var next numberedRule
		for _, name := range append(layout.AddAncestors([]string{old.Path}), ".") {
			if entry := addedSet[name]; len(rules)+entry.number > index+1 && entry.number > 0 && next.Path != old.Path {
				next = entry
			}
		}
		isReordered := next.Preference == PreferFirst && next.Path != old.Path
		outlastsReordering := old.Preference.IsSkipped() || old.IsWithdrawn || old.IsRenamed
		switch {
		case next.number == 0 || isReordered && outlastsReordering:
			kept = append(kept, numberedRule{old, index + 1})
		case isReordered && oldSet.findRule(path.Dir(old.Path)).Preference.IsSkipped():
			kept = append(kept, numberedRule{Rule{Path: old.Path, Choice: next.Choice}, len(rules) + next.number})
		}
	}
	return sortRules(kept)
}

// narrowFirstRules replaces each PreferFirst for a skipped directory by one for each selected
// entry below it. Without such an entry it selects the whole directory.
func (s ruleSet) narrowFirstRules(added []Rule) (narrowed []Rule) {
	for _, entry := range added {
		count := len(narrowed)
		if entry.Preference == PreferFirst && s.findRule(entry.Path).Preference.IsSkipped() {
			for _, name := range slices.Backward(slices.Sorted(maps.Keys(s))) { // Later rules rank first, so the reverse keeps this order.
				isBelow := entry.Path == "." || strings.HasPrefix(name, entry.Path+"/")
				if isBelow && !s[name].Preference.IsSkipped() {
					narrowed = append(narrowed, Rule{Path: name, Choice: entry.Choice})
				}
			}
		}
		if len(narrowed) == count {
			narrowed = append(narrowed, entry)
		}
	}
	return narrowed
}

type rulesFile struct {
	Format int `json:"format"`
	// Generation is that of the version whose paths the rules name.
	Generation uint64 `json:"generation"`
	Rules      []Rule `json:"rules"` // oldest first
	ownership.RemovalConsent
}

func (f rulesFile) validate() error {
	if f.Format != rulesFormat {
		return fmt.Errorf("format is %d, expected %d", f.Format, rulesFormat)
	}
	for _, entry := range f.Rules {
		if !fs.ValidPath(entry.Path) {
			return fmt.Errorf("path %.100q is not relative to the pack", entry.Path)
		}
	}
	return nil
}

// ReadRulesFile returns the rules as they are stored, or none if the file is absent.
func ReadRulesFile(l layout.Location) (file rulesFile, err error) {
	data, err := disk.ReadFile(l, l.GetRulesPath(), maxRulesFileSize)
	if err != nil {
		return file, fileio.IgnoreNotExist(err)
	}
	if err = json.Unmarshal(data, &file); err == nil {
		err = file.validate()
	}
	if err != nil {
		return rulesFile{}, fmt.Errorf("decode %s: %w; deleting it selects every file again", l.GetRulesPath(), err)
	}
	return file, nil
}

// readRules is readStoredRules, with an exception from PreferSkip for each file that is on its way
// back to a final path, and with the derived preferences and the takedowns.
func readRules(l *layout.Layout) ([]Rule, error) {
	rules, err := readStoredRules(l)
	if slices.ContainsFunc(rules, func(entry Rule) bool { return entry.Preference == PreferSkip }) {
		rules = append(rules, newRuleSet(rules).markDeliveredFiles(l.Table.Files, lineage.FindReturningFiles(l).All())...)
	}
	rules, derivedErr := appendDerivedRules(l, rules)
	takedowns, takedownsErr := takedown.Load(l.Location)
	return appendTakedownRules(l, rules, takedowns), cmp.Or(err, derivedErr, takedownsErr)
}

// ReadPreferences returns the preference of each file. It ignores unreadable rules, which a load reports.
func ReadPreferences(l *layout.Layout) []Preference {
	rules, _ := readRules(l)
	return newRuleSet(rules).listPreferences(l.Table.Files)
}

// readStoredRules returns the rules for the paths of l, whichever version they were stored for.
func readStoredRules(l *layout.Layout) ([]Rule, error) {
	stored, err := ReadRulesFile(l.Location)
	if len(stored.Rules) == 0 || stored.Generation == l.Generation {
		return refreshRules(l, stored.Rules), err
	}
	others, err := l.ListSuperseded()
	if err != nil {
		return nil, err
	}
	layouts, err := layout.ReadLayouts(slices.DeleteFunc(slices.Clone(others), func(other *layout.Version) bool {
		return other.Generation != stored.Generation
	}))
	if len(layouts) == 0 {
		return stored.Rules, err
	}
	source, rules := layouts[len(layouts)-1], stored.Rules
	if source.IsRetired() { // The rules were set during a handover. A retired record owns no file, so they pass through its successors.
		successors, err := layout.ReadLayouts(slices.DeleteFunc(others, func(other *layout.Version) bool {
			return other.IsRetired() || other.Generation < source.Generation || other.Generation > l.Generation
		}))
		for _, successor := range successors {
			if err == nil {
				rules, err = inheritRules(successor, source, rules)
			}
			source = successor
		}
		if err != nil {
			return nil, err
		}
	}
	return inheritRules(l, source, rules)
}

// SaveInheritedRules stores the rules for l. It must precede the retirement of the previous version.
func SaveInheritedRules(l *layout.Layout) error {
	if stored, err := ReadRulesFile(l.Location); len(stored.Rules) == 0 || stored.Generation == l.Generation {
		return err
	}
	return AddRules(l, nil)
}

// AddRules replaces the rules file under a lock that excludes other processes.
func AddRules(l *layout.Layout, added []Rule) error { return addRulesWithConsent(l, added, nil) }

// addRulesWithConsent is AddRules, and adds consentPaths to ownership.RemovalConsent. A path leaves that when one of added ends its removal.
func addRulesWithConsent(l *layout.Layout, added []Rule, consentPaths []string) error {
	return space.WriteWithReserve(l, l.StateDirectory, func() (err error) {
		lock, err := l.LockFile(filepath.Join(l.GetPackDirectory(), rulesLockName), true)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
		stored, fileErr := ReadRulesFile(l.Location)
		rules, err := readStoredRules(l)
		if err := cmp.Or(fileErr, err); err != nil {
			return err
		}
		rules = appendRules(rules, added)
		addedSet, nextSet := newRuleSet(added), newRuleSet(rules)
		paths := slices.DeleteFunc(append(stored.Paths, consentPaths...), func(tablePath string) bool {
			return addedSet.findRule(tablePath).number > 0 && nextSet.findRule(tablePath).Preference != PreferRemove
		})
		data, err := json.Marshal(rulesFile{rulesFormat, l.Generation, rules, ownership.RemovalConsent{Paths: sorted.Unique(paths)}})
		if err != nil {
			return err
		}
		if len(data) > maxRulesFileSize {
			return fmt.Errorf("the preferences take %d bytes, more than the limit of %d; name directories instead of files", len(data), maxRulesFileSize)
		}
		return disk.ReplaceFile(l, l.GetRulesPath(), data, 0o600)
	})
}

// HasRemoveRule reports whether any stored rule or derived preference is PreferRemove. It is false for unreadable rules, which a load reports.
func HasRemoveRule(l layout.Location) bool {
	stored, _ := ReadRulesFile(l)
	derived, _ := readDerivedFile(l)
	return slices.ContainsFunc(stored.Rules, func(entry Rule) bool { return entry.Preference == PreferRemove }) ||
		slices.ContainsFunc(derived, func(entry derivedPreference) bool { return entry.Preference == PreferRemove })
}

// FileChoice is the result of the rules for one file.
type FileChoice struct {
	// Stated is the preference of the rule that applies to the file's path.
	Stated Preference
	// Effective is Stated, or PreferNormal if the file has had its final path and only its replacements are skipped.
	Effective Preference
}

// ReadChoices returns the result of the rules and the takedowns for each file.
func ReadChoices(l *layout.Layout) ([]FileChoice, error) {
	rules, err := readRules(l)
	matched, choices := newRuleSet(rules), make([]FileChoice, len(l.Table.Files))
	for index, file := range l.Table.Files {
		entry := matched.findRule(file.Path)
		choices[index] = FileChoice{entry.Preference, entry.getPreference(file)}
	}
	return choices, err
}

// appendTakedownRules appends a rule for each file that is taken down.
func appendTakedownRules(l *layout.Layout, rules []Rule, takedowns takedown.Set) []Rule {
	for _, file := range l.Table.Files {
		if takedowns.Contains(file) {
			rules = append(rules, Rule{Path: file.Path, Choice: Choice{Preference: PreferRemove}})
		}
	}
	return rules
}

// KeepPreloadedFiles gives a rule of its own to each file with a held piece that keys would put in
// a removed directory. The member could not see the file there when it chose the removal.
func KeepPreloadedFiles(l layout.Location, keys []embargo.Key) error {
	locked, err := l.ReadActiveLayout()
	if errors.Is(err, layout.ErrNoTable) {
		return nil
	} else if err != nil {
		return err
	}
	rules, err := readStoredRules(locked)
	if !slices.ContainsFunc(rules, func(entry Rule) bool { return entry.Preference == PreferRemove }) {
		return err
	}
	encoded, readErr := disk.ReadFile(l, locked.GetStatePath(layout.TableFileName), locked.Header.TableSize)
	unlocked, decodeErr := locked.DecodeLayout(encoded, keys)
	stored, _, recordErr := pieces.DecodeRecordFile(locked.Version)
	if err := cmp.Or(readErr, decodeErr, recordErr); err != nil {
		return err
	}
	var added []Rule
	matched := newRuleSet(rules)
	for index, file := range locked.Table.Files {
		former, next := matched.findRule(file.Path), matched.findRule(unlocked.Table.Files[index].Path)
		if !former.Preference.IsSkipped() && next.Preference == PreferRemove && stored.Held.CountRange(locked.Header.PieceRange(file)) > 0 {
			added = append(added, Rule{Path: next.Path, Choice: Choice{Preference: former.Preference}})
		}
	}
	if len(added) == 0 {
		return nil
	}
	return AddRules(unlocked, added)
}
