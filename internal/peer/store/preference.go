package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	rulesFileName    = "selection.json"
	rulesLockName    = "selection.lock"
	rulesFormat      = 1
	maxRulesFileSize = 64 << 20
)

// Preference is what a member has asked for a file, or for all files of a directory.
type Preference string

// The preferences.
const (
	PreferNormal Preference = "normal"
	// PreferFirst puts files before all others, including those that were moved there earlier.
	PreferFirst Preference = "first"
	// PreferSkip stops fetching files, and keeps what is stored of them.
	PreferSkip Preference = "skip"
	// PreferRemove is PreferSkip, and deletes what is stored. A file that the member edited stays.
	PreferRemove Preference = "remove"
)

// IsSkipped reports whether files with the preference are not fetched.
func (p Preference) IsSkipped() bool { return p == PreferSkip || p == PreferRemove }

// UnmarshalText accepts only the defined preferences.
func (p *Preference) UnmarshalText(text []byte) error {
	*p = Preference(text)
	return p.validate()
}

func (p Preference) validate() error {
	if p != PreferNormal && p != PreferFirst && !p.IsSkipped() {
		return fmt.Errorf("preference is %.40q, expected normal, first, skip or remove", p)
	}
	return nil
}

// rule applies to Path and all below it that has no rule of its own. Rules name paths and not
// file indexes, so they outlast corrections.
type rule struct {
	Path       string     `json:"path"`
	Preference Preference `json:"preference"`
}

// replaces reports whether r makes old void. Moving a directory to the front does not bring back
// what the member has skipped or removed in it.
func (r rule) replaces(old rule) bool {
	return old.Path == r.Path || isWithinPath(old.Path, r.Path) && (r.Preference != PreferFirst || !old.Preference.IsSkipped())
}

type rulesFile struct {
	Format int    `json:"format"`
	Rules  []rule `json:"rules"` // oldest first
}

// SetPreference durably sets the preference of files or directories, given by their paths in the
// newest pack of stateDirectory; "." is the whole pack. It can run beside a peer, which applies
// the change within seconds. A stopped peer applies it when it starts.
func SetPreference(fileSystem disk.FS, stateDirectory string, preference Preference, paths ...string) error {
	if err := preference.validate(); err != nil {
		return err
	}
	layout, err := readNewestLayout(fileSystem, stateDirectory, "")
	if err != nil {
		return fmt.Errorf("read %s: %w", stateDirectory, err)
	}
	var added []rule
	for _, text := range slices.Backward(paths) { // The newest rule comes first in the order.
		tablePath, err := layout.resolvePath(text)
		if err != nil {
			return err
		}
		added = append(added, rule{tablePath, preference})
	}
	return ExplainNoSpace(layout.updateRules(func(rules []rule) []rule {
		for _, next := range added {
			rules = append(slices.DeleteFunc(rules, next.replaces), next)
		}
		return rules
	}))
}

// resolvePath returns the table's spelling of a path that a member typed. No two paths of
// a table differ only in letter case or Unicode normalization.
func (l *layout) resolvePath(text string) (string, error) {
	foldPath := func(text string) string { return norm.NFC.String(strings.ToLower(text)) }
	if relative, err := filepath.Rel(l.outputDirectory, text); err == nil && filepath.IsAbs(text) {
		text = relative
	}
	folded := path.Clean(foldPath(strings.ReplaceAll(text, `\`, "/")))
	index := slices.IndexFunc(l.table.Files, func(file manifest.File) bool { return isWithinPath(foldPath(file.Path), folded) })
	if index < 0 || text == "" {
		return "", fmt.Errorf("the pack has no file at or below %q", text)
	}
	if folded == "." {
		return folded, nil
	}
	return path.Join(strings.Split(l.table.Files[index].Path, "/")[:strings.Count(folded, "/")+1]...), nil
}

func isWithinPath(tablePath, ancestor string) bool {
	rest, hasPrefix := strings.CutPrefix(tablePath, ancestor)
	return ancestor == "." || hasPrefix && (rest == "" || rest[0] == '/')
}

// matchRules returns each file's preference, and the index of the rule that gives it, or -1.
func matchRules(files []manifest.File, rules []rule) (preferences []Preference, ruleIndexes []int) {
	numbers := make(map[string]int, len(rules)) // from 1
	for index, entry := range rules {
		numbers[entry.Path] = index + 1
	}
	preferences, ruleIndexes = make([]Preference, len(files)), make([]int, len(files))
	for index, file := range files {
		name := file.Path
		for numbers[name] == 0 && name != "." {
			name = path.Dir(name)
		}
		preferences[index], ruleIndexes[index] = PreferNormal, numbers[name]-1
		if numbers[name] > 0 {
			preferences[index] = rules[numbers[name]-1].Preference
		}
	}
	return preferences, ruleIndexes
}

// inheritRules gives each file that a correction renames the preference of its former path.
// It does nothing once the superseded versions are retired.
func (l *layout) inheritRules(superseded []*version) error {
	rules, err := l.readRules()
	if err != nil || len(rules) == 0 {
		return err
	}
	layouts, err := readLayouts(slices.DeleteFunc(slices.Clone(superseded), (*version).isRetired))
	if err != nil || len(layouts) == 0 {
		return err
	}
	previous := layouts[len(layouts)-1].table
	return l.updateRules(func(rules []rule) []rule {
		oldPreferences, _ := matchRules(previous.Files, rules)
		preferences, _ := matchRules(l.table.Files, rules)
		for index, oldIndex := range l.table.MatchFiles(previous) {
			if oldIndex >= 0 && oldPreferences[oldIndex] != preferences[index] {
				rules = append(rules, rule{l.table.Files[index].Path, oldPreferences[oldIndex]})
			}
		}
		return rules
	})
}

func (l location) getRulesPath() string { return filepath.Join(l.stateDirectory, rulesFileName) }

func (l location) readRules() ([]rule, error) {
	data, err := disk.ReadFile(l, l.getRulesPath(), maxRulesFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file rulesFile
	err = json.Unmarshal(data, &file)
	if err == nil && file.Format != rulesFormat {
		err = fmt.Errorf("format is %d, expected %d", file.Format, rulesFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w; deleting it selects every file again", l.getRulesPath(), err)
	}
	return file.Rules, nil
}

// updateRules replaces the rules under a lock that excludes other processes.
func (l location) updateRules(change func([]rule) []rule) (err error) {
	lock, err := l.LockFile(filepath.Join(l.stateDirectory, rulesLockName), true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	rules, err := l.readRules()
	if err != nil {
		return err
	}
	data, err := json.Marshal(rulesFile{rulesFormat, change(rules)})
	if err != nil {
		return err
	}
	if len(data) > maxRulesFileSize {
		return fmt.Errorf("the preferences take %d bytes, more than the limit of %d; name directories instead of files", len(data), maxRulesFileSize)
	}
	return disk.ReplaceFile(l, l.getRulesPath(), data, 0o600)
}
