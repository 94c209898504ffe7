package store

import (
	"slices"
	"strings"

	"pollen/internal/protocol/manifest"
)

// listOrderedFiles returns the ascending indexes of the files that the operator's order selects.
func (l *layout) listOrderedFiles(order []string) (indexes []int) {
	if len(order) == 0 {
		return nil
	}
	files := slices.Clone(l.table.Files)
	for index, file := range files {
		files[index].Path = strings.TrimPrefix(file.Path, l.packName+"/")
	}
	for index, rank := range manifest.RankFiles(files, order) {
		if rank < len(order) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// hasOrderedFiles reports whether the operator's order selects any file, and indexes lacks none of them except by a takedown.
func (s *Selection) hasOrderedFiles(indexes FileIndexes) bool {
	isLacked := func(index int) bool {
		_, isOmitted := slices.BinarySearch(indexes.Omitted, index)
		return isOmitted || indexes.Pending.Has(index)
	}
	return len(s.orderedFiles) > 0 && !slices.ContainsFunc(s.orderedFiles, isLacked)
}
