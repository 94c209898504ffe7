package catalog

import (
	"iter"
	"slices"

	"pollen/internal/protocol/identity"
)

// maxListedRangeCount limits the LaterRanges of a signed catalog, which every member receives. The change log has all of them.
const maxListedRangeCount = 64

// MemberRange is Count consecutive member numbers, starting at First.
type MemberRange struct {
	First identity.MemberID `cbor:"1,keyasint"`
	Count int               `cbor:"2,keyasint,omitempty"`
	// IsDelegated means that one process of the shop has started it. No other writer extends it.
	IsDelegated bool `cbor:"4,keyasint,omitempty"`
}

// End returns the number that follows the range.
func (r MemberRange) End() identity.MemberID { return r.First + identity.MemberID(r.Count) }

// Contains reports whether member is in the range.
func (r MemberRange) Contains(member identity.MemberID) bool {
	return member >= r.First && member < r.End()
}

// ListMemberRanges returns the range that starts at 1, followed by LaterRanges.
func (c *Catalog) ListMemberRanges() []MemberRange {
	return append([]MemberRange{c.getFirstRange()}, c.LaterRanges...)
}

func (c *Catalog) getFirstRange() MemberRange {
	first := MemberRange{First: 1, Count: c.MemberCount - c.UnlistedCount}
	for _, later := range c.LaterRanges {
		first.Count -= later.Count
	}
	return first
}

// Members yields every issued member number, revoked ones included.
func (c *Catalog) Members() iter.Seq[identity.MemberID] {
	return func(yield func(identity.MemberID) bool) {
		for _, numbers := range c.ListMemberRanges() {
			for offset := range identity.MemberID(numbers.Count) {
				if !yield(numbers.First + offset) {
					return
				}
			}
		}
	}
}

// HasMember reports whether a listed range has the number member.
func (c *Catalog) HasMember(member identity.MemberID) bool {
	return c.getFirstRange().Contains(member) || slices.ContainsFunc(c.LaterRanges, func(numbers MemberRange) bool { return numbers.Contains(member) })
}

// NextMember returns the number that AddMember issues next.
func (c *Catalog) NextMember() identity.MemberID { return c.LastMemberRange().End() }

// AddMember extends LastMemberRange and returns the new number. c must be a
// shallow copy that has yet to be signed.
func (c *Catalog) AddMember() identity.MemberID {
	member := c.NextMember()
	c.GrowRange(c.LastMemberRange().First, 1)
	return member
}

// GrowRange adds count numbers to the range that starts at first. c must be a shallow copy that has yet to be signed.
func (c *Catalog) GrowRange(first identity.MemberID, count int) {
	c.MemberCount += count
	if index := slices.IndexFunc(c.LaterRanges, func(numbers MemberRange) bool { return numbers.First == first }); index >= 0 {
		c.LaterRanges = slices.Clone(c.LaterRanges)
		c.LaterRanges[index].Count += count
	}
}

// LastMemberRange returns the range that the operator's commands extend.
func (c *Catalog) LastMemberRange() MemberRange {
	for _, numbers := range slices.Backward(c.LaterRanges) {
		if !numbers.IsDelegated {
			return numbers
		}
	}
	return c.getFirstRange()
}

// SetMemberRanges is the inverse of ListMemberRanges. c must be a shallow copy that has yet to be signed.
func (c *Catalog) SetMemberRanges(ranges []MemberRange) {
	c.MemberCount, c.UnlistedCount, c.LaterRanges = 0, 0, append([]MemberRange(nil), ranges[1:]...) // nil if empty, as when decoded
	for _, numbers := range ranges {
		c.MemberCount += numbers.Count
	}
}

// unlistSmallRanges keeps the maxListedRangeCount largest of LaterRanges.
func (c *Catalog) unlistSmallRanges() {
	if len(c.LaterRanges) <= maxListedRangeCount {
		return
	}
	ranges := slices.SortedStableFunc(slices.Values(c.LaterRanges), func(left, right MemberRange) int { return right.Count - left.Count })
	for _, numbers := range ranges[maxListedRangeCount:] {
		c.UnlistedCount += numbers.Count
	}
	c.LaterRanges = ranges[:maxListedRangeCount]
}

// IsFarBelow reports whether members, which pace their requests by MemberCount, need a catalog with memberCount.
// Without any member, that costs nothing.
func (c *Catalog) IsFarBelow(memberCount int) bool {
	const minGrowth = 1000
	return c.MemberCount == 0 && memberCount > 0 || memberCount >= c.MemberCount+max(c.MemberCount, minGrowth)
}

// lacksMembers reports whether other shows a member that c has not issued.
func (c *Catalog) lacksMembers(other *Catalog) bool {
	if c.UnlistedCount > 0 {
		return c.MemberCount < other.MemberCount
	}
	return slices.ContainsFunc(other.ListMemberRanges(), func(numbers MemberRange) bool { return numbers.Count > 0 && !c.HasMember(numbers.End()-1) })
}

// IsRecovered reports whether a recovery precedes c, so that entries of the change log may have been lost.
func (c *Catalog) IsRecovered() bool { return c.MinPackVersion > 0 }

// CopySignature gives c the signature of source and the fields that each signature renews. c must be a shallow copy.
func (c *Catalog) CopySignature(source *Catalog) {
	c.signed, c.published, c.base, c.Sequence, c.Entry = source.signed, source.published, source.base, source.Sequence, source.Entry
}

// CopyEgressAccount makes c count its total as source does. c must be a shallow copy that has yet to be signed.
func (c *Catalog) CopyEgressAccount(source *Catalog) {
	c.EgressAccount, c.FormerEgressAccount, c.BudgetRaiseTime = source.EgressAccount, source.FormerEgressAccount, source.BudgetRaiseTime
	c.EgressStart = source.EgressStart
}
