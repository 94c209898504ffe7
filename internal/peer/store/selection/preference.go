package selection

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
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
// inventory.ListFiles; "." is all of them. It can run beside a peer, which applies the change within
// seconds. A stopped peer applies it when it starts.
func SetPreference(fileSystem disk.FS, stateDirectory string, preference Preference, paths ...string) error {
	if err := preference.validate(); err != nil {
		return err
	}
	layouts, err := layout.ReadActiveLayouts(fileSystem, stateDirectory)
	if err != nil {
		return err
	}
	added, isKnown := make([][]Rule, len(layouts)), make([]bool, len(paths))
	for layoutIndex, packLayout := range layouts {
		tablePaths := packLayout.IndexFoldedPaths()
		for index, text := range slices.Backward(paths) { // Later rules rank first, so the reverse keeps this order.
			if relative, err := filepath.Rel(packLayout.OutputDirectory, text); err == nil && filepath.IsAbs(text) {
				text = relative
			}
			if tablePath, exists := tablePaths[manifest.FoldPath(path.Clean(strings.ReplaceAll(text, `\`, "/")))]; exists && text != "" {
				added[layoutIndex], isKnown[index] = append(added[layoutIndex], Rule{Path: tablePath, Choice: Choice{Preference: preference}}), true
			}
		}
	}
	if index := slices.Index(isKnown, false); index >= 0 {
		return explainUnknownPath(layouts, paths[index])
	}
	for index, packLayout := range layouts {
		if len(added[index]) > 0 {
			err = errors.Join(err, applyRules(packLayout, added[index]))
		}
	}
	return space.ExplainNoSpace(err)
}

// UnlistedPackError reports a path that may be in a pack whose file table has not arrived.
type UnlistedPackError struct{ Path, PackName string }

func (e *UnlistedPackError) Error() string {
	return fmt.Sprintf("%q is not known yet, because the list of files of %s has not arrived; let Pollen run, and repeat this command", e.Path, DescribePack(e.PackName))
}

// DescribePack returns the phrase by which a message names the pack called name.
func DescribePack(name string) string {
	if name == "" {
		return "the default pack"
	}
	return fmt.Sprintf("the pack %q", name)
}

func explainUnknownPath(layouts []*layout.Layout, text string) error {
	names := strings.Split(manifest.FoldPath(strings.ReplaceAll(text, `\`, "/")), "/")
	for _, packLayout := range layouts {
		if packLayout.IsUnlisted() && (packLayout.PackName == "" || slices.Contains(names, manifest.FoldPath(packLayout.PackName))) {
			return &UnlistedPackError{text, packLayout.PackName}
		}
	}
	return fmt.Errorf("the pack has no file at or below %q", text)
}

// applyRules is AddRules. A removal first adds the imported files that it covers to the written list, because the member
// has named them. Those entries count only together with the rule, which itself never deletes an own file, such as one
// that the member saves there later.
func applyRules(l *layout.Layout, added []Rule) error {
	if added[0].Preference != PreferRemove {
		return AddRules(l, added)
	}
	stored, _, _ := pieces.DecodeRecordFile(l.Version) // owns nothing after an error
	written, err := ownership.ReadWrittenList(l.Location)
	var named []ownership.WrittenFile
	var paths []string
	covering := newRuleSet(added)
	for index := range stored.Owned.All() {
		if file := l.GetFile(index); covering.findRule(file.Path).Preference == PreferRemove && !written.HasFile(file) && l.HasExpectedSize(index) {
			entry := ownership.NewWrittenFile(l, index)
			entry.NeedsConsent = true
			named, paths = append(named, entry), append(paths, entry.Path)
		}
	}
	if err == nil {
		err = ownership.AddWrittenFiles(l.Location, named...)
	}
	if err != nil && len(named) > 0 {
		return err
	}
	return addRulesWithConsent(l, added, paths)
}
