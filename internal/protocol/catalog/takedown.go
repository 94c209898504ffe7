package catalog

import (
	"slices"
	"time"

	"pollen/internal/protocol/manifest"
)

// Limits of Catalog.Takedowns. A member confirms each with one bit of a 64-bit word.
const (
	MaxTakedownCount       = 64
	MaxTakedownDigestCount = 2000 // in all
)

// Takedown makes members delete files, in any pack and version, and not fetch them again.
type Takedown struct {
	// Digests is empty once the takedown is cancelled.
	Digests []manifest.Digest `cbor:"1,keyasint,omitempty"`
	// Time is in Unix seconds, or zero for a takedown that depends on no clock.
	Time int64 `cbor:"2,keyasint,omitempty"`
	// ID is random, and tells apart the takedowns of conflicting catalogs.
	ID uint32 `cbor:"3,keyasint"`
}

// IsDue reports whether t applies at now.
func (t Takedown) IsDue(now time.Time) bool {
	return len(t.Digests) > 0 && (t.Time == 0 || now.Unix() >= t.Time)
}

// FindDueTakedowns returns a bit for the index of each takedown that is due, and their ascending digests.
func FindDueTakedowns(takedowns []Takedown, now time.Time) (mask uint64, digests []manifest.Digest) {
	for index, takedown := range takedowns {
		if takedown.IsDue(now) {
			mask, digests = mask|1<<index, append(digests, takedown.Digests...)
		}
	}
	slices.Sort(digests)
	return mask, digests
}

// mergeTakedowns returns own with the takedowns and cancellations of other that it lacks, and whether there were any.
func mergeTakedowns(own, other []Takedown) (merged []Takedown, isChanged bool) {
	merged = slices.Clone(own)
	for _, takedown := range other {
		switch index := slices.IndexFunc(merged, func(known Takedown) bool { return known.ID == takedown.ID }); {
		case index < 0:
			merged, isChanged = append(merged, takedown), true
		case len(takedown.Digests) == 0 && len(merged[index].Digests) > 0:
			merged[index], isChanged = takedown, true
		}
	}
	return merged, isChanged
}
