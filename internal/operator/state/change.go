package state

import (
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/revision"
)

// formatVersion is that of a Change.
const formatVersion = 1

// Change is the content of an entry. A snapshot has the same form, as the change from the empty state.
type Change struct {
	Public   PublicChange
	Private  PrivateChange
	Personal PersonalChange

	// catalog, unless it is nil, stands for Public.Catalog. It need not be signed.
	catalog *catalog.Catalog
}

// PublicChange is the part of a Change that servers read. A delegated key may set only the fields up to AmendmentDelta.
type PublicChange struct {
	FormatVersion int `cbor:"1,keyasint"`
	// Time is the writer's, in Unix seconds.
	Time       int64              `cbor:"2,keyasint"`
	Membership catalog.Membership `cbor:"3,keyasint,omitzero"`
	Links      []Link             `cbor:"4,keyasint,omitempty"`
	Exclusions []Exclusion        `cbor:"5,keyasint,omitempty"`
	// EndedExclusions apply before Exclusions.
	EndedExclusions []ExclusionKey `cbor:"31,keyasint,omitempty"`
	// Amendment is the argument of catalog.Catalog.Amend, or nil if members need no new catalog.
	Amendment []byte `cbor:"7,keyasint,omitempty"`
	// AmendmentDelta stands for Amendment, as its revision.EncodeDelta from the amendment before this entry.
	AmendmentDelta []byte `cbor:"32,keyasint,omitempty"`

	// Catalog is a signed catalog, or nil if members need no new one. Membership applies after it.
	Catalog          []byte            `cbor:"10,keyasint,omitempty"`
	Records          map[string][]byte `cbor:"11,keyasint,omitempty"`
	RenewedRevisions []string          `cbor:"12,keyasint,omitempty"`

	// Revisions is stored only in a snapshot. In the preview of a join it has those that values keep from their branch.
	Revisions map[string]changelog.ID `cbor:"20,keyasint,omitempty"`
	// MembershipEntry is the last entry that has changed the catalog or its members. Only a snapshot has it.
	MembershipEntry changelog.Stamp `cbor:"21,keyasint,omitzero"`
}

// maxWholeAmendmentSize is the size in bytes above which an entry has a delta. Each amendment repeats all since the operator's catalog.
const maxWholeAmendmentSize = 1 << 10

// SetAmendment sets Amendment or AmendmentDelta to envelope, which may be nil, for an entry that follows the state with current.
func (c *PublicChange) SetAmendment(current *catalog.Catalog, envelope []byte) {
	if len(envelope) > maxWholeAmendmentSize {
		c.AmendmentDelta = revision.EncodeDelta(current.GetAmendment(), envelope)
	} else {
		c.Amendment = envelope
	}
}

// PrivateChange is the part of a Change that only the operator reads.
type PrivateChange struct {
	Records map[string][]byte `cbor:"1,keyasint,omitempty"`
}

// PersonalChange is the part of a Change that an erasure makes unreadable. A delegated key may only label members that its entry issues.
type PersonalChange struct {
	Labels          []Label                  `cbor:"1,keyasint,omitempty"`
	FormerAddresses map[string]FormerAddress `cbor:"2,keyasint,omitempty"`
	// Requests is the part of State.Requests that starts at RequestOffset.
	Requests      []byte `cbor:"3,keyasint,omitempty"`
	RequestOffset int    `cbor:"4,keyasint,omitempty"`
}
