// Package state defines what the entries of the change log mean, and derives the operator's state from them.
//
// A State is immutable and safe for concurrent use. A Transaction builds the Change of one entry, and Apply,
// which does no I/O, gives the next State. A reader without keys derives the same State without Labels,
// FormerAddresses, Requests and PrivateRecords.
//
// Each value that an entry can replace has a revision: the ID of the entry that last set it. The package fork
// uses revisions to find what one branch of the log has changed without the other's knowledge. A value keeps the
// revision of its command in a summary, and in a join that takes it unchanged.
package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// State is the result of a chain of entries.
type State struct {
	// Time is that of the last entry, in Unix seconds.
	Time int64
	// Catalog is the last signed catalog, with the membership of all later entries. It is nil before the first entry.
	Catalog *catalog.Catalog
	// Links and Labels are ascending by member.
	Links  []Link
	Labels []Label
	// FormerAddresses is indexed by the keyed hash of each changed or erased address.
	FormerAddresses map[string]FormerAddress
	Exclusions      map[ExclusionKey]Exclusion
	// Records are readable by servers, and PrivateRecords only by the operator.
	Records, PrivateRecords map[string][]byte
	// Requests has the result of each write through the shop.
	Requests Requests
	// Revisions is indexed by the results of the Format functions, and by the Revision constants.
	Revisions map[string]changelog.ID
}

// Link records that Member was issued for the holder of Predecessor.
type Link struct {
	_           struct{} `cbor:",toarray"`
	Member      identity.MemberID
	Predecessor identity.MemberID
	// IsReplacement is false for a further device.
	IsReplacement bool
}

// Label is the personal data of a member.
type Label struct {
	_      struct{} `cbor:",toarray"`
	Member identity.MemberID
	// Text identifies the member's row in a member list. It is empty after an erasure.
	Text string
	// Columns has further cells of that row.
	Columns  Columns
	Revision changelog.ID
}

// FormerAddress records that an address was changed or erased.
type FormerAddress struct {
	_ struct{} `cbor:",toarray"`
	// Member had the address. It is zero if that is unknown.
	Member   identity.MemberID
	Revision changelog.ID
}

// ValidSet stands, like catalog.PrioritySet, where a group's name is expected. It has the members that are not revoked.
const ValidSet = " valid"

// HeirSet stands where a group's name is expected. It has the successors that inherit the sets of their predecessors, which a readmission does not.
const HeirSet = " heirs"

// ExclusionKey names a set of members, and whom the operator has removed from it.
type ExclusionKey struct {
	_      struct{} `cbor:",toarray"`
	Set    string
	Member identity.MemberID
	Scope  Scope
}

// Scope says whom the operator meant by an Exclusion.
type Scope uint8

// The scopes.
const (
	// ScopeNumber is the member alone.
	ScopeNumber Scope = iota
	// ScopeAddress is every member of the member's address.
	ScopeAddress
	// ScopeEarlierInvitations is every member of that address that was issued before the exclusion.
	ScopeEarlierInvitations
)

// Exclusion records that the operator removed a member from a set, even one that lacked it. Adding the member ends it.
type Exclusion struct {
	_   struct{} `cbor:",toarray"`
	Key ExclusionKey
	// RangeStart is the first number of the range of members that was then in use.
	RangeStart identity.MemberID
	Revision   changelog.ID
	// ConcurrentRevisions has the entries of joined branches that have recorded Key without knowledge of Revision.
	// A Change has one more Exclusion with that Key for each.
	ConcurrentRevisions []changelog.ID `cbor:"-"`
}

// ListRevisions returns Revision and ConcurrentRevisions.
func (e Exclusion) ListRevisions() []changelog.ID {
	return append([]changelog.ID{e.Revision}, e.ConcurrentRevisions...)
}

// encodeExclusions returns the form of exclusions in a Change.
func encodeExclusions(exclusions map[ExclusionKey]Exclusion) (rows []Exclusion) {
	for _, exclusion := range exclusions {
		for _, revision := range exclusion.ListRevisions() {
			rows = append(rows, Exclusion{Key: exclusion.Key, RangeStart: exclusion.RangeStart, Revision: revision})
		}
	}
	return rows
}

// applyExclusions changes exclusions by change, which is that of the entry with id.
func applyExclusions(exclusions map[ExclusionKey]Exclusion, change PublicChange, id changelog.ID) {
	for _, key := range change.EndedExclusions {
		if key.Set != ValidSet { // A delegated key cannot end a revocation.
			delete(exclusions, key)
		}
	}
	for index, row := range change.Exclusions {
		row.Revision = cmp.Or(row.Revision, id)
		if index > 0 && change.Exclusions[index-1].Key == row.Key {
			first := exclusions[row.Key]
			first.ConcurrentRevisions = append(first.ConcurrentRevisions, row.Revision)
			row = first
		}
		exclusions[row.Key] = row
	}
}

// FindLabel returns the label of member, or false if it never had one.
func (s *State) FindLabel(member identity.MemberID) (Label, bool) {
	return findByMember(s.Labels, member)
}

// FindLink returns the link of member, or false if it is neither a replacement nor a further device.
func (s *State) FindLink(member identity.MemberID) (Link, bool) { return findByMember(s.Links, member) }

// ListReplacements returns the replacement of each replaced member. Of two, which a fork can leave, it prefers one that is not revoked.
func (s *State) ListReplacements() map[identity.MemberID]identity.MemberID {
	replacements := map[identity.MemberID]identity.MemberID{}
	for _, link := range s.Links {
		if link.IsReplacement && (replacements[link.Predecessor] == 0 || !s.Catalog.IsRevoked(link.Member)) {
			replacements[link.Predecessor] = link.Member
		}
	}
	return replacements
}

// ListRecordNames returns, in ascending order and without prefix, the keys of records that start with prefix.
func ListRecordNames(records map[string][]byte, prefix string) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(records)) {
		if rest, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			names = append(names, rest)
		}
	}
	return names
}
