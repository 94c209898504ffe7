package operator

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// TakedownPlan lists what a takedown would delete. Paths are those in a member's output directory.
type TakedownPlan struct {
	// Files has each distinct path and contents, in any stored version.
	Files []manifest.File
	// SharedPaths stay, because a file that is not taken down has the same contents.
	SharedPaths []string
	// MaxKeptSize is the most that one of Files has in pieces with other files, in bytes.
	MaxKeptSize int64

	target  takedownTarget
	digests []manifest.Digest // every public digest that a stored version has for the contents of Files
}

// takedownTarget is what the operator named, and the newest version at that time.
type takedownTarget struct {
	paths   []string
	version uint64
	signed  catalog.Takedown // zero until it is added
	// isApplied means that it covers no file that came to one of paths later.
	isApplied bool
}

// precedes reports whether t was applied before revision was published.
func (t takedownTarget) precedes(revision fileRevision) bool {
	return t.isApplied && revision.version > t.version && (t.signed.Time == 0 || revision.published.Unix() >= t.signed.Time)
}

// precedesLastContents reports whether t was applied before the file had its last contents.
func (t takedownTarget) precedesLastContents(history *fileHistory) bool {
	return !slices.ContainsFunc(history.revisions, func(revision fileRevision) bool {
		return !t.precedes(revision) && revision.Digest == history.getLastFile().Digest
	})
}

// findsLastContents reports whether the file had its last contents when t was applied, or has them while t is pending.
func (t takedownTarget) findsLastContents(history *fileHistory) bool {
	count := slices.IndexFunc(history.revisions, t.precedes)
	return count < 0 || count > 0 && history.revisions[count-1].Digest == history.getLastFile().Digest
}

// fileSelector finds the files of one target.
type fileSelector struct {
	takedownTarget
	pathSet
	hasAllDuplicates map[*duplicateSet]bool
}

func newFileSelector(target takedownTarget) fileSelector {
	return fileSelector{target, newPathSet(target.paths), map[*duplicateSet]bool{}}
}

// selects ignores a path that the file had already given up when the operator named it.
func (s fileSelector) selects(history *fileHistory) (isSelected bool) {
	for index, revision := range history.revisions {
		if s.precedes(revision) {
			break
		}
		if revision.duplicates != nil && !s.followsReplacement(history.revisions[index-1], revision) {
			isSelected = s.selectsAll(revision.duplicates)
		}
		// The directory that published the lost version knew the file, and kept its digest. In another pack or beside its original, it is a copy.
		mayHaveMoved := revision.version > s.version && revision.followsLostVersion && !revision.hasUnmovedOriginal && s.overlapsPack(revision.packName)
		isSelected = isSelected || mayHaveMoved && slices.Contains(s.signed.Digests, revision.publicDigest)
		isLast := index == len(history.revisions)-1
		isSelected = isSelected || (isLast || !s.followsReplacement(revision, history.revisions[index+1])) && s.covers(revision.Path)
	}
	return isSelected
}

// overlapsPack reports whether a path can cover a file of the pack with packName. Lost paths can cover any.
func (s fileSelector) overlapsPack(packName string) bool {
	packPaths := newPathSet([]string{packName})
	isInPack := func(path string) bool { return packPaths.covers(normalizePath(path)) }
	return packName == "" || s.paths == nil || s.covers(packName) || slices.ContainsFunc(s.paths, isInPack)
}

// followsReplacement reports whether the operator named the paths in the knowledge that revision, whose successor is next, had ended.
// Version numbers do not tell if a lost version may have ended it, or if the record of next was missing. The signed digests then do.
func (t takedownTarget) followsReplacement(revision, next fileRevision) bool {
	if next.version <= t.version {
		return !slices.Contains(next.priorTakedownIDs, t.signed.ID) || !slices.Contains(t.signed.Digests, revision.publicDigest)
	}
	mayHaveEnded := (next.followsLostVersion || next.followsVersionGap) && revision.lastVersion < t.version && len(t.signed.Digests) > 0
	return mayHaveEnded && !slices.Contains(t.signed.Digests, revision.publicDigest)
}

