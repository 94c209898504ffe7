package peer

import (
	"cmp"
	"slices"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/manifest"
)

// editionLimit is the space that an edition may take without keeping a pack from finishing. The zero value is no limit.
type editionLimit struct {
	isLimited bool
	maxBytes  int64 // of held pieces
	// isUrgent means that a pack is paused for that space, so that stored files beyond maxBytes are deleted.
	isUrgent bool
}

// measureEditionAllowance returns the bytes that the edition of packs[fullIndex] may have in all, which suffices from
// totalBytes on. It leaves room for the editions of earlier packs. It is negative if the packs do not fit even without the editions.
func (p *Peer) measureEditionAllowance(packs []packProgress, fullIndex int, totalBytes int64) (int64, error) {
	if !slices.ContainsFunc(packs, func(pack packProgress) bool { return pack.countMissingBytes() > 0 }) {
		return totalBytes, nil
	}
	var ownBytes, otherBytes, reservedBytes int64
	for index, pack := range packs {
		switch {
		case pack.edition == nil:
		case index == fullIndex:
			ownBytes = pack.edition.HeldBytes
		case pack.editionPlan.choice != edition.ChoiceAlways:
			otherBytes += pack.edition.HeldBytes
		}
		if isOpen := pack.edition != nil && index != fullIndex; isOpen && pack.editionPlan.isPreferred && (index < fullIndex || packs[fullIndex].edition == nil) {
			reservedBytes += pack.edition.countMissingBytes()
		}
	}
	spareBytes, err := p.measureSpareSpace(packs, totalBytes+reservedBytes)
	if spareBytes+ownBytes+otherBytes < 0 {
		return spareBytes + ownBytes + otherBytes, err
	}
	return max(spareBytes+ownBytes-reservedBytes, 0), err
}

// restrictFiles adds to preferences, the derived ones of an edition with header and tableFiles, those of the files whose
// pieces exceed l. It keeps first the files that are playing, and then those with the fewest missing bytes.
func (l editionLimit) restrictFiles(preferences map[string]selection.Preference, header manifest.Header, tableFiles []manifest.File, files []inventory.FileProgress, isInUse func(path string) bool) {
	byPath := map[string]manifest.File{}
	for _, file := range tableFiles {
		byPath[file.Path] = file
	}
	getRank := func(file inventory.FileProgress) int64 {
		if isInUse(file.Path) {
			return -1
		}
		return file.Size - file.HeldBytes
	}
	files = slices.SortedStableFunc(slices.Values(files), func(left, right inventory.FileProgress) int { return cmp.Compare(getRank(left), getRank(right)) })
	kept, keptCount := bitmap.New(header.PieceCount()), header.TablePieceCount()
	for _, file := range files {
		first, end := header.PieceRange(byPath[file.Path])
		addedCount := end - first - kept.CountRange(first, end)
		switch {
		case file.IsTakenDown || preferences[file.Path] == selection.PreferRemove || preferences[file.Path] == selection.PreferSkip && file.HeldBytes == 0:
		case header.PieceOffset(keptCount+addedCount) <= l.maxBytes || isInUse(file.Path):
			kept.SetRange(first, end)
			keptCount += addedCount
		case l.isUrgent:
			preferences[file.Path] = selection.PreferRemove
		case !file.IsReady:
			preferences[file.Path] = selection.PreferSkip
		}
	}
}
