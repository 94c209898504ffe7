package catalog

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"pollen/internal/protocol/identity"
)

// maxRestrictionCount limits History.Restrictions. Older ones count as known.
const maxRestrictionCount = 256

// History records when the replaceable values of a catalog were changed, by sequence number. It lets a
// node detect that a catalog was signed without knowledge of another's change, whatever their sequences.
type History struct {
	// Start is the revision of every value that Revisions lacks. It is zero in the catalogs of
	// releases without a History, in which every value has the catalog's Sequence.
	Start uint64 `cbor:"1,keyasint,omitempty"`
	// Revisions has the last change of each value, by the keys of listValues.
	Revisions map[string]uint64 `cbor:"2,keyasint,omitempty"`
	// Restrictions is ascending, and has each change that removed a member from a group or added a
	// digest to a takedown. A later change of such a set does not replace it.
	Restrictions []uint64 `cbor:"3,keyasint,omitempty"`
	// RecoverySequences has the last known sequence that each recovered directory signed, by the First of its MemberRange.
	RecoverySequences map[identity.MemberID]uint64 `cbor:"4,keyasint,omitempty"`
	// MaxUnorderedRevision is the highest sequence of a merged catalog that lacked a recovery of another. A
	// change up to it may be older than a missed one with a lower revision.
	MaxUnorderedRevision uint64 `cbor:"5,keyasint,omitempty"`
}

// Keys of History.Revisions, besides those of Settings.
const (
	accountKey  = "account"
	priorityKey = "priority"
)

func formatReleaseKey(entry Embargo) string   { return fmt.Sprintf("release/%x", uint64(entry.ID)) }
func formatAudienceKey(pack Pack) string      { return "audience/" + pack.Name }
func formatDeadlineKey(pack Pack) string      { return "deadline/" + pack.Name }
func formatTakedownKey(entry Takedown) string { return fmt.Sprintf("takedown/%x", entry.ID) }
func formatGroupKey(name string) string       { return "group/" + name }

// listValues returns a comparable form of each value that has a revision, except the Settings. It omits zero values.
func (c *Catalog) listValues() map[string]string {
	values := map[string]string{accountKey: c.EgressAccount, priorityKey: c.formatUnrevoked(c.PriorityMembers)}
	for _, entry := range c.Embargoes {
		if entry.Time != 0 {
			values[formatReleaseKey(entry)] = fmt.Sprint(entry.Time)
		}
	}
	for _, pack := range c.ListPacks() {
		values[formatAudienceKey(pack)], values[formatDeadlineKey(pack)] = pack.Group, fmt.Sprint(pack.Manifest.Deadline.Unix())
	}
	for _, entry := range c.Takedowns {
		if len(entry.Digests) > 0 {
			values[formatTakedownKey(entry)] = fmt.Sprint(entry.Digests)
		}
	}
	for name, members := range c.Groups {
		values[formatGroupKey(name)] = "members " + c.formatUnrevoked(members)
	}
	return values
}

func (c *Catalog) formatUnrevoked(members []identity.MemberID) string {
	if members = slices.DeleteFunc(slices.Clone(members), c.IsRevoked); len(members) == 0 {
		return ""
	}
	return fmt.Sprint(members)
}

// RecordChanges sets History to that of previous, plus what c changes. c must have its Sequence, and has
// yet to be signed. previous is nil for the first catalog.
func (c *Catalog) RecordChanges(previous *Catalog) {
	if previous == nil {
		c.History = History{Start: c.Sequence}
		return
	}
	c.History = previous.getHistory()
	revisions := maps.Collect(maps.All(c.History.Revisions))
	before, after := previous.listValues(), c.listValues()
	for _, values := range []map[string]string{before, after} {
		for key := range values {
			if before[key] != after[key] {
				revisions[key] = c.Sequence
			}
		}
	}
	for _, setting := range ListSettings() {
		source := previous
		if previous.parts != nil { // A new revision for a missed value would hide a later change that is still missing.
			source = setting.FindLastChange(previous.parts)
		}
		if !setting.IsEqual(c, source) && !setting.followsPackSize(c, source) {
			revisions[setting.Name] = c.Sequence
		}
	}
	c.History.Revisions = revisions
	if count := len(c.LaterRanges); count > 0 {
		c.History.RecoverySequences = maps.Collect(maps.All(c.History.RecoverySequences))
		c.History.RecoverySequences[c.LaterRanges[count-1].First] = c.Sequence
	}
	if c.restricts(previous) {
		c.History.addRestrictions(c.Sequence)
	}
}

