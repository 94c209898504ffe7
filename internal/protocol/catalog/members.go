package catalog

import (
	"iter"
	"slices"

	"pollen/internal/protocol/identity"
)

// MemberRange is Count consecutive member numbers, starting at First.
type MemberRange struct {
	First identity.MemberID `cbor:"1,keyasint"`
	Count int               `cbor:"2,keyasint,omitempty"`
	// IsAutomatic means that an invitation has started it, and not a recovery.
	IsAutomatic bool `cbor:"3,keyasint,omitempty"`
}

// ListMemberRanges returns the range that starts at 1, followed by LaterRanges.
func (c *Catalog) ListMemberRanges() []MemberRange {
	first := MemberRange{First: 1, Count: c.MemberCount}
	for _, later := range c.LaterRanges {
		first.Count -= later.Count
	}
	return append([]MemberRange{first}, c.LaterRanges...)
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

// HasMember reports whether the number member has been issued.
func (c *Catalog) HasMember(member identity.MemberID) bool {
	return slices.ContainsFunc(c.ListMemberRanges(), func(numbers MemberRange) bool {
		return member >= numbers.First && member-numbers.First < identity.MemberID(numbers.Count)
	})
}

// NextMember returns the number that AddMember issues next.
func (c *Catalog) NextMember() identity.MemberID {
	last := c.LastMemberRange()
	return last.First + identity.MemberID(last.Count)
}

// AddMember extends the last range and returns the new number. c must be a
// shallow copy that has yet to be signed.
func (c *Catalog) AddMember() identity.MemberID {
	member := c.NextMember()
	c.MemberCount++
	if len(c.LaterRanges) > 0 {
		c.LaterRanges = slices.Clone(c.LaterRanges)
		c.LaterRanges[len(c.LaterRanges)-1].Count++
	}
	return member
}

// LastMemberRange returns the range that AddMember extends.
func (c *Catalog) LastMemberRange() MemberRange {
	if len(c.LaterRanges) == 0 {
		return MemberRange{First: 1, Count: c.MemberCount}
	}
	return c.LaterRanges[len(c.LaterRanges)-1]
}

// SetMemberRanges is the inverse of ListMemberRanges. c must be a shallow copy that has yet to be signed.
func (c *Catalog) SetMemberRanges(ranges []MemberRange) {
	c.MemberCount, c.LaterRanges = 0, append([]MemberRange(nil), ranges[1:]...) // nil if empty, as when decoded
	for _, numbers := range ranges {
		c.MemberCount += numbers.Count
	}
}

// CountRecoveries returns a number that grows with each recovery.
func (c *Catalog) CountRecoveries() int {
	return len(slices.DeleteFunc(slices.Clone(c.LaterRanges), func(numbers MemberRange) bool { return numbers.IsAutomatic }))
}

// IsRecovered reports whether a recovery precedes c, so that entries of the change log may have been lost.
func (c *Catalog) IsRecovered() bool { return c.MinPackVersion > 0 }

// CopySignature gives c the signature of source and the fields that each signature renews. c must be a shallow copy.
func (c *Catalog) CopySignature(source *Catalog) {
	c.signed, c.Sequence, c.Entry = source.signed, source.Sequence, source.Entry
}

// CopyEgressAccount makes c count its total as source does. c must be a shallow copy that has yet to be signed.
func (c *Catalog) CopyEgressAccount(source *Catalog) {
	c.EgressAccount, c.FormerEgressAccount, c.BudgetRaiseTime = source.EgressAccount, source.FormerEgressAccount, source.BudgetRaiseTime
	c.EgressStart = source.EgressStart
}
