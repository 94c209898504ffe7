package origin

import (
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// applyTakedownsLocked stops the grants of the files whose takedown has become due.
func (d *distribution) applyTakedownsLocked(now time.Time) {
	if dueMask, digests := catalog.FindDueTakedowns(d.takedowns, now); dueMask != d.appliedTakedowns {
		d.appliedTakedowns = dueMask
		d.withdrawn = findWithdrawnPieces(d.source, digests)
		d.superSeeder.SetWithdrawn(d.withdrawn.Clone())
		maps.DeleteFunc(d.readErrors, func(piece int, _ error) bool { return d.withdrawn.Has(piece) })
		d.takedownTime = findTakedownTime(d.source, d.takedowns, now)
		d.wake.Notify()
	}
}

// ListNeededFiles returns the files of source that an origin may have to read, given the digests of the due takedowns.
func ListNeededFiles(source *manifest.Source, digests []manifest.Digest) []manifest.File {
	withdrawn := findWithdrawnPieces(source, digests)
	return slices.DeleteFunc(slices.Clone(source.Table().Files), func(file manifest.File) bool { return isFileWithdrawn(source.Header(), withdrawn, file) })
}

// isFileWithdrawn is false for an empty file.
func isFileWithdrawn(header manifest.Header, withdrawn *bitmap.Bitmap, file manifest.File) bool {
	first, end := header.PieceRange(file)
	return first < end && withdrawn.CountRange(first, end) == end-first
}

func (d *distribution) getWithdrawnPieces() *bitmap.Bitmap {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.withdrawn
}

// isPackWithdrawn reports whether takedowns cover every piece of every file, so that no source file is needed.
func (d *distribution) isPackWithdrawn() bool {
	withdrawn := d.getWithdrawnPieces()
	for _, file := range d.source.Table().Files {
		for piece, end := d.header.PieceRange(file); piece < end; piece++ {
			if !withdrawn.Has(piece) {
				return false
			}
		}
	}
	return withdrawn.Count() > 0
}

// findTakedownTime returns wire.PackStatus.TakedownTime.
func findTakedownTime(source *manifest.Source, takedowns []catalog.Takedown, now time.Time) (latestTime int64) {
	times := map[manifest.Digest]int64{} // the earliest for each digest
	for _, takedown := range takedowns {
		for _, digest := range takedown.Digests {
			if earlier, exists := times[digest]; takedown.IsDue(now) && (!exists || takedown.Time < earlier) {
				times[digest] = takedown.Time
			}
		}
	}
	for _, file := range source.Table().Files {
		latestTime = max(latestTime, times[file.PublicDigest()])
	}
	return latestTime
}

// findWithdrawnPieces returns the pieces in which every file has one of digests, which are ascending. Only the
// public digest counts: a member without the key knows no other, and would wait for the pieces forever.
func findWithdrawnPieces(source *manifest.Source, digests []manifest.Digest) *bitmap.Bitmap {
	header := source.Header()
	withdrawn, needed := bitmap.New(header.PieceCount()), bitmap.New(header.PieceCount())
	for _, file := range source.Table().Files {
		_, isListed := slices.BinarySearch(digests, file.PublicDigest())
		for piece, end := header.PieceRange(file); piece < end; piece++ {
			if !isListed || file.Digest == 0 {
				needed.Set(piece)
				withdrawn.Clear(piece)
			} else if !needed.Has(piece) {
				withdrawn.Set(piece)
			}
		}
	}
	return withdrawn
}
