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

// listWithdrawnFiles returns the large files that have left planned in a stored version of the pack, are in
// no other pack, and have no successor under planned. Any published file can succeed one that is taken down.
func (p *embargoPlan) listWithdrawnFiles(planned *plannedEmbargo) (withdrawn []manifest.File) {
	previous, largestSize := new(manifest.Table), int64(0)
	removePredecessor := func(file manifest.File, isEncrypted bool) {
		index := slices.IndexFunc(withdrawn, func(former manifest.File) bool { return former.Path == file.Path || former.HasSameDigest(file) })
		if index < 0 {
			index = slices.IndexFunc(withdrawn, func(former manifest.File) bool {
				return isComparableSize(file.Size, former.Size) && (isEncrypted || slices.Contains(p.takenDown, former.PublicDigest()))
			})
		}
		if index >= 0 {
			withdrawn = slices.Delete(withdrawn, index, index+1)
		}
	}
	for _, table := range p.storedTables {
		encrypted := planned.selectFiles(previous)
		largestSize = max(largestSize, findLargestSize(encrypted))
		for _, file := range listAbsentFiles(encrypted, table.Files) {
			if isComparableSize(file.Size, largestSize) && !p.isInOtherPack[file.Digest] && !p.wasReadable(file.Digest) {
				withdrawn = append(withdrawn, file)
			}
		}
		if len(withdrawn) > 0 {
			for _, file := range listAddedFiles(table.Files, previous) {
				removePredecessor(file, planned.encrypts(file))
			}
		}
		previous = table
	}
	for _, file := range listAddedFiles(p.files, previous) {
		if p.newFiles[file] == planned {
			removePredecessor(file, true)
		}
	}
	return withdrawn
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
