package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// Limits of Catalog.Takedowns. A member confirms each with one bit of a bitmap.Mask.
const (
	MaxTakedownCount       = bitmap.MaxMaskLength
	MaxTakedownDigestCount = 20_000 // in all
)

// Takedown makes members delete files, in any pack and version, and not fetch them again.
type Takedown struct {
	// Digests is empty once the takedown is cancelled.
	Digests []manifest.Digest `cbor:"1,keyasint,omitempty"`
	// Time is in Unix seconds, or zero for a takedown that depends on no clock.
	Time int64 `cbor:"2,keyasint,omitempty"`
	// ID is random, and tells apart the takedowns of conflicting catalogs.
	ID uint32 `cbor:"3,keyasint"`
	// IsRetired marks an index that conflicting catalogs gave to different takedowns. No other field is set.
	IsRetired bool `cbor:"4,keyasint,omitempty"`
	// MayLackFiles marks a takedown if a version was published without knowledge of it or of its paths.
	MayLackFiles bool `cbor:"5,keyasint,omitempty"`
	// OmitsLaterFiles marks a scheduled takedown if other contents were published at its paths while it was due by the signer's clock.
	// If it is found before Time, that clock was ahead, and Digests is incomplete.
	OmitsLaterFiles bool `cbor:"9,keyasint,omitempty"`
	// Sizes has the size in bytes of each of Digests, so that a member finds copies without a file table.
	// With another length than Digests the sizes are unknown, and a member hashes files of every size.
	Sizes []int64 `cbor:"80,keyasint,omitempty"`
}

// CountFiles omits the digest 0, which keeps a takedown without files from being a cancelled one.
func (t Takedown) CountFiles() int {
	if slices.Contains(t.Digests, 0) {
		return len(t.Digests) - 1
	}
	return len(t.Digests)
}

// ComputeDigestChecksum identifies the set of t.Digests.
func (t Takedown) ComputeDigestChecksum() uint64 {
	var data []byte
	for _, digest := range uniteDigests(t.Digests, nil) {
		data = binary.BigEndian.AppendUint64(data, uint64(digest))
	}
	checksum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(checksum[:])
}

// IsDue reports whether t applies at now.
func (t Takedown) IsDue(now time.Time) bool {
	return len(t.Digests) > 0 && (t.Time == 0 || now.Unix() >= t.Time)
}

// FindDueTakedowns returns a bit for the index of each takedown that is due, and their ascending digests.
func FindDueTakedowns(takedowns []Takedown, now time.Time) (mask bitmap.Mask, digests []manifest.Digest) {
	mask = bitmap.SelectIndexes(takedowns, func(takedown Takedown) bool { return takedown.IsDue(now) })
	for index, takedown := range takedowns {
		if mask.Has(index) {
			digests = append(digests, takedown.Digests...)
		}
	}
	slices.Sort(digests)
	return mask, digests
}

// FindDueSizes returns the distinct ascending sizes of the files of the due takedowns, or nil if any is unknown.
func FindDueSizes(takedowns []Takedown, now time.Time) (sizes []int64) {
	for _, takedown := range takedowns {
		if !takedown.IsDue(now) {
			continue
		}
		if len(takedown.Sizes) != len(takedown.Digests) {
			return nil
		}
		sizes = append(sizes, takedown.Sizes...)
	}
	return slices.Compact(slices.Sorted(slices.Values(sizes)))
}

// FindListingMask returns a bit for each takedown that is due at now and lists one of items, or zero if an item is in none.
func FindListingMask[T any](takedowns []Takedown, items []T, now time.Time, isListed func(T, []manifest.Digest) bool) (mask bitmap.Mask) {
	for _, item := range items {
		itemMask := bitmap.SelectIndexes(takedowns, func(takedown Takedown) bool { return takedown.IsDue(now) && isListed(item, takedown.Digests) })
		if itemMask.IsZero() {
			return itemMask
		}
		mask = mask.Union(itemMask)
	}
	return mask
}

func (c *Catalog) findTakedown(id uint32) (Takedown, bool) {
	if index := slices.IndexFunc(c.Takedowns, func(own Takedown) bool { return own.ID == id && !own.IsRetired }); index >= 0 {
		return c.Takedowns[index], true
	}
	return Takedown{}, false
}

// lacksTakedown reports whether c lacks other or its cancellation.
func (c *Catalog) lacksTakedown(other Takedown) bool {
	own, exists := c.findTakedown(other.ID)
	return !other.IsRetired && (!exists || len(other.Digests) == 0 && len(own.Digests) > 0)
}

// uniteDigests returns the ascending union.
func uniteDigests(left, right []manifest.Digest) []manifest.Digest {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}
