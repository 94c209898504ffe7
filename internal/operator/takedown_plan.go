package operator

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// TakedownPlan lists what a takedown would delete. Paths are those in a member's output directory.
type TakedownPlan struct {
	// Files has each distinct path and contents, in any stored version.
	Files []manifest.File
	// SharedPaths stay, because a file that is not taken down has the same contents.
	SharedPaths []string

	target  takedownTarget
	digests []manifest.Digest // of Files, as their tables have them
}

// takedownTarget is what the operator named, and the newest version at that time.
type takedownTarget struct {
	paths     []string
	version   uint64
	isApplied bool // so it covers no file that came to one of paths later
}

func (t takedownTarget) hasPath(filePath string) bool {
	return slices.ContainsFunc(t.paths, func(ancestor string) bool { return isAtOrBelow(filePath, ancestor) })
}

// selects ignores a path that the file had already given up when the operator named it.
func (t takedownTarget) selects(history *fileHistory) bool {
	for index, revision := range history.revisions {
		if t.isApplied && revision.version > t.version {
			break
		}
		isLast := index == len(history.revisions)-1
		if (isLast || history.revisions[index+1].version > t.version) && t.hasPath(revision.Path) {
			return true
		}
	}
	return false
}

func isAtOrBelow(filePath, ancestor string) bool {
	if ancestor == "" {
		return false
	}
	ancestor = path.Clean(strings.ReplaceAll(ancestor, `\`, "/"))
	for filePath != "." && !manifest.IsSameName(filePath, ancestor) {
		filePath = path.Dir(filePath)
	}
	return manifest.IsSameName(filePath, ancestor)
}

// fileHistory is one file of a pack, through its renames and corrections.
type fileHistory struct {
	revisions []fileRevision // oldest first
	isCurrent bool           // the last revision is published
}

// fileRevision has the path, size and digest that a file had from version on.
type fileRevision struct {
	manifest.File
	publicDigest manifest.Digest
	version      uint64
}

func (h *fileHistory) getLastFile() manifest.File { return h.revisions[len(h.revisions)-1].File }

// loadFileHistories reads every stored version, and then unstored. It leaves out those that are
// damaged, and returns their errors with the rest.
func (d *Directory) loadFileHistories(authority *identity.Authority, current *catalog.Catalog, unstored ...packRecord) (all []*fileHistory, err error) {
	tables, byIndex := map[string]*manifest.Table{}, map[string][]*fileHistory{} // of each pack's last version
	keys := deriveEmbargoKeys(authority, current).Keys()
	addVersion := func(record packRecord) error {
		table, err := manifest.DecodeTable(record.Header, record.Table, keys...)
		if err != nil {
			return fmt.Errorf("%s: %w", d.getPackPath(record.Header.Version), err)
		}
		histories := continueHistories(table, tables[record.PackName], byIndex[record.PackName])
		_, isCurrent := current.FindContent(record.Header.ContentID())
		for index, history := range histories {
			file := manifest.File{Path: path.Join(record.PackName, table.Files[index].Path), Size: table.Files[index].Size, Digest: table.Files[index].Digest}
			publicDigest := table.Files[index].PublicDigest()
			if history.revisions == nil {
				all = append(all, history)
			}
			if history.isCurrent = isCurrent; history.revisions == nil || history.getLastFile() != file || history.revisions[len(history.revisions)-1].publicDigest != publicDigest {
				history.revisions = append(history.revisions, fileRevision{file, publicDigest, record.Header.Version})
			}
		}
		tables[record.PackName], byIndex[record.PackName] = table, histories
		return nil
	}
	for _, version := range d.listStoredVersions() {
		if version > d.Catalog().NewestVersion() { // An interrupted command never signed it.
			break
		}
		record, versionErr := d.readPackRecord(version)
		if versionErr == nil {
			versionErr = addVersion(record)
		}
		err = errors.Join(err, versionErr)
	}
	for _, record := range unstored {
		err = errors.Join(err, addVersion(record))
	}
	return all, err
}

// continueHistories returns, for each file of table, the history of the file in previous with the same
// contents or path, or else an empty one. previous may be nil.
func continueHistories(table, previous *manifest.Table, previousHistories []*fileHistory) []*fileHistory {
	if previous == nil {
		previous = new(manifest.Table)
	}
	histories := make([]*fileHistory, len(table.Files))
	for index, oldIndex := range table.MatchFiles(previous) {
		file := table.Files[index]
		if oldIndex >= 0 && (file.Path == previous.Files[oldIndex].Path || file.HasSameDigest(previous.Files[oldIndex])) {
			histories[index] = previousHistories[oldIndex]
		} else {
			histories[index] = new(fileHistory)
		}
	}
	return histories
}

// planTakedown finds the files of target. Those that one of earlier selects protect no contents.
func planTakedown(histories []*fileHistory, target takedownTarget, earlier []takedownTarget) (plan TakedownPlan, isNeeded map[manifest.Digest]bool) {
	selected, isNeeded := map[manifest.File][]manifest.Digest{}, map[manifest.Digest]bool{}
	for _, history := range histories {
		isSelected := target.selects(history)
		for _, revision := range history.revisions {
			// Members delete a file without a digest as an earlier version of the current one.
			if revision.Digest != 0 && (isSelected || target.hasPath(revision.Path)) {
				selected[revision.File] = append(selected[revision.File], revision.publicDigest)
			}
		}
		if history.isCurrent && !isSelected && !slices.ContainsFunc(earlier, func(other takedownTarget) bool { return other.selects(history) }) {
			last := history.revisions[len(history.revisions)-1]
			isNeeded[last.Digest], isNeeded[last.publicDigest] = true, true
		}
	}
	plan.target = target
	for _, file := range slices.SortedFunc(maps.Keys(selected), func(a, b manifest.File) int { return strings.Compare(a.Path, b.Path) }) {
		if isNeeded[file.Digest] {
			plan.SharedPaths = append(plan.SharedPaths, file.Path)
		} else {
			plan.Files, plan.digests = append(plan.Files, file), append(plan.digests, selected[file]...)
		}
	}
	return plan, isNeeded
}

func checkTakedownPaths(histories []*fileHistory, paths []string) error {
	for _, ancestor := range paths {
		isFound := false
		for _, history := range histories {
			if file := history.getLastFile(); history.isCurrent && file.Digest == 0 && isAtOrBelow(file.Path, ancestor) {
				return fmt.Errorf("%q was published by an earlier release of Pollen; first publish any correction of its pack that still has this file", file.Path)
			}
			isFound = isFound || slices.ContainsFunc(history.revisions, func(revision fileRevision) bool { return isAtOrBelow(revision.Path, ancestor) })
		}
		if !isFound {
			return fmt.Errorf("no published version has a file at or below %q; the path of a named pack begins with its name", ancestor)
		}
	}
	return nil
}

// appendDigests returns the distinct digests of others and of the plan's files, in ascending order.
func (p TakedownPlan) appendDigests(others []manifest.Digest) []manifest.Digest {
	digests := slices.Concat(others, p.digests)
	slices.Sort(digests)
	return slices.Compact(digests)
}
