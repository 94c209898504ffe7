package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// Merge returns a catalog that supersedes all of catalogs once it is signed with a higher Sequence. Until
// then, its Signed is that of the last signed one.
//
// It has every member, revocation, takedown and embargo, and the newest version of each pack. Release times,
// audiences, groups and limits are those of the last signed catalog, unless a change that it lacks is stricter.
// A missed change that is less strict is dropped: the operator may have seen or repeated the stricter value since,
// which leaves no revision. A catalog with a recovery that the last signed one lacks may be the later one, so each of
// its stricter values holds.
func Merge(catalogs []*Catalog) Catalog {
	catalogs = slices.SortedFunc(slices.Values(catalogs), compareLastSignedFirst)
	merged := *catalogs[0]
	merged.parts, merged.History = catalogs, mergeHistories(catalogs)
	merged.mergeMembers(catalogs)
	merged.mergeGroups(catalogs)
	merged.mergePacks(catalogs)
	merged.mergeLimits(catalogs)
	merged.mergeEmbargoes(catalogs)
	merged.mergeTakedowns(catalogs)
	merged.PriorityMembers = findLastChange(catalogs, priorityKey).PriorityMembers
	return merged
}

// listCandidates returns the first of catalogs, and each that may have a later change of the value with key.
func listCandidates(catalogs []*Catalog, key string) []*Catalog {
	first := catalogs[0]
	return slices.DeleteFunc(slices.Clone(catalogs), func(other *Catalog) bool {
		return other != first && !first.mayPrecede(other, key)
	})
}

// mayPrecede reports whether the operator may have set or seen the value with key in other after that in c.
func (c *Catalog) mayPrecede(other *Catalog, key string) bool {
	return c.mayLackRevision(other, key) || c.lacksRecovery(other)
}

// lacksRecovery reports whether other has a recovery that c lacks. other may then have been signed
// later even if its Sequence is lower, because the two come from different clocks.
func (c *Catalog) lacksRecovery(other *Catalog) bool {
	return slices.ContainsFunc(other.LaterRanges, func(numbers MemberRange) bool { return !c.hasRange(numbers) })
}

func (c *Catalog) mergeMembers(catalogs []*Catalog) {
	c.Revoked, c.MemberCount = nil, 0
	var ranges []MemberRange
	for _, other := range catalogs {
		c.Revoked = append(c.Revoked, other.Revoked...)
		c.MemberChangeTime = max(c.MemberChangeTime, other.MemberChangeTime)
		c.RevokedKeys = slices.Concat(c.RevokedKeys, slices.DeleteFunc(slices.Clone(other.RevokedKeys), c.IsKeyRevoked))
	}
	// An empty range stays, because a lost catalog may have issued its numbers.
	for _, other := range slices.Backward(catalogs) {
		for _, numbers := range other.ListMemberRanges() {
			if index := slices.IndexFunc(ranges, func(known MemberRange) bool { return known.First == numbers.First }); index >= 0 {
				ranges[index].Count = max(ranges[index].Count, numbers.Count)
			} else {
				ranges = append(ranges, numbers)
			}
		}
	}
	slices.Sort(c.Revoked)
	c.Revoked, c.LaterRanges = slices.Compact(c.Revoked), ranges[1:]
	for _, numbers := range ranges {
		c.MemberCount += numbers.Count
	}
}

func (c *Catalog) mergeLimits(catalogs []*Catalog) {
	for _, other := range catalogs { // A budget in copies is zero until a pack is published.
		c.Budget = cmp.Or(c.Budget, other.Budget)
	}
	for _, other := range listCandidates(catalogs, budgetKey) {
		c.Budget = selectLower(c.Budget, other.Budget)
	}
	for _, other := range listCandidates(catalogs, assistLimitKey) {
		c.AssistLimit = min(c.AssistLimit, other.AssistLimit)
	}
	for _, setting := range ListSettings() { // A limit in copies falls with the packs' size, which leaves no revision.
		for _, other := range catalogs {
			if other.TotalPackSize() == c.TotalPackSize() && setting.followsPackSize(other, catalogs[0]) && setting.isLowerLimit(other, c) {
				setting.Copy(c, other)
			}
		}
	}
	for _, other := range listCandidates(catalogs, egressLimitKey) {
		c.EgressLimit = selectLower(c.EgressLimit, other.EgressLimit)
	}
	if c.EgressLimit > 0 {
		withTotal := slices.DeleteFunc(slices.Clone(catalogs), func(other *Catalog) bool { return other.EgressLimit == 0 })
		c.EgressAccount = findLastChange(withTotal, accountKey).EgressAccount
	}
}

