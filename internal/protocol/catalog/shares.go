package catalog

import "slices"

// maxShareEntryCount limits the addresses in Catalog.ShareChanges, which every member downloads. Older changes count as confirmed.
const maxShareEntryCount = 256

// ShareChange records a change of Origins that lowered a share or removed an origin. Until each of
// Lowered has a later catalog than FormerSequence, no origin may exceed its share in FormerOrigins.
type ShareChange struct {
	FormerSequence uint64   `cbor:"1,keyasint"`
	FormerOrigins  []Origin `cbor:"2,keyasint"`
	Lowered        []string `cbor:"3,keyasint"`
}

// FindShare returns the share of address, or 0 if origins does not list it.
func FindShare(origins []Origin, address string) float64 {
	if index := slices.IndexFunc(origins, func(listed Origin) bool { return listed.Address == address }); index >= 0 {
		return origins[index].Share
	}
	return 0
}

// RecordShareChange updates ShareChanges for the difference from the origins of former.
func (c *Catalog) RecordShareChange(former *Catalog) {
	if former == nil || slices.Equal(c.Origins, former.Origins) {
		return
	}
	// An origin is awaited only while it has been listed without a break, so that two never wait for each other without a share.
	isAddedOrRemoved := func(address string) bool {
		return (FindShare(c.Origins, address) == 0) != (FindShare(former.Origins, address) == 0)
	}
	var changes []ShareChange
	for _, change := range c.ShareChanges {
		if change.Lowered = slices.DeleteFunc(slices.Clone(change.Lowered), isAddedOrRemoved); len(change.Lowered) == 0 {
			continue
		}
		if last := len(changes) - 1; last >= 0 && hasSameAddresses(changes[last].FormerOrigins, change.FormerOrigins) {
			changes, change = changes[:last], mergeShareChanges(changes[last], change)
		}
		changes = append(changes, change)
	}
	added := ShareChange{FormerSequence: former.Sequence, FormerOrigins: former.Origins}
	for _, listed := range former.Origins {
		if FindShare(c.Origins, listed.Address) < listed.Share {
			added.Lowered = append(added.Lowered, listed.Address)
		}
	}
	if c.ShareChanges = changes; len(added.Lowered) > 0 {
		c.ShareChanges = append(changes, added)
	}
	for len(c.ShareChanges) > 1 && countShareEntries(c.ShareChanges) > maxShareEntryCount {
		c.ShareChanges = c.ShareChanges[1:]
	}
}

func countShareEntries(changes []ShareChange) (entryCount int) {
	for _, change := range changes {
		entryCount += len(change.FormerOrigins) + len(change.Lowered)
	}
	return entryCount
}

func hasSameAddresses(left, right []Origin) bool {
	return len(left) == len(right) && !slices.ContainsFunc(left, func(listed Origin) bool { return FindShare(right, listed.Address) == 0 })
}

// mergeShareChanges returns one change that is as strict as both, so that repeated changes do not fill the catalog.
func mergeShareChanges(earlier, later ShareChange) ShareChange {
	later.FormerOrigins = slices.Clone(later.FormerOrigins)
	for index, listed := range later.FormerOrigins {
		later.FormerOrigins[index].Share = min(listed.Share, FindShare(earlier.FormerOrigins, listed.Address))
	}
	later.Lowered = slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier.Lowered, later.Lowered))))
	return later
}

// FindUsableShare returns the share that the origin at address may use, and the origins whose confirmation would raise it.
// confirmed has the highest Sequence that each origin is known to follow.
func (c *Catalog) FindUsableShare(address string, confirmed map[string]uint64) (share float64, awaited []string) {
	listedShare := FindShare(c.Origins, address)
	share = listedShare
	for _, change := range c.ShareChanges {
		formerShare := FindShare(change.FormerOrigins, address)
		for _, lowered := range change.Lowered {
			if formerShare < listedShare && lowered != address && confirmed[lowered] <= change.FormerSequence {
				share, awaited = min(share, formerShare), append(awaited, lowered)
			}
		}
	}
	slices.Sort(awaited)
	return share, slices.Compact(awaited)
}

// ConfirmShareChanges ends every wait for the listed origins that isConfirmed accepts.
func (c *Catalog) ConfirmShareChanges(isConfirmed func(address string) bool) {
	var changes []ShareChange
	for _, change := range c.ShareChanges {
		change.Lowered = slices.DeleteFunc(slices.Clone(change.Lowered), func(address string) bool { return FindShare(c.Origins, address) > 0 && isConfirmed(address) })
		if len(change.Lowered) > 0 {
			changes = append(changes, change)
		}
	}
	c.ShareChanges = changes
}
