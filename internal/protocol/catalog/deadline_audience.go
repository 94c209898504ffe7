package catalog

import (
	"slices"
	"time"
)

// deadlineAudienceRetention is how long after its deadline a change of members keeps a DeadlineAudience.
const deadlineAudienceRetention = 30 * 24 * time.Hour

// DeadlineAudience has the members that a pack was for at its deadline.
type DeadlineAudience struct {
	// Pack is the key of the pack, and Deadline is in Unix seconds.
	Pack     uint32 `cbor:"1,keyasint,omitempty"`
	Deadline int64  `cbor:"2,keyasint"`
	// Group is that of the pack, and has GroupMembers.
	Group        string    `cbor:"3,keyasint,omitempty"`
	GroupMembers MemberSet `cbor:"4,keyasint,omitzero"`
	// The other fields are those of the Catalog of that time.
	MemberChangeTime int64         `cbor:"5,keyasint,omitempty"`
	MemberCount      int           `cbor:"6,keyasint,omitempty"`
	Revoked          MemberSet     `cbor:"7,keyasint,omitzero"`
	LaterRanges      []MemberRange `cbor:"8,keyasint,omitempty"`
}

// DescribeAudience returns the current members of group, or all for "", without Pack and Deadline.
func (c *Catalog) DescribeAudience(group string) DeadlineAudience {
	return DeadlineAudience{
		Group: group, GroupMembers: c.Groups[group],
		MemberChangeTime: c.MemberChangeTime, MemberCount: c.MemberCount, Revoked: c.Revoked, LaterRanges: c.LaterRanges,
	}
}

// FindDeadlineAudience returns the entry for the pack with key and the Unix time deadline.
func (c *Catalog) FindDeadlineAudience(key uint32, deadline int64) (DeadlineAudience, bool) {
	if index := slices.IndexFunc(c.DeadlineAudiences, func(a DeadlineAudience) bool { return a.Pack == key && a.Deadline == deadline }); index >= 0 {
		return c.DeadlineAudiences[index], true
	}
	return DeadlineAudience{}, false
}

// RecordMemberChange dates a change of members since previous, and keeps the audience of each deadline that precedes it.
func (c *Catalog) RecordMemberChange(previous *Catalog, now time.Time) {
	c.MemberChangeTime, c.DeadlineAudiences = now.Unix(), nil
	for _, pack := range previous.ListPacks() {
		deadline := pack.Manifest.Deadline.Unix()
		audience, isKnown := previous.FindDeadlineAudience(pack.Key(), deadline)
		if previous.MemberChangeTime != 0 && previous.MemberChangeTime <= deadline {
			audience, isKnown = previous.DescribeAudience(pack.Group), true
			audience.Pack, audience.Deadline = pack.Key(), deadline
		}
		if isKnown && c.MemberChangeTime > deadline && now.Sub(pack.Manifest.Deadline) < deadlineAudienceRetention {
			c.DeadlineAudiences = append(c.DeadlineAudiences, audience)
		}
	}
}
