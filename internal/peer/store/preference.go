package store

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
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

// SetPreference durably sets the preference of files or directories, given by their paths in
// ListFiles; "." is all of them. It can run beside a peer, which applies the change within
// seconds. A stopped peer applies it when it starts.
func SetPreference(fileSystem disk.FS, stateDirectory string, preference Preference, paths ...string) error {
	return setPreference(fileSystem, stateDirectory, preference, paths, (*layout).applyRules)
}

// SetDerivedPreference is SetPreference for files that the member has not named, so PreferRemove deletes only what Pollen has written.
func SetDerivedPreference(fileSystem disk.FS, stateDirectory string, preference Preference, paths ...string) error {
	return setPreference(fileSystem, stateDirectory, preference, paths, (*layout).addRules)
}

func setPreference(fileSystem disk.FS, stateDirectory string, preference Preference, paths []string, addRules func(*layout, []rule) error) error {
	if err := preference.validate(); err != nil {
		return err
	}
	layouts, err := readActiveLayouts(fileSystem, stateDirectory)
	if err != nil {
		return err
	}
	added, isKnown := make([][]rule, len(layouts)), make([]bool, len(paths))
	for layoutIndex, layout := range layouts {
		tablePaths := layout.indexFoldedPaths()
		for index, text := range slices.Backward(paths) { // The newest rule comes first in the order.
			if relative, err := filepath.Rel(layout.outputDirectory, text); err == nil && filepath.IsAbs(text) {
				text = relative
			}
			if tablePath, exists := tablePaths[manifest.FoldPath(path.Clean(strings.ReplaceAll(text, `\`, "/")))]; exists && text != "" {
				added[layoutIndex], isKnown[index] = append(added[layoutIndex], rule{Path: tablePath, choice: choice{Preference: preference}}), true
			}
		}
	}
	if index := slices.Index(isKnown, false); index >= 0 {
		return fmt.Errorf("the pack has no file at or below %q", paths[index])
	}
	for index, layout := range layouts {
		if len(added[index]) > 0 {
			err = errors.Join(err, addRules(layout, added[index]))
		}
	}
	return ExplainNoSpace(err)
}

// applyRules is addRules. A removal first adds the imported files that it covers to the written list, because the member
// has named them. The rule itself never deletes an own file, such as one that the member saves there later.
func (l *layout) applyRules(added []rule) error {
	if added[0].Preference != PreferRemove {
		return l.addRules(added)
	}
	stored, _, _ := l.decodeRecordFile() // owns nothing after an error
	written, err := l.readWrittenList()
	var named []writtenFile
	covering := newRuleSet(added)
	for index := range stored.owned.All() {
		if file := l.getFile(index); covering.findRule(file.Path).Preference == PreferRemove && !written.hasFile(file) && l.hasExpectedSize(index) {
			named = append(named, l.newWrittenFile(index))
		}
	}
	if err == nil {
		err = l.addWrittenFiles(named...)
	}
	if err != nil && len(named) > 0 {
		return err
	}
	if err := l.addRules(added); err != nil {
		return errors.Join(err, l.endWrittenFiles(named...))
	}
	return nil
}

// indexFoldedPaths returns the paths of the root and of all files and directories, by their
// manifest.FoldPath, which is unique within a table.
func (l *layout) indexFoldedPaths() map[string]string {
	paths := map[string]string{".": "."}
	for _, directory := range l.listDirectories() {
		paths[manifest.FoldPath(directory)] = directory
	}
	for _, file := range l.table.Files {
		paths[manifest.FoldPath(file.Path)] = file.Path
	}
	return paths
}