// selectLower returns the lower of two limits, of which zero is unset.
func selectLower(left, right int64) int64 { return min(cmp.Or(left, right), cmp.Or(right, left)) }

// mergeGroups keeps a member that one catalog lists, unless another that omits it may have removed it since.
func (c *Catalog) mergeGroups(catalogs []*Catalog) {
	c.Groups = map[string]MemberSet{}
	for _, listing := range catalogs {
		for name, members := range listing.Groups {
			kept := slices.Clone(members)
			for index, other := range catalogs {
				otherMembers, hasGroup := other.Groups[name]
				hasUnknownRemoval := listing.lacksRestriction(other, other.Sequence)
				kept = slices.DeleteFunc(kept, func(member identity.MemberID) bool {
					// Removing a member that the group lacks changes nothing, so the last signed catalog may hide such a command.
					mayBeRemoved := hasUnknownRemoval || index == 0 || catalogs[0].lacksRecovery(other)
					return hasGroup && mayBeRemoved && !otherMembers.Contains(member)
				})
			}
			c.Groups[name] = slices.Compact(slices.Sorted(slices.Values(append(kept, c.Groups[name]...))))
		}
	}
}

func (c *Catalog) mergePacks(catalogs []*Catalog) {
	for _, source := range catalogs {
		c.MinPackVersion = max(c.MinPackVersion, source.MinPackVersion)
		for _, pack := range source.ListPacks() {
			if !c.hasVersion(pack) {
				if own, exists := c.FindPack(pack.Name); exists || pack.Name == "" {
					pack.Order = own.Order
				}
				c.SetPack(pack)
			}
		}
	}
	for _, pack := range c.ListPacks() {
		findPack := func(other *Catalog) Pack { found, _ := other.FindPack(pack.Name); return found }
		holders := slices.DeleteFunc(slices.Clone(catalogs), func(other *Catalog) bool { return findPack(other).Manifest.Version == 0 })
		scheduled := findPack(findLastChange(holders, formatDeadlineKey(pack))).Manifest
		if pack.Manifest.Deadline = scheduled.Deadline; scheduled.ContentID() == pack.Manifest.ContentID() {
			pack.Manifest.Published = scheduled.Published
		}
		groups := []string{pack.Group} // The files of this version were published for it.
		for _, other := range listCandidates(holders, formatAudienceKey(pack)) {
			groups = append(groups, findPack(other).Group)
		}
		if pack.Group = c.intersectGroups(groups); pack.Group != "" {
			pack.Order = nil
		}
		c.SetPack(pack)
	}
}

// intersectGroups returns the name of a group with the members that all of names have, which it adds to c if
// they differ. The empty name is everybody.
func (c *Catalog) intersectGroups(names []string) string {
	names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return name == "" })
	name := strings.Join(names, " & ")
	if len(names) > 1 {
		members := slices.Clone(c.Groups[names[0]])
		for _, other := range names[1:] {
			members = slices.DeleteFunc(members, func(member identity.MemberID) bool { return !c.Groups[other].Contains(member) })
		}
		c.Groups[name] = members
	}
	return name
}

func (c *Catalog) mergeEmbargoes(catalogs []*Catalog) {
	var lists [][]Embargo
	for _, other := range catalogs {
		lists = append(lists, other.Embargoes)
	}
	c.Embargoes = mergeNumbered(lists, Embargo{IsRetired: true}, embargo.MaxCount, func(entry Embargo) (embargo.ID, bool) { return entry.ID, entry.IsRetired })
	for index, entry := range c.Embargoes {
		if !entry.IsRetired {
			c.Embargoes[index].Time = mergeReleaseTime(catalogs, entry)
			c.Embargoes[index].Digests = mergeEmbargoDigests(catalogs, entry.ID)
			c.Embargoes[index].MayBeReleased = slices.ContainsFunc(catalogs, func(other *Catalog) bool {
				own, _ := other.findEmbargo(entry.ID)
				return own.MayBeReleased
			})
			for _, other := range catalogs {
				if own, _ := other.findEmbargo(entry.ID); own.MayBeReleased {
					c.Embargoes[index].DisputedTime = min(c.Embargoes[index].DisputedTime, own.DisputedTime)
				}
			}
		}
	}
}

// mergeEmbargoDigests returns nil if any of catalogs has the embargo with id, but not its digests.
func mergeEmbargoDigests(catalogs []*Catalog, id embargo.ID) (digests []manifest.Digest) {
	for _, other := range catalogs {
		own, exists := other.findEmbargo(id)
		if exists && own.Digests == nil {
			return nil
		}
		digests = uniteDigests(digests, own.Digests)
	}
	return digests
}

