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
	last := c.ListMemberRanges()[len(c.LaterRanges)]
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

// IncludeMember extends the closest range that starts at or below member up to it, because a lost catalog
// has issued that number. c must be a shallow copy that has yet to be signed.
func (c *Catalog) IncludeMember(member identity.MemberID) {
	ranges, closest := c.ListMemberRanges(), 0
	for index, numbers := range ranges {
		if numbers.First <= member && numbers.First > ranges[closest].First {
			closest = index
		}
	}
	if addedCount := int(member-ranges[closest].First) + 1 - ranges[closest].Count; addedCount > 0 {
		ranges[closest].Count += addedCount
		c.MemberCount, c.LaterRanges = c.MemberCount+addedCount, ranges[1:]
	}
}
