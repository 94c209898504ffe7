package catalog

import (
	"encoding/binary"
	"hash/crc32"

	"pollen/internal/protocol/bitmap"
)

// ComputeTakedownChecksum identifies the takedowns to which the bits of mask refer. A recovery can give a
// position to another takedown, so a bit counts only where both catalogs give the same checksum.
func (c *Catalog) ComputeTakedownChecksum(mask bitmap.Mask) uint32 {
	return computeListChecksum(c.Takedowns, mask, func(takedown Takedown) uint64 { return uint64(takedown.ID) })
}

// ComputeEmbargoChecksum is ComputeTakedownChecksum for the embargoes.
func (c *Catalog) ComputeEmbargoChecksum(mask bitmap.Mask) uint32 {
	return computeListChecksum(c.Embargoes, mask, func(entry Embargo) uint64 { return uint64(entry.ID) })
}

// computeListChecksum covers entries up to the highest bit of mask. It is zero only for an empty mask.
func computeListChecksum[E any](entries []E, mask bitmap.Mask, getID func(E) uint64) uint32 {
	if mask.IsZero() {
		return 0
	}
	var ids []byte
	for _, entry := range entries[:min(mask.Len(), len(entries))] {
		ids = binary.BigEndian.AppendUint64(ids, getID(entry))
	}
	return max(crc32.ChecksumIEEE(ids), 1)
}
