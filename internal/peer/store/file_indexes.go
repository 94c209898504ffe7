package store

import "pollen/internal/protocol/bitmap"

// FileIndexes has the files that the member lacks, by ascending index in the file table. The caller must not modify them.
type FileIndexes struct {
	// Omitted are the files that the member's own rules skip or remove, even if they are also taken down.
	Omitted []int
	// Pending are the selected files that are not intact, except the encrypted ones that have all their pieces.
	Pending bitmap.Bitmap
	// TakenDown has the index of each of Status.TakenDownFiles.
	TakenDown []int
	// WerePendingRemoved means that the version has been complete, that Pending is not empty,
	// and that a Remove or a takedown deleted each of its files.
	WerePendingRemoved bool
}

// listFileIndexes returns the zero value for a nil pack.
func (p *pack) listFileIndexes(selection *Selection) FileIndexes {
	if p == nil {
		return FileIndexes{}
	}
	indexes := FileIndexes{Pending: *bitmap.NewFull(len(p.files)).Difference(p.intact), TakenDown: selection.takenDownIndexes}
	for _, index := range selection.skippedFiles {
		if p.intact.Has(index) || !p.files[index].isLackedByChoice() {
			continue
		}
		if indexes.Pending.Clear(index); selection.ownPreferences[index].IsSkipped() {
			indexes.Omitted = append(indexes.Omitted, index)
		}
	}
	for _, index := range p.encryptedFiles {
		if first, end := p.header.PieceRange(p.table.Files[index]); p.record.held.CountRange(first, end) == end-first {
			indexes.Pending.Clear(index)
		}
	}
	indexes.WerePendingRemoved = p.wereFilesRemoved(&indexes.Pending)
	return indexes
}

func (p *pack) wereFilesRemoved(files *bitmap.Bitmap) bool {
	for index := range files.All() {
		if p.files[index].metadata.Size != removedSize {
			return false
		}
	}
	return files.Count() > 0 && p.hasMarker(completedMarkerName)
}
