package catalog

import "hash/crc32"

// Key identifies the pack across its versions in a few bytes. It is 0 for the default pack.
func (p Pack) Key() uint32 { return crc32.ChecksumIEEE([]byte(p.Name)) }

// CombinedContentID changes with the version of any pack. Without named packs it equals ContentID.
func (c *Catalog) CombinedContentID() (combined uint64) {
	for _, pack := range c.ListPacks() {
		combined += pack.Manifest.ContentID() * (2*uint64(pack.Key()) + 1) // Without distinct factors, the changes of two version numbers can cancel.
	}
	return combined
}
