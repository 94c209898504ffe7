package selection

import (
	"maps"
	"path"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// maxWithdrawnRules bounds the rules that are kept for the contents of earlier versions.
const maxWithdrawnRules = 1 << 15

// inheritRules restates rules, which name the paths of previous, for those of l.
func inheritRules(l *layout.Layout, previous *layout.Layout, rules []Rule) ([]Rule, error) {
	stored, _, err := pieces.DecodeRecordFile(previous.Version)
	if fileio.IgnoreNotExist(err) != nil {
		return nil, err
	}
	rules = refreshRules(previous, rules)
	i := inheritance{Lineage: lineage.Trace(l, previous), oldRules: newRuleSet(rules), delivered: stored.Owned}
	i.oldRules.markDeliveredFiles(previous.Table.Files, stored.Owned.All())
	i.rules = maps.Clone(i.oldRules)
	i.followRenames()
	withdrawn := i.exchangeWithdrawnRules(rules)
	i.protectKeptFiles()
	return sortRules(slices.AppendSeq(withdrawn, maps.Values(i.rules))), nil
}

// refreshRules applies to rules, which name the paths of l, what has happened to its files since they were stored.
// A key has revealed the path of a renamed file, or a takedown has deleted a delivered one.
func refreshRules(l *layout.Layout, rules []Rule) []Rule {
	if !slices.ContainsFunc(rules, func(entry Rule) bool { return entry.IsRenamed || entry.IsDelivered }) {
		return rules
	}
	current, isObsolete := newRuleSet(rules), map[string]bool{}
	for _, file := range l.Table.Files {
		if file.IsUnlocked() && current[file.Encryption.PlaceholderPath()].IsRenamed {
			isObsolete[file.Encryption.PlaceholderPath()], isObsolete[file.Path] = true, current[file.Path].Preference.IsSkipped()
		}
	}
	rules = slices.DeleteFunc(slices.Clone(rules), func(entry Rule) bool { return !entry.IsWithdrawn && isObsolete[entry.Path] })
	stamps := edits.ReadStamps(l.Version)
	for position, entry := range rules {
		isForDeliveredFile := entry.IsDelivered && !entry.IsWithdrawn
		if index, exists := l.FindFile(entry.Path); exists && isForDeliveredFile && stamps[index].Size == edits.RemovedSize {
			rules[position].Choice = Choice{Preference: entry.Preference}
		}
	}
	return rules
}

type inheritance struct {
	lineage.Lineage
	oldRules, rules ruleSet
	delivered       *bitmap.Bitmap // by file index in previous
}

// followRenames gives each directory and file the rule of its predecessor, and removes that rule from the former path.
func (i *inheritance) followRenames() {
	type rename struct {
		former, current string
		isEmbargoed     bool // It is a rename of unchanged, embargoed contents.
	}
	var renames []rename
	for _, directory := range i.Current.ListDirectories() {
		former := i.Directories[directory]
		if oldIndex, isFile := i.Previous.FindFile(former); former != "" && (!isFile || !i.HasSuccessor[oldIndex]) {
			renames = append(renames, rename{former, directory, false})
		}
	}
	for index, file := range i.Current.Table.Files {
		if oldIndex := i.Predecessors[index]; oldIndex >= 0 {
			former := i.Previous.Table.Files[oldIndex]
			renames = append(renames, rename{former.Path, file.Path, file.IsEmbargoed() && file.HasSameDigest(former) && file.Path != former.Path})
		}
	}
	for _, moved := range renames {
		if moved.former != moved.current {
			delete(i.rules, moved.former)
		}
	}
	for _, moved := range renames {
		entry := i.oldRules.findRule(moved.former)
		entry.IsRenamed = entry.IsRenamed || moved.isEmbargoed
		i.rules.setRule(moved.current, entry)
	}
}

// exchangeWithdrawnRules applies the withdrawn rules whose contents have returned. It returns
// the others, and one for the contents of each file that the current version lacks.
func (i *inheritance) exchangeWithdrawnRules(rules []Rule) (withdrawn []numberedRule) {
	added := map[manifest.File][]manifest.File{}
	for index, file := range i.Current.Table.Files {
		if i.IsUnchanged(index) {
			continue
		}
		// The rule of a file that was withdrawn under embargo has its public digest.
		for _, digest := range slices.Compact([]manifest.Digest{file.Digest, file.PublicDigest()}) {
			contents := manifest.File{Size: file.Size, Digest: digest}
			added[contents] = append(added[contents], file)
		}
	}
	for index, entry := range rules {
		if !entry.IsWithdrawn {
			continue
		}
		for _, file := range added[entry.getContents()] {
			hasSameHiddenPath := file.Encryption != nil && !entry.IsRenamed && entry.Path == file.Encryption.PlaceholderPath()
			if hasSameHiddenPath && !entry.Preference.IsSkipped() {
				continue // Once the key reveals its path, the rule for that path applies.
			}
			restored := entry.Choice
			restored.IsRenamed = file.IsEmbargoed() && !hasSameHiddenPath
			i.rules.setRule(file.Path, numberedRule{Rule{Choice: restored}, index + 1})
		}
		if added[entry.getContents()] == nil {
			withdrawn = append(withdrawn, numberedRule{entry, index + 1})
		}
	}
	withdrawn = withdrawn[max(0, len(withdrawn)-maxWithdrawnRules):]
	for oldIndex := range i.FindUnchangedFiles().Missing() {
		if file := i.Previous.Table.Files[oldIndex]; file.Digest != 0 && file.Size > 0 {
			entry := i.oldRules.findRule(file.Path)
			entry.IsDelivered = entry.getPreference(file) != entry.Preference
			entry.Size, entry.Digest, entry.IsWithdrawn = file.Size, file.Digest, true
			withdrawn = append(withdrawn, entry)
		}
	}
	return withdrawn
}

// protectKeptFiles selects each file that may have the contents of a kept file which has no
// certain successor, as when a table has no digests or several files are identical.
func (i *inheritance) protectKeptFiles() {
	isCertain, hasSuccessor := make([]bool, len(i.Predecessors)), bitmap.New(len(i.Previous.Table.Files))
	for index, oldIndex := range i.Predecessors {
		if !i.IsUnchanged(index) {
			continue
		}
		current, former := i.Current.Table.Files[index].Path, i.Previous.Table.Files[oldIndex].Path
		if path.Dir(current) == path.Dir(former) || i.Directories[path.Dir(current)] == path.Dir(former) {
			isCertain[index] = hasSuccessor.Set(oldIndex)
		}
	}
	bySize := map[int64][]layout.TableFile{}
	for oldIndex := range hasSuccessor.Missing() {
		if file := i.Previous.GetFile(oldIndex); i.delivered.Has(oldIndex) && i.oldRules.findRule(file.Path).Preference != PreferRemove {
			bySize[file.Size] = append(bySize[file.Size], file)
		}
	}
	for index, file := range i.Current.Table.Files {
		entry := i.rules.findRule(file.Path)
		if isCertain[index] && file.HasSameDigest(i.Previous.Table.Files[i.Predecessors[index]]) {
			continue
		}
		if entry.getPreference(file).IsSkipped() && slices.ContainsFunc(bySize[file.Size], i.Current.GetFile(index).MayEqual) {
			entry.Choice = newDeliveredChoice(file)
			i.rules.setRule(file.Path, entry)
		}
	}
}
