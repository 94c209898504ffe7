package store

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

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	rulesFileName = "selection.json"
	rulesLockName = "selection.lock"
	// rulesFormat 1, which is also read, has only each rule's path and preference.
	rulesFormat      = 2
	maxRulesFileSize = 64 << 20
)

// rule applies to Path and all below it that has no rule of its own.
type rule struct {
	Path string `json:"path"`
	choice
	// IsWithdrawn means that the rule instead awaits the return of its contents, under any path.
	IsWithdrawn bool `json:"withdrawn,omitempty"`
}

// choice is the part of a rule that follows a file through corrections.
type choice struct {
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

func newDeliveredChoice(file manifest.File) choice {
	return choice{Preference: PreferSkip, Size: file.Size, Digest: file.Digest, IsDelivered: true}
}

func (c choice) getContents() manifest.File { return manifest.File{Size: c.Size, Digest: c.Digest} }

func (c choice) getPreference(file manifest.File) Preference {
	if c.IsDelivered && !file.Differs(c.getContents()) {
		return PreferNormal
	}
	return c.Preference
}

// numberedRule has the position of a rule in its list, from 1.
type numberedRule struct {
	rule
	number int
}

// ruleSet has the newest rule for each path.
type ruleSet map[string]numberedRule

func newRuleSet(rules []rule) ruleSet {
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
func (s ruleSet) markDeliveredFiles(files []manifest.File, indexes iter.Seq[int]) (added []rule) {
	for index := range indexes {
		file := files[index]
		if entry := s.findRule(file.Path); entry.getPreference(file) == PreferSkip {
			entry.choice = newDeliveredChoice(file)
			s[file.Path], added = entry, append(added, entry.rule)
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
func sortRules(numbered []numberedRule) (rules []rule) {
	compare := func(a, b numberedRule) int { return cmp.Or(a.number-b.number, cmp.Compare(b.Path, a.Path)) }
	for _, entry := range slices.SortedStableFunc(slices.Values(numbered), compare) {
		rules = append(rules, entry.rule)
	}
	return rules
}

// appendRules omits each rule that a later one in added replaces. Moving a directory to the
// front changes nothing about which files in it are skipped or removed.
func appendRules(rules, added []rule) []rule {
	var kept []numberedRule
	oldSet := newRuleSet(rules)
	added = oldSet.narrowFirstRules(added)
	addedSet := newRuleSet(added)
	for index, old := range slices.Concat(rules, added) {
		var next numberedRule
		for _, name := range append(addAncestors([]string{old.Path}), ".") {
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
			kept = append(kept, numberedRule{rule{Path: old.Path, choice: next.choice}, len(rules) + next.number})
		}
	}
	return sortRules(kept)
}

// narrowFirstRules replaces each PreferFirst for a skipped directory by one for each selected
// entry below it. Without such an entry it selects the whole directory.
func (s ruleSet) narrowFirstRules(added []rule) (narrowed []rule) {
	for _, entry := range added {
		count := len(narrowed)
		if entry.Preference == PreferFirst && s.findRule(entry.Path).Preference.IsSkipped() {
			for _, name := range slices.Backward(slices.Sorted(maps.Keys(s))) { // The newest rule comes first in the order.
				isBelow := entry.Path == "." || strings.HasPrefix(name, entry.Path+"/")
				if isBelow && !s[name].Preference.IsSkipped() {
					narrowed = append(narrowed, rule{Path: name, choice: entry.choice})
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
	// Generation is that of the version whose paths the rules name, or 0 in format 1.
	Generation uint64 `json:"generation"`
	Rules      []rule `json:"rules"` // oldest first
}

func (f rulesFile) validate() error {
	if f.Format < 1 || f.Format > rulesFormat {
		return fmt.Errorf("format is %d, expected %d", f.Format, rulesFormat)
	}
	for _, entry := range f.Rules {
		if !fs.ValidPath(entry.Path) {
			return fmt.Errorf("path %.100q is not relative to the pack", entry.Path)
		}
	}
	return nil
}

func (l location) getRulesPath() string { return filepath.Join(l.getPackDirectory(), rulesFileName) }

func (l location) readRulesFile() (file rulesFile, err error) {
	data, err := disk.ReadFile(l, l.getRulesPath(), maxRulesFileSize)
	if err != nil {
		return file, ignoreNotExist(err)
	}
	if err = json.Unmarshal(data, &file); err == nil {
		err = file.validate()
	}
	if err != nil {
		return rulesFile{}, fmt.Errorf("decode %s: %w; deleting it selects every file again", l.getRulesPath(), err)
	}
	return file, nil
}

// readRules is readStoredRules, with an exception from PreferSkip for each file that is on its way
// back to a final path, and with the takedowns.
func (l *layout) readRules() ([]rule, error) {
	rules, err := l.readStoredRules()
	if slices.ContainsFunc(rules, func(entry rule) bool { return entry.Preference == PreferSkip }) {
		rules = append(rules, newRuleSet(rules).markDeliveredFiles(l.table.Files, l.findReturningFiles().All())...)
	}
	takedowns, takedownsErr := l.loadTakedowns()
	return l.appendTakedownRules(rules, takedowns), cmp.Or(err, takedownsErr)
}

// readPreferences returns the preference of each file. It ignores unreadable rules, which a load reports.
func (l *layout) readPreferences() []Preference {
	rules, _ := l.readRules()
	return newRuleSet(rules).listPreferences(l.table.Files)
}

// readStoredRules returns the rules for the paths of l, whichever version they were stored for.
func (l *layout) readStoredRules() ([]rule, error) {
	stored, err := l.readRulesFile()
	if len(stored.Rules) == 0 || stored.Generation == l.generation {
		return l.refreshRules(stored.Rules), err
	}
	others, err := l.listSuperseded()
	if err != nil {
		return nil, err
	}
	layouts, err := readLayouts(slices.DeleteFunc(slices.Clone(others), func(other *version) bool {
		if stored.Generation == 0 {
			return other.generation > l.generation || other.isRetired()
		}
		return other.generation != stored.Generation
	}))
	if len(layouts) == 0 {
		return stored.Rules, err
	}
	source, rules := layouts[len(layouts)-1], stored.Rules
	if source.isRetired() { // The member chose during a migration. Only the successor knows what was delivered.
		successors, err := readLayouts(slices.DeleteFunc(others, func(other *version) bool {
			return other.isRetired() || other.generation < source.generation || other.generation > l.generation
		}))
		for _, successor := range successors {
			if err == nil {
				rules, err = successor.inheritRules(source, rules)
			}
			source = successor
		}
		if err != nil {
			return nil, err
		}
	}
	return l.inheritRules(source, rules)
}

// saveInheritedRules stores the rules for l. It must precede the retirement of the previous version.
func (l *layout) saveInheritedRules() error {
	if stored, err := l.readRulesFile(); len(stored.Rules) == 0 || stored.Generation == l.generation {
		return err
	}
	return l.addRules(nil)
}

// addRules replaces the rules file under a lock that excludes other processes.
func (l *layout) addRules(added []rule) error {
	return WriteWithReserve(l, l.stateDirectory, func() (err error) {
		lock, err := l.LockFile(filepath.Join(l.getPackDirectory(), rulesLockName), true)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
		rules, err := l.readStoredRules()
		if err != nil {
			return err
		}
		data, err := json.Marshal(rulesFile{rulesFormat, l.generation, appendRules(rules, added)})
		if err != nil {
			return err
		}
		if len(data) > maxRulesFileSize {
			return fmt.Errorf("the preferences take %d bytes, more than the limit of %d; name directories instead of files", len(data), maxRulesFileSize)
		}
		return disk.ReplaceFile(l, l.getRulesPath(), data, 0o600)
	})
}
