package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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
	// IsRetired marks an index that conflicting catalogs gave to different takedowns. No other field is set.
	IsRetired bool `cbor:"4,keyasint,omitempty"`
	// MayLackFiles marks a takedown if a version was published without knowledge of it or of its paths.
	MayLackFiles bool `cbor:"5,keyasint,omitempty"`
	// SealedTarget has the paths of a scheduled takedown, encrypted for the operator, so that a
	// restored backup can apply it to later files. It may be nil.
	SealedTarget []byte `cbor:"6,keyasint,omitempty"`
	// CancellationTime is in Unix seconds, or zero if the takedown is not cancelled or the time is unknown.
	// It is not before the scheduled time, until which no member lacks the files.
	CancellationTime int64 `cbor:"7,keyasint,omitempty"`
	// CoveringMask is set if the cancellation restored no file. It has a bit for the index of each takedown that kept the files down.
	CoveringMask uint64 `cbor:"8,keyasint,omitempty"`
	// OmitsLaterFiles marks a scheduled takedown if other contents were published at its paths while it was due by the signer's clock.
	// If it is found before Time, that clock was ahead, and Digests is incomplete.
	OmitsLaterFiles bool `cbor:"9,keyasint,omitempty"`
	// DigestChecksum is the ComputeDigestChecksum from before the cancellation, or zero.
	DigestChecksum uint64 `cbor:"10,keyasint,omitempty"`
	// RepetitionID is the ID of the first takedown that took the files of a cancelled one down again.
	// It did so at RepetitionTime, in Unix seconds, which is zero if none has.
	RepetitionID   uint32 `cbor:"11,keyasint,omitempty"`
	RepetitionTime int64  `cbor:"12,keyasint,omitempty"`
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
func FindDueTakedowns(takedowns []Takedown, now time.Time) (mask uint64, digests []manifest.Digest) {
	for index, takedown := range takedowns {
		if takedown.IsDue(now) {
			mask, digests = mask|1<<index, append(digests, takedown.Digests...)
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

// FindCoveringMask returns a bit for each takedown that is due at now and has one of digests, or zero if a digest is in none.
func FindCoveringMask(takedowns []Takedown, digests []manifest.Digest, now time.Time) uint64 {
	return FindListingMask(takedowns, digests, now, func(digest manifest.Digest, listed []manifest.Digest) bool { return slices.Contains(listed, digest) })
}

// FindListingMask returns a bit for each takedown that is due at now and lists one of items, or zero if an item is in none.
func FindListingMask[T any](takedowns []Takedown, items []T, now time.Time, isListed func(T, []manifest.Digest) bool) (mask uint64) {
	for _, item := range items {
		var itemMask uint64
		for index, takedown := range takedowns {
			if takedown.IsDue(now) && isListed(item, takedown.Digests) {
				itemMask |= 1 << index
			}
		}
		if itemMask == 0 {
			return 0
		}
		mask |= itemMask
	}
	return mask
}

// RecordRepetition links to added each of takedowns whose cancellation restored the files that added takes down at once.
func RecordRepetition(takedowns []Takedown, added Takedown, now time.Time) {
	checksum := added.ComputeDigestChecksum()
	for index, other := range takedowns {
		if added.Time == 0 && other.DigestChecksum == checksum && other.CoveringMask == 0 && other.RepetitionTime == 0 {
			takedowns[index].RepetitionID, takedowns[index].RepetitionTime = added.ID, now.Unix()
		}
	}
}

// FindEffectiveCancellationTime is FindCancellationTime without the repeated takedowns, if the files were all down again at the Unix time deadline.
func FindEffectiveCancellationTime(takedowns []Takedown, mask uint64, deadline int64) (earliest int64, isCancelled bool) {
	covered := takedowns
	for index, cancelled := range takedowns {
		if cancelled.RepetitionTime == 0 || cancelled.RepetitionTime > deadline {
			continue
		}
		if repetitionIndex := slices.IndexFunc(takedowns, func(other Takedown) bool { return other.ID == cancelled.RepetitionID }); repetitionIndex >= 0 {
			covered = slices.Clone(covered)
			covered[index].CoveringMask = 1 << repetitionIndex
		}
	}
	if earliest, isCancelled = FindCancellationTime(covered, mask); !isCancelled || earliest > deadline {
		return earliest, isCancelled
	}
	return FindCancellationTime(takedowns, mask)
}

// FindCancellationTime reports whether a cancellation has restored files of the takedowns whose index has a bit in mask.
// earliest is the first known CancellationTime of those, or zero.
func FindCancellationTime(takedowns []Takedown, mask uint64) (earliest int64, isCancelled bool) {
	for previous := uint64(0); previous != mask; {
		previous = mask
		for index, takedown := range takedowns {
			switch {
			case mask>>index&1 == 0 || len(takedown.Digests) > 0:
			case takedown.CoveringMask != 0:
				mask |= takedown.CoveringMask
			default:
				earliest, isCancelled = min(cmp.Or(earliest, takedown.CancellationTime), cmp.Or(takedown.CancellationTime, earliest)), true
			}
		}
	}
	return earliest, isCancelled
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
