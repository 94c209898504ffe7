package store

import (
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// FileIndexes has the files that the member lacks, by ascending index in the file table. The caller must not modify them.
type FileIndexes struct {
	// Omitted are the files that the member's own rules skip or remove, even if they are also taken down.
	Omitted []int
	// OmittedSinceCompletion has those of Omitted that the member had in an earlier, complete version.
	OmittedSinceCompletion []int
	// Pending are the selected files that are not intact, except the encrypted ones that have all their pieces.
	Pending bitmap.Bitmap
	// TakenDown has the index of each of Status.TakenDownFiles.
	TakenDown []int
	// Files is the file table's list, to which the indexes refer.
	Files []manifest.File
	// TakedownsID is that of the takedowns that these lists reflect. Unlike Status.TakedownsID, it does not wait for their deletion.
	TakedownsID uint64
	// WerePendingRemoved means that the version has been complete, that Pending is not empty,
	// and that a Remove or a takedown deleted each of its files.
	WerePendingRemoved bool
}

// listFileIndexes returns the zero value for a nil pack.
func (p *pack) listFileIndexes(selected *selection.Selection) FileIndexes {
	if p == nil {
		return FileIndexes{}
	}
	indexes := FileIndexes{Pending: *bitmap.NewFull(len(p.files)).Difference(p.intact), TakenDown: selected.TakenDownIndexes, Files: p.Table.Files, TakedownsID: selected.Takedowns.ID}
	for _, index := range selected.SkippedFiles {
		if p.intact.Has(index) || !p.files[index].isLackedByChoice() {
			continue
		}
		if indexes.Pending.Clear(index); selected.OwnPreferences[index].IsSkipped() {
			if indexes.Omitted = append(indexes.Omitted, index); p.changes.WasCompleted(index) {
				indexes.OmittedSinceCompletion = append(indexes.OmittedSinceCompletion, index)
			}
		}
	}
	for _, index := range p.encryptedFiles {
		if first, end := p.Header.PieceRange(p.Table.Files[index]); p.record.Held.CountRange(first, end) == end-first {
			indexes.Pending.Clear(index)
		}
	}
	indexes.WerePendingRemoved = p.wereFilesRemoved(&indexes.Pending)
	return indexes
}

func (p *pack) wereFilesRemoved(files *bitmap.Bitmap) bool {
	for index := range files.All() {
		if p.files[index].stamp.Size != edits.RemovedSize {
			return false
		}
	}
	return files.Count() > 0 && p.HasMarker(layout.CompletedMarkerName)
}

// hasOrderedFiles reports whether the operator's order selects any file, and indexes lacks none of them except by a takedown.
func hasOrderedFiles(s *selection.Selection, indexes FileIndexes) bool {
	isLacked := func(index int) bool {
		_, isOmitted := slices.BinarySearch(indexes.Omitted, index)
		return isOmitted || indexes.Pending.Has(index)
	}
	return len(s.OrderedFiles) > 0 && !slices.ContainsFunc(s.OrderedFiles, isLacked)
}