// selectsAll keeps a moved file if it may be a copy that was always outside the paths.
func (s fileSelector) selectsAll(duplicates *duplicateSet) bool {
	hasAll, isKnown := s.hasAllDuplicates[duplicates]
	if !isKnown {
		hasAll = !slices.ContainsFunc(duplicates.histories, func(history fileHistory) bool { return !s.selects(&history) })
		s.hasAllDuplicates[duplicates] = hasAll
	}
	return hasAll
}

// selectsLastContents is false for a file that was replaced after the takedown, which members therefore have.
func (s fileSelector) selectsLastContents(history *fileHistory) bool {
	return s.selects(history) && !s.precedesLastContents(history)
}

// planTakedown finds the files of target. A file protects no contents if one of earlier selects it, or if it got them after
// target was applied. It decides on the digests of the plaintext, because each embargo gives contents another public one. isNeeded has public digests.
func planTakedown(histories []*fileHistory, target takedownTarget, earlier []takedownTarget) (plan TakedownPlan, isNeeded map[manifest.Digest]bool) {
	own, others := newFileSelector(target), []fileSelector{}
	for _, other := range earlier {
		others = append(others, newFileSelector(other))
	}
	selected, isShared, isDeleted := map[manifest.File]bool{}, map[manifest.Digest]bool{}, map[manifest.Digest]bool{}
	for _, history := range histories {
		isSelected := own.selects(history)
		for _, revision := range history.revisions {
			// Members delete a file without a digest as a retained file of an earlier version.
			if revision.Digest != 0 && !own.precedes(revision) && (isSelected || own.covers(revision.Path)) {
				selected[revision.File] = true
				plan.MaxKeptSize = max(plan.MaxKeptSize, revision.maxSharedSize)
			}
		}
		isTakenDown := func(other fileSelector) bool { return other.selectsLastContents(history) }
		if history.isCurrent && !isSelected && own.findsLastContents(history) && !slices.ContainsFunc(others, isTakenDown) {
			isShared[history.getLastFile().Digest] = true
		}
	}
	plan.target, isNeeded = target, map[manifest.Digest]bool{}
	for _, file := range slices.SortedFunc(maps.Keys(selected), func(a, b manifest.File) int { return strings.Compare(a.Path, b.Path) }) {
		if isShared[file.Digest] {
			plan.SharedPaths = append(plan.SharedPaths, file.Path)
		} else {
			plan.Files, isDeleted[file.Digest] = append(plan.Files, file), true
		}
	}
	for _, history := range histories {
		for _, revision := range history.revisions {
			if isDeleted[revision.Digest] {
				plan.digests = append(plan.digests, revision.publicDigest)
			} else if isShared[revision.Digest] {
				isNeeded[revision.publicDigest] = true
			}
		}
	}
	return plan, isNeeded
}

func checkTakedownPaths(histories []*fileHistory, paths []string) error {
	named, isFound := newPathSet(paths), map[string]bool{}
	for _, history := range histories {
		if file := history.getLastFile(); history.isCurrent && file.Digest == 0 && named.covers(file.Path) {
			return fmt.Errorf("%q was published by an earlier release of Pollen; first publish any correction of its pack that still has this file", file.Path)
		}
		for _, revision := range history.revisions {
			for ancestor := range listAncestors(revision.Path) {
				isFound[ancestor] = true
			}
		}
	}
	for _, typed := range paths {
		if !isFound[normalizePath(typed)] {
			return fmt.Errorf("no published version has a file at or below %q; the path of a named pack begins with its name", typed)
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

// listUnsignedPaths returns SharedPaths, and those of Files whose contents were shared when the takedown was signed and so are
// not in signedDigests, which is in ascending order.
func (p TakedownPlan) listUnsignedPaths(histories []*fileHistory, signedDigests []manifest.Digest) []string {
	paths, isPlanned := slices.Clone(p.SharedPaths), map[manifest.File]bool{}
	for _, file := range p.Files {
		isPlanned[file] = true
	}
	for _, history := range histories {
		for _, revision := range history.revisions {
			if _, isSigned := slices.BinarySearch(signedDigests, revision.publicDigest); isPlanned[revision.File] && !isSigned && !p.target.precedes(revision) {
				paths = append(paths, revision.Path)
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
