package catalog

import "slices"

// PredictsHours reports whether members act on a prediction of their online hours, and so need the swarm's.
func (c *Catalog) PredictsHours() bool {
	return c != nil && (c.DonorPercent > 0 || slices.ContainsFunc(c.Packs, Pack.IsEdition))
}
