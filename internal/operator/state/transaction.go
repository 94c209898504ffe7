package state

import (
	"bytes"
	"reflect"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// Transaction collects the Change of one entry. It is not safe for concurrent use.
type Transaction struct {
	// Base is the state that the entry follows.
	Base *State
	// Catalog starts as a shallow copy of that of Base. The caller replaces its slices and maps, and does not modify them.
	Catalog *catalog.Catalog
	// ErasesPersonalData means that the entry must be a snapshot, which makes the earlier labels unreadable.
	ErasesPersonalData bool

	change     Change
	links      rowChanges[Link]
	labels     rowChanges[Label]
	exclusions map[ExclusionKey]Exclusion
}

// Begin starts the entry that follows s.
func (s *State) Begin() *Transaction {
	t := &Transaction{Base: s, Catalog: &catalog.Catalog{}}
	if s.Catalog != nil {
		*t.Catalog = *s.Catalog
	}
	return t
}

// FindLabel is State.FindLabel with the changes of t.
func (t *Transaction) FindLabel(member identity.MemberID) (Label, bool) {
	if label, isChanged := t.labels.find(member); isChanged {
		return label, true
	}
	return t.Base.FindLabel(member)
}

// ListLabels is State.Labels with the changes of t. The result is valid until the next change, and must not be modified.
func (t *Transaction) ListLabels() []Label { return t.labels.applyTo(t.Base.Labels) }

// ListChangedLabels returns the labels that t has set. The result is valid until the next change, and must not be modified.
func (t *Transaction) ListChangedLabels() []Label { return t.labels.applyTo(nil) }

// SetLabel changes nothing if the member has that text and those columns.
func (t *Transaction) SetLabel(label Label) {
	if former, exists := t.FindLabel(label.Member); !exists || former.Text != label.Text || !bytes.Equal(former.Columns, label.Columns) {
		label.Revision = 0 // Apply sets it.
		t.labels.put(label)
	}
}

// PutLabel is SetLabel for a label of another branch. It keeps its revision.
func (t *Transaction) PutLabel(label Label) { t.labels.put(label) }

// ListLinks is State.Links with the changes of t. The result is valid until the next change, and must not be modified.
func (t *Transaction) ListLinks() []Link { return t.links.applyTo(t.Base.Links) }

// ListReplacements is State.ListReplacements with the changes of t.
func (t *Transaction) ListReplacements() map[identity.MemberID]identity.MemberID {
	return (&State{Links: t.ListLinks(), Catalog: t.Catalog}).ListReplacements()
}

// AddLink records link.
func (t *Transaction) AddLink(link Link) { t.links.put(link) }

// AddFormerAddress records that member had the address with hash.
func (t *Transaction) AddFormerAddress(hash string, member identity.MemberID) {
	t.PutFormerAddress(hash, FormerAddress{Member: member})
}

// PutFormerAddress is AddFormerAddress for one of another branch. It keeps its revision.
func (t *Transaction) PutFormerAddress(hash string, address FormerAddress) {
	t.change.Personal.FormerAddresses = putValue(t.change.Personal.FormerAddresses, hash, address)
}

// AddExclusion records that the operator removes member from set. The caller changes Catalog.
func (t *Transaction) AddExclusion(set string, member identity.MemberID, scope Scope) {
	t.PutExclusion(Exclusion{Key: ExclusionKey{Set: set, Member: member, Scope: scope}, RangeStart: t.Catalog.LastMemberRange().First})
}

// PutExclusion is AddExclusion for one that was made earlier. It keeps its revisions.
func (t *Transaction) PutExclusion(exclusion Exclusion) {
	t.exclusions = putValue(t.exclusions, exclusion.Key, exclusion)
}

// EndExclusions ends those of member from set. Only a revoked member needs it, because the addition of any other does.
func (t *Transaction) EndExclusions(set string, member identity.MemberID) {
	for _, scope := range []Scope{ScopeNumber, ScopeAddress} {
		key := ExclusionKey{Set: set, Member: member, Scope: scope}
		if _, exists := t.Base.Exclusions[key]; exists {
			t.change.Public.EndedExclusions = append(t.change.Public.EndedExclusions, key)
		}
		delete(t.exclusions, key)
	}
}

// RenewRevision makes the entry the revision of the value with key, even if that stays the same.
func (t *Transaction) RenewRevision(key string) {
	t.change.Public.RenewedRevisions = append(t.change.Public.RenewedRevisions, key)
}

// FindRecord returns the public record called name, with the changes of t, or nil.
func (t *Transaction) FindRecord(name string) []byte {
	if data, isChanged := t.change.Public.Records[name]; isChanged {
		return data
	}
	return t.Base.Records[name]
}

// PutRecord sets the public record called name.
func (t *Transaction) PutRecord(name string, data []byte) {
	putRecord(&t.change.Public.Records, t.Base.Records, name, data)
}

// PutPrivateRecord sets the private record called name.
func (t *Transaction) PutPrivateRecord(name string, data []byte) {
	putRecord(&t.change.Private.Records, t.Base.PrivateRecords, name, data)
}

func putRecord(changed *map[string][]byte, base map[string][]byte, name string, data []byte) {
	if former, exists := base[name]; exists && bytes.Equal(former, data) {
		delete(*changed, name)
	} else {
		*changed = putValue(*changed, name, data)
	}
}

// IsEmpty reports whether BuildChange, without a signed catalog, would change nothing.
func (t *Transaction) IsEmpty() bool {
	public := t.change.Public
	return catalog.DiffMembership(t.Base.Catalog, t.Catalog).IsEmpty() && t.links.count()+t.labels.count()+len(t.exclusions)+len(public.EndedExclusions)+len(t.change.Personal.Requests)+len(public.Records)+
		len(t.change.Private.Records)+len(t.change.Personal.FormerAddresses) == 0
}

// BuildChange returns the change at unixTime. signed is Catalog with its signature. If it is nil, only
// the membership of Catalog is kept, and members get no new catalog.
func (t *Transaction) BuildChange(unixTime int64, signed *catalog.Catalog) Change {
	change := t.change
	change.Public.Time, change.Public.Exclusions = unixTime, encodeExclusions(t.exclusions)
	change.Public.Links, change.Personal.Labels = t.links.applyTo(nil), t.labels.applyTo(nil)
	if signed != nil {
		change.Public.Catalog = signed.Signed()
		if len(signed.LaterRanges) < len(t.Catalog.LaterRanges) {
			change.Public.Membership.Ranges = t.Catalog.ListMemberRanges()
		}
	} else {
		change.Public.Membership = catalog.DiffMembership(t.Base.Catalog, t.Catalog)
	}
	return change
}

// Preview returns the state that t would give as a part of the entry with id. Its catalog has yet to be signed.
func (t *Transaction) Preview(id changelog.ID) *State {
	change := t.BuildChange(t.Base.Time, t.Catalog)
	change.catalog = t.Catalog
	next, _ := t.Base.Apply(nil, Entry{Stamp: changelog.Stamp{ID: id}, Change: change}) // Only the decoding of a catalog can fail.
	return next
}

// Rebase makes t follow newer, and reports true, if t changes no membership and newer differs from Base
// only in its members. A long command thus need not be repeated because of a sale.
func (t *Transaction) Rebase(newer *State) bool {
	isOfMembers := func(key string) bool {
		return key == MembersRevision || key == LabelsRevision || strings.HasPrefix(key, FormatSetRevision(""))
	}
	for key, revision := range newer.Revisions {
		if !isOfMembers(key) && t.Base.Revisions[key] != revision {
			return false
		}
	}
	expected := replaceMembership(*t.Base.Catalog, newer.Catalog)
	expected.CopySignature(newer.Catalog)
	changesMembers := t.links.count()+t.labels.count()+len(t.exclusions) > 0 || !reflect.DeepEqual(replaceMembership(*t.Catalog, t.Base.Catalog), *t.Catalog)
	if changesMembers || !reflect.DeepEqual(&expected, newer.Catalog) {
		return false
	}
	*t.Catalog = replaceMembership(*t.Catalog, newer.Catalog)
	t.Catalog.CopySignature(newer.Catalog)
	t.Base = newer
	return true
}

func replaceMembership(target catalog.Catalog, source *catalog.Catalog) catalog.Catalog {
	target.MemberCount, target.LaterRanges, target.Revoked = source.MemberCount, source.LaterRanges, source.Revoked
	target.Groups, target.PriorityMembers = source.Groups, source.PriorityMembers
	return target
}
