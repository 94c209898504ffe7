package origin

import (
	"maps"
	"time"

	"pollen/internal/origin/withdrawal"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// applyTakedownsLocked stops the grants of the files whose takedown has become due.
func (d *distribution) applyTakedownsLocked(now time.Time) {
	if dueMask, digests := catalog.FindDueTakedowns(d.takedowns, now); dueMask != d.appliedTakedowns {
		d.appliedTakedowns = dueMask
		d.withdrawn = withdrawal.FindPieces(d.source, digests)
		d.superSeeder.SetWithdrawn(d.withdrawn.Clone())
		maps.DeleteFunc(d.readErrors, func(piece int, _ error) bool { return d.withdrawn.Has(piece) })
		d.takedownTime = findTakedownTime(d.source, d.takedowns, now)
		d.wake.Notify()
	}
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
