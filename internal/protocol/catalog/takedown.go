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
	// PackVersions has the ascending versions of all packs when the takedown became due, or their present ones before
	// that. Files of earlier versions lose their retention. It is empty if an earlier release has signed the takedown.
	PackVersions []uint64 `cbor:"81,keyasint,omitempty"`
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

// ListPackVersions returns the value of Takedown.PackVersions for a takedown that is not yet due.
func (c *Catalog) ListPackVersions() (versions []uint64) {
	for _, pack := range c.ListPacks() {
		versions = append(versions, pack.Manifest.Version)
	}
	slices.Sort(versions)
	return versions
}

// FindFirstKeptVersion returns the version of a pack below which t ends the retention of files. storedVersions are
// those of the pack that a member has, and publishedVersion is its present one.
func (t Takedown) FindFirstKeptVersion(storedVersions []uint64, publishedVersion uint64) uint64 {
	if len(t.PackVersions) == 0 || t.MayLackFiles { // The signer may not have known every earlier version.
		return publishedVersion
	}
	if index := slices.IndexFunc(storedVersions, func(version uint64) bool { return slices.Contains(t.PackVersions, version) }); index >= 0 {
		return storedVersions[index]
	}
	return min(slices.Max(t.PackVersions)+1, publishedVersion) // Version numbers are common to all packs.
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
