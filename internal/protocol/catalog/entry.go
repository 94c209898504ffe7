package catalog

// UsesEntrySwaps reports whether the audience of pack barters for its first pieces.
func (c *Catalog) UsesEntrySwaps(pack Pack) bool {
	return !pack.IsBuild && pack.Manifest.UsesEntrySwaps(c.CountAudience(pack), float64(c.Budget))
}