// restricts reports whether c removes an unrevoked member from a group of previous, or adds a digest to one of its takedowns.
func (c *Catalog) restricts(previous *Catalog) bool {
	for name, members := range previous.Groups {
		if slices.ContainsFunc(members, func(member identity.MemberID) bool { return !c.Groups[name].Contains(member) && !c.IsRevoked(member) }) {
			return true
		}
	}
	return slices.ContainsFunc(previous.Takedowns, func(before Takedown) bool {
		after, _ := c.findTakedown(before.ID)
		return len(uniteDigests(before.Digests, after.Digests)) > len(uniteDigests(before.Digests, nil))
	})
}

// followsPackSize reports whether the setting differs only because it is stated in copies, and the packs' size has changed.
func (s Setting) followsPackSize(c, previous *Catalog) bool {
	if s.getScaledValue == nil {
		return false
	}
	size, previousSize := float64(c.TotalPackSize()), float64(previous.TotalPackSize())
	difference := float64(s.getScaledValue(c))*previousSize - float64(s.getScaledValue(previous))*size
	return size != previousSize && math.Abs(difference) <= size+previousSize // Each value is rounded by less than 1.
}

func (c *Catalog) getHistory() History {
	if c.History.Start == 0 {
		return History{Start: c.Sequence}
	}
	return c.History
}

func (c *Catalog) getRevision(key string) uint64 {
	history := c.getHistory()
	return max(history.Start, history.Revisions[key])
}

// lacksRevision reports whether other has a later change of the value with key than c has.
func (c *Catalog) lacksRevision(other *Catalog, key string) bool {
	return c.getRevision(key) < other.getRevision(key)
}

// mayLackRevision is lacksRevision, and also true for a missed change that only two machines' clocks put before that of c.
func (c *Catalog) mayLackRevision(other *Catalog, key string) bool {
	own, others := c.getRevision(key), other.getRevision(key)
	if own > others && own <= c.History.MaxUnorderedRevision {
		for first, lastSequence := range other.History.RecoverySequences {
			if c.History.RecoverySequences[first] < others && others <= lastSequence {
				return true
			}
		}
	}
	return own < others
}

// lacksRestriction reports whether other has, or may have, one of History.Restrictions up to maxSequence that c was signed without.
func (c *Catalog) lacksRestriction(other *Catalog, maxSequence uint64) bool {
	own, others := c.getHistory(), other.getHistory()
	knownLimit := own.Start
	if len(own.Restrictions) >= maxRestrictionCount {
		knownLimit = max(knownLimit, own.Restrictions[0])
	}
	return others.Start > own.Start || slices.ContainsFunc(others.Restrictions, func(sequence uint64) bool {
		_, isListed := slices.BinarySearch(own.Restrictions, sequence)
		return sequence > knownLimit && sequence <= maxSequence && !isListed
	})
}

// lacksChange reports whether c was signed without a change in the History of other, which it has not replaced either.
func (c *Catalog) lacksChange(other *Catalog) bool {
	for key := range other.History.Revisions {
		if c.mayLackRevision(other, key) {
			return true
		}
	}
	return c.lacksRestriction(other, other.Sequence)
}

func (h *History) addRestrictions(sequences ...uint64) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.Restrictions, sequences))))
	h.Restrictions = all[max(len(all)-maxRestrictionCount, 0):]
}

// mergeHistories returns a History that lacks no change of catalogs, which has the highest Sequence first.
func mergeHistories(catalogs []*Catalog) History {
	merged := History{Revisions: map[string]uint64{}, RecoverySequences: map[identity.MemberID]uint64{}}
	for _, other := range catalogs {
		history := other.getHistory()
		merged.Start = max(merged.Start, history.Start)
		merged.addRestrictions(history.Restrictions...)
		for key, revision := range history.Revisions {
			merged.Revisions[key] = max(merged.Revisions[key], revision)
		}
		for first, sequence := range history.RecoverySequences {
			merged.RecoverySequences[first] = max(merged.RecoverySequences[first], sequence)
		}
		merged.MaxUnorderedRevision = max(merged.MaxUnorderedRevision, history.MaxUnorderedRevision)
		if catalogs[0].lacksRecovery(other) {
			merged.MaxUnorderedRevision = catalogs[0].Sequence
		}
	}
	return merged
}

// findLastChange returns the first of catalogs that has the latest change of the value with key.
func findLastChange(catalogs []*Catalog, key string) *Catalog {
	last := catalogs[0]
	for _, other := range catalogs[1:] {
		if last.lacksRevision(other, key) {
			last = other
		}
	}
	return last
}
