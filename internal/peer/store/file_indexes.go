package store

// maxListedIndexCount limits FileIndexes.Omitted and FileIndexes.Pending, which callers may store.
const maxListedIndexCount = 100

// FileIndexes has the files that the member lacks, by ascending index in the file table. The caller must not modify them.
type FileIndexes struct {
	// Omitted are the first files that the member's own rules skip or remove, even if they are also taken down.
	Omitted []int
	// Pending are all selected files that are not intact, or nil if they exceed maxListedIndexCount.
	Pending []int
	// TakenDown has the index of each of Status.TakenDownFiles.
	TakenDown []int
}

// listFileIndexes returns the zero value for a nil pack.
func (p *pack) listFileIndexes(selection *Selection) (indexes FileIndexes) {
	if p == nil {
		return indexes
	}
	indexes.TakenDown = selection.takenDownIndexes
	for index := range p.intact.Missing() {
		switch {
		case !p.files[index].isLackedByChoice():
			if len(indexes.Pending) <= maxListedIndexCount {
				indexes.Pending = append(indexes.Pending, index)
			} else if selection.skippedFileCount == 0 {
				return FileIndexes{TakenDown: indexes.TakenDown}
			}
		case selection.ownPreferences[index].IsSkipped() && len(indexes.Omitted) < maxListedIndexCount:
			indexes.Omitted = append(indexes.Omitted, index)
		}
	}
	if len(indexes.Pending) > maxListedIndexCount {
		indexes.Pending = nil
	}
	return indexes
}
