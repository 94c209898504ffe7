package operator

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/manifest"
)

// listAbsentFiles returns those of files that are not empty, and of which others has neither the path nor the contents.
func listAbsentFiles(files, others []manifest.File) []manifest.File {
	if len(files) == 0 {
		return nil
	}
	hasPath, hasDigest := map[string]bool{}, map[manifest.Digest]bool{}
	for _, other := range others {
		hasPath[other.Path], hasDigest[other.Digest] = true, true
	}
	return slices.DeleteFunc(slices.Clone(files), func(file manifest.File) bool { return file.Size == 0 || hasPath[file.Path] || hasDigest[file.Digest] })
}

// embargoHistory follows the files of one embargo through the versions of a pack.
type embargoHistory struct {
	// firstVersionIndexes has, by digest, the index of the version that added the file or the first of its predecessors.
	firstVersionIndexes map[manifest.Digest]int
	// withdrawn has the files without a successor.
	withdrawn []manifest.File
}

// recordVersion takes the embargo's files in the version with versionIndex, which follows previous.
func (h *embargoHistory) recordVersion(versionIndex int, files []manifest.File, previous *manifest.Table) {
	for _, file := range files {
		if _, isKnown := h.firstVersionIndexes[file.Digest]; isKnown {
			continue
		}
		h.firstVersionIndexes[file.Digest] = versionIndex
		if formerIndex, isCorrection := h.firstVersionIndexes[findFileAt(previous, file.Path).Digest]; isCorrection {
			h.firstVersionIndexes[file.Digest] = formerIndex
		}
	}
}

func (h *embargoHistory) compareFirstVersions(left, right manifest.File) int {
	return cmp.Compare(h.firstVersionIndexes[left.Digest], h.firstVersionIndexes[right.Digest])
}

// removePredecessor removes the withdrawn file with the path or contents of file, or else the first of a comparable size that satisfies isEligible.
func (h *embargoHistory) removePredecessor(file manifest.File, isEligible func(former manifest.File) bool) {
	index := slices.IndexFunc(h.withdrawn, func(former manifest.File) bool { return former.Path == file.Path || former.HasSameDigest(file) })
	if index < 0 {
		index = slices.IndexFunc(h.withdrawn, func(former manifest.File) bool { return isComparableSize(file.Size, former.Size) && isEligible(former) })
	}
	if index >= 0 {
		h.firstVersionIndexes[file.Digest] = h.firstVersionIndexes[h.withdrawn[index].Digest]
		h.withdrawn = slices.Delete(h.withdrawn, index, index+1)
	}
}

// withdrawFiles adds files to withdrawn, except those with a successor in retained that was added after them. It reorders both.
func (h *embargoHistory) withdrawFiles(files, retained []manifest.File) {
	slices.SortStableFunc(files, func(left, right manifest.File) int { return h.compareFirstVersions(right, left) })
	slices.SortStableFunc(retained, h.compareFirstVersions)
	for _, file := range files {
		index := slices.IndexFunc(retained, func(successor manifest.File) bool {
			return isComparableSize(successor.Size, file.Size) && h.compareFirstVersions(successor, file) > 0
		})
		if index >= 0 {
			h.firstVersionIndexes[retained[index].Digest] = h.firstVersionIndexes[file.Digest]
		} else {
			h.withdrawn = append(h.withdrawn, file)
		}
	}
}

// listWithdrawnFiles returns the films that have left planned in a stored version of the pack, are in no other
// pack, and have no successor under planned. A clear file, which the operator has confirmed, can succeed one that is taken down.
func (p *embargoPlan) listWithdrawnFiles(planned *plannedEmbargo) []manifest.File {
	history := embargoHistory{firstVersionIndexes: map[manifest.Digest]int{}}
	previous, largestSize, largestNewSize := new(manifest.Table), int64(0), findLargestSize(p.files)
	for versionIndex, table := range p.storedTables {
		encrypted, largestPackSize := planned.selectFiles(previous), max(findLargestSize(previous.Files), largestNewSize)
		largestSize = max(largestSize, findLargestSize(encrypted))
		films := slices.DeleteFunc(listAbsentFiles(encrypted, table.Files), func(file manifest.File) bool {
			isFilm := isComparableSize(file.Size, largestSize) && mayBeFilm(file, largestPackSize) && !isSubtitleFile(file)
			return !isFilm || p.isInOtherPack[file.Digest] || p.wasReadable(file.Digest)
		})
		current := planned.selectFiles(table)
		history.recordVersion(versionIndex, current, previous)
		history.withdrawFiles(films, slices.DeleteFunc(current, func(file manifest.File) bool { return history.firstVersionIndexes[file.Digest] == versionIndex }))
		if len(history.withdrawn) > 0 {
			for _, file := range listAddedFiles(table.Files, previous) {
				history.removePredecessor(file, func(former manifest.File) bool {
					return planned.encrypts(file) || file.Encryption == nil && slices.Contains(p.takenDown, former.PublicDigest())
				})
			}
		}
		previous = table
	}
	for _, file := range listAddedFiles(p.files, previous) {
		if p.newFiles[file] == planned {
			history.removePredecessor(file, func(manifest.File) bool { return true })
		}
	}
	return history.withdrawn
}

// listAddedFiles returns those of files that neither repeat the contents of a file of previous, nor correct one other than a much smaller placeholder.
func listAddedFiles(files []manifest.File, previous *manifest.Table) []manifest.File {
	hasDigest := map[manifest.Digest]bool{}
	for _, former := range previous.Files {
		hasDigest[former.Digest] = true
	}
	return slices.DeleteFunc(slices.Clone(files), func(file manifest.File) bool {
		return hasDigest[file.Digest] || isComparableSize(findFileAt(previous, file.Path).Size, file.Size)
	})
}

// findPossibleNewCuts returns, for the path of each added file that may be a new cut of one of listWithdrawnFiles, the path of that one.
func (p *embargoPlan) findPossibleNewCuts(planned *plannedEmbargo) map[string]string {
	if planned.isReleased {
		return nil
	}
	withdrawn := p.listWithdrawnFiles(planned)
	if len(withdrawn) == 0 {
		return nil
	}
	smallest := slices.MinFunc(withdrawn, func(left, right manifest.File) int { return cmp.Compare(left.Size, right.Size) })
	withdrawnPaths := map[string]string{}
	for _, file := range listAddedFiles(p.files, p.previous) {
		if own := p.newFiles[file]; isComparableSize(file.Size, smallest.Size) && (own == nil || !own.isNew) {
			withdrawnPaths[file.Path] = smallest.Path
		}
	}
	return withdrawnPaths
}
