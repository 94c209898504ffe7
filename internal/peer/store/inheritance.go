package store

import (
	"maps"
	"path"
	"slices"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// maxWithdrawnRules bounds the rules that are kept for the contents of earlier versions.
const maxWithdrawnRules = 1 << 15

// inheritRules restates rules, which name the paths of previous, for those of l.
func (l *layout) inheritRules(previous *layout, rules []rule) ([]rule, error) {
	stored, _, err := previous.decodeRecordFile()
	if ignoreNotExist(err) != nil {
		return nil, err
	}
	rules = previous.refreshRules(rules)
	i := inheritance{lineage: l.traceLineage(previous), oldRules: newRuleSet(rules), delivered: stored.owned}
	i.oldRules.markDeliveredFiles(previous.table.Files, stored.owned.All())
	i.rules = maps.Clone(i.oldRules)
	i.followRenames()
	withdrawn := i.exchangeWithdrawnRules(rules)
	i.protectKeptFiles()
	return sortRules(slices.AppendSeq(withdrawn, maps.Values(i.rules))), nil
}

// refreshRules applies to rules, which name the paths of l, what has happened to its files since they were stored.
// A key has revealed the path of a renamed file, or a takedown has deleted a delivered one.
func (l *layout) refreshRules(rules []rule) []rule {
	if !slices.ContainsFunc(rules, func(entry rule) bool { return entry.IsRenamed || entry.IsDelivered }) {
		return rules
	}
	current, isObsolete := newRuleSet(rules), map[string]bool{}
	for _, file := range l.table.Files {
		if file.IsUnlocked() && current[file.Encryption.PlaceholderPath()].IsRenamed {
			isObsolete[file.Encryption.PlaceholderPath()], isObsolete[file.Path] = true, current[file.Path].Preference.IsSkipped()
		}
	}
	rules = slices.DeleteFunc(slices.Clone(rules), func(entry rule) bool { return !entry.IsWithdrawn && isObsolete[entry.Path] })
	metadata := l.readMetadata()
	for position, entry := range rules {
		if index, exists := l.findFile(entry.Path); exists && entry.IsDelivered && !entry.IsWithdrawn && metadata[index].Size == removedSize {
			rules[position].choice = choice{Preference: entry.Preference}
		}
	}
	return rules
}

type inheritance struct {
	lineage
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
	for _, directory := range i.current.listDirectories() {
		former := i.directories[directory]
		if oldIndex, isFile := i.previous.findFile(former); former != "" && (!isFile || !i.hasSuccessor[oldIndex]) {
			renames = append(renames, rename{former, directory, false})
		}
	}
	for index, file := range i.current.table.Files {
		if oldIndex := i.predecessors[index]; oldIndex >= 0 {
			former := i.previous.table.Files[oldIndex]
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
func (i *inheritance) exchangeWithdrawnRules(rules []rule) (withdrawn []numberedRule) {
	added := map[manifest.File][]manifest.File{}
	for index, file := range i.current.table.Files {
		if i.isUnchanged(index) {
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
				continue // The rule of its real path applies, as if it had stayed.
			}
			restored := entry.choice
			restored.IsRenamed = file.IsEmbargoed() && !hasSameHiddenPath
			i.rules.setRule(file.Path, numberedRule{rule{choice: restored}, index + 1})
		}
		if added[entry.getContents()] == nil {
			withdrawn = append(withdrawn, numberedRule{entry, index + 1})
		}
	}
	withdrawn = withdrawn[max(0, len(withdrawn)-maxWithdrawnRules):]
	for oldIndex := range i.findUnchangedFiles().Missing() {
		if file := i.previous.table.Files[oldIndex]; file.Digest != 0 && file.Size > 0 {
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
	isCertain, hasSuccessor := make([]bool, len(i.predecessors)), bitmap.New(len(i.previous.table.Files))
	for index, oldIndex := range i.predecessors {
		if !i.isUnchanged(index) {
			continue
		}
		current, former := i.current.table.Files[index].Path, i.previous.table.Files[oldIndex].Path
		if path.Dir(current) == path.Dir(former) || i.directories[path.Dir(current)] == path.Dir(former) {
			isCertain[index] = hasSuccessor.Set(oldIndex)
		}
	}
	bySize := map[int64][]tableFile{}
	for oldIndex := range hasSuccessor.Missing() {
		if file := i.previous.getFile(oldIndex); i.delivered.Has(oldIndex) && i.oldRules.findRule(file.Path).Preference != PreferRemove {
			bySize[file.Size] = append(bySize[file.Size], file)
		}
	}
	for index, file := range i.current.table.Files {
		entry := i.rules.findRule(file.Path)
		if isCertain[index] && file.HasSameDigest(i.previous.table.Files[i.predecessors[index]]) {
			continue
		}
		if entry.getPreference(file).IsSkipped() && slices.ContainsFunc(bySize[file.Size], i.current.getFile(index).mayEqual) {
			entry.choice = newDeliveredChoice(file)
			i.rules.setRule(file.Path, entry)
		}
	}
}