// mergeReleaseTime returns zero if any candidate holds entry, and otherwise the latest time.
func mergeReleaseTime(catalogs []*Catalog, entry Embargo) (latest int64) {
	holders := slices.DeleteFunc(slices.Clone(catalogs), func(other *Catalog) bool { _, exists := other.findEmbargo(entry.ID); return !exists })
	// A catalog that lacks entry may have published the same films under an embargo of its own.
	isOfSamePack := func(other Embargo) bool { return other.Pack == entry.Pack }
	for index, other := range catalogs {
		mayBeLater := index < slices.Index(catalogs, holders[0]) || holders[0].lacksRecovery(other)
		if mayBeLater && !slices.Contains(holders, other) && slices.ContainsFunc(holders[0].listMissingEmbargoes(other), isOfSamePack) {
			return 0
		}
	}
	for _, other := range listCandidates(holders, formatReleaseKey(entry)) {
		candidate, _ := other.findEmbargo(entry.ID)
		if candidate.Time == 0 {
			return 0
		}
		latest = max(latest, candidate.Time)
	}
	return latest
}

func (c *Catalog) mergeTakedowns(catalogs []*Catalog) {
	var lists [][]Takedown
	for _, other := range catalogs {
		lists = append(lists, other.Takedowns)
	}
	c.Takedowns = mergeNumbered(lists, Takedown{IsRetired: true}, MaxTakedownCount, func(entry Takedown) (uint32, bool) { return entry.ID, entry.IsRetired })
	for index, takedown := range c.Takedowns {
		var first *Catalog
		for _, other := range catalogs {
			own, exists := other.findTakedown(takedown.ID)
			if !exists || len(takedown.Digests) == 0 {
				continue
			}
			takedown.OmitsLaterFiles = takedown.OmitsLaterFiles || own.OmitsLaterFiles
			if first = cmp.Or(first, other); len(own.Digests) == 0 {
				takedown = own // It is cancelled.
			} else if first.lacksRestriction(other, other.getRevision(formatTakedownKey(own))) {
				takedown.Digests = uniteDigests(takedown.Digests, own.Digests)
			}
		}
		if first != nil && len(takedown.Digests) > 0 {
			takedown.MayLackFiles = takedown.MayLackFiles || slices.ContainsFunc(catalogs, func(other *Catalog) bool {
				_, exists := other.findTakedown(takedown.ID)
				// An immediate takedown can follow a version of other only if a recovery has missed other.
				return !exists && other.hasLaterPackVersion(first) && (takedown.Time != 0 || other.lacksRecovery(first))
			})
		}
		c.Takedowns[index] = takedown
	}
}

// hasLaterPackVersion reports whether c has a pack that other lacks, or has in a lower version.
func (c *Catalog) hasLaterPackVersion(other *Catalog) bool {
	return slices.ContainsFunc(c.ListPacks(), func(pack Pack) bool {
		otherPack, _ := other.FindPack(pack.Name)
		return pack.Manifest.Version > otherPack.Manifest.Version
	})
}

// mergeNumbered returns every entry of lists, taken from the first list that has it. The operator names an entry by
// its index, so an index at which the lists differ gets retired, and its entries are appended. If the result would
// exceed maxCount, the first list keeps its indexes instead.
func mergeNumbered[Entry any, ID comparable](lists [][]Entry, retired Entry, maxCount int, identify func(Entry) (id ID, isRetired bool)) []Entry {
	entries, order := map[ID]Entry{}, []ID(nil)
	for _, entry := range slices.Concat(lists...) {
		id, isRetired := identify(entry)
		if _, isKnown := entries[id]; !isKnown && !isRetired {
			entries[id], order = entry, append(order, id)
		}
	}
	complete := func(prefix []Entry) (merged []Entry) {
		remaining := maps.Clone(entries)
		for _, entry := range prefix {
			if id, isRetired := identify(entry); !isRetired {
				entry = entries[id]
				delete(remaining, id)
			}
			merged = append(merged, entry)
		}
		for _, id := range order {
			if entry, remains := remaining[id]; remains {
				merged = append(merged, entry)
			}
		}
		return merged
	}
	var numbered []Entry
	for _, list := range lists {
		for index, entry := range list {
			if index == len(numbered) {
				numbered = append(numbered, entry)
			}
			id, isRetired := identify(entry)
			if knownID, _ := identify(numbered[index]); isRetired || id != knownID {
				numbered[index] = retired
			}
		}
	}
	if merged := complete(numbered); len(merged) <= maxCount {
		return merged
	}
	return complete(lists[0])
}
