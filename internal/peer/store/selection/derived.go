package selection

import (
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/manifest"
)

// A derived preference is one that the peer computes for a file of a smaller edition, from the state of its original and
// from the free space. It is stored apart from the member's rules, so that it ends with its cause and no correction
// inherits it. The file is expendable.
const (
	derivedFileName = "derived-preferences.json"
	derivedFormat   = 1
)

// derivedPreference applies to the file at Path while that has Digest, its public digest.
type derivedPreference struct {
	Path       string          `json:"path"`
	Digest     manifest.Digest `json:"digest,string"`
	Preference Preference      `json:"preference"`
}

type derivedFile struct {
	Format int                 `json:"format"`
	Files  []derivedPreference `json:"files"`
}

// GetDerivedPath returns the path of the pack's derived preferences, whose metadata changes with them.
func GetDerivedPath(l layout.Location) string {
	return filepath.Join(l.GetPackDirectory(), derivedFileName)
}

func readDerivedFile(l layout.Location) ([]derivedPreference, error) {
	var file derivedFile
	if isIntact, err := fileio.LoadJSON(l.FS, GetDerivedPath(l), maxRulesFileSize, &file); !isIntact || file.Format != derivedFormat {
		return nil, err
	}
	return file.Files, nil
}

// matchDerivedPreferences returns, by path, those of stored that apply to files. One whose contents have left its path
// applies to them under any other, since a correction or a key may have renamed the file.
func matchDerivedPreferences(stored []derivedPreference, files []manifest.File) map[string]Preference {
	matched := map[string]Preference{}
	if len(stored) == 0 {
		return matched
	}
	digests, renamed := map[string]manifest.Digest{}, map[manifest.Digest]Preference{}
	for _, file := range files {
		digests[file.Path] = file.PublicDigest()
	}
	for _, entry := range stored {
		if digests[entry.Path] == entry.Digest {
			matched[entry.Path] = entry.Preference
		} else {
			renamed[entry.Digest] = entry.Preference
		}
	}
	for _, file := range files {
		if preference, isRenamed := renamed[file.PublicDigest()]; isRenamed && matched[file.Path] == "" {
			matched[file.Path] = preference
		}
	}
	return matched
}

// UpdateDerivedPreferences durably replaces the derived preferences of the pack of l, whose table has files. derive
// receives the present ones by path, and returns the next. A running store applies them within seconds. Calls must not overlap.
func UpdateDerivedPreferences(l layout.Location, files []manifest.File, derive func(present map[string]Preference) map[string]Preference) error {
	stored, err := readDerivedFile(l)
	if err != nil {
		return err
	}
	var next []derivedPreference
	preferences := derive(matchDerivedPreferences(stored, files))
	for _, file := range files {
		if preference := preferences[file.Path]; preference.IsSkipped() {
			next = append(next, derivedPreference{file.Path, file.PublicDigest(), preference})
		}
	}
	if slices.Equal(next, stored) {
		return nil
	}
	return l.WriteJSON(GetDerivedPath(l), derivedFile{derivedFormat, next})
}

// appendDerivedRules appends a rule for each derived preference. The member's own rule stays if it is PreferRemove, and
// it prevails over PreferSkip if it names the file or one of its directories.
func appendDerivedRules(l *layout.Layout, rules []Rule) ([]Rule, error) {
	stored, err := readDerivedFile(l.Location)
	if len(stored) == 0 {
		return rules, err
	}
	own, derived := newRuleSet(rules), matchDerivedPreferences(stored, l.Table.Files)
	for _, file := range l.Table.Files {
		preference, entry := derived[file.Path], own.findRule(file.Path)
		isNamed := entry.number != own.findRule(".").number
		if preference == PreferRemove || preference == PreferSkip && !isNamed && entry.Preference != PreferRemove {
			rules = append(rules, Rule{Path: file.Path, Choice: Choice{Preference: preference}})
		}
	}
	return rules, nil
}
