package state

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// MaxMemberCount limits the members of one log.
const MaxMemberCount = 2_000_000

// Entry is a decoded entry of the log.
type Entry struct {
	changelog.Stamp
	// IsDelegated means that another key than the operator's has signed it.
	IsDelegated bool
	Change      Change
}

// Apply returns the state after entries. A delegated entry that exceeds its key's rights has no effect, so that such a
// key cannot make the log unreadable.
func (s *State) Apply(operatorKey ed25519.PublicKey, entries ...Entry) (*State, error) {
	next := *s
	next.Revisions = cloneMap(s.Revisions)
	next.Records, next.PrivateRecords = cloneMap(s.Records), cloneMap(s.PrivateRecords)
	next.Exclusions, next.Requests, next.FormerAddresses = cloneMap(s.Exclusions), cloneMap(s.Requests), cloneMap(s.FormerAddresses)
	var links rowChanges[Link]
	var labels rowChanges[Label]
	for _, entry := range entries {
		former := next.Catalog
		if entry.IsDelegated && checkDelegated(former, entry.Change.Public) != nil {
			continue
		}
		if err := next.applyPublic(operatorKey, entry); err != nil {
			return nil, fmt.Errorf("apply entry %x: %w", entry.ID, err)
		}
		for _, link := range entry.Change.Public.Links {
			links.put(link)
		}
		labels.ascending = slices.Grow(labels.ascending, len(entry.Change.Personal.Labels))
		for _, label := range entry.Change.Personal.Labels {
			if label.Revision = entry.ID; !entry.IsDelegated || !former.HasMember(label.Member) && next.Catalog.HasMember(label.Member) {
				labels.put(label)
				next.Revisions[LabelsRevision] = entry.ID
			}
		}
		if !entry.IsDelegated {
			maps.Copy(next.PrivateRecords, entry.Change.Private.Records)
			for hash, address := range entry.Change.Personal.FormerAddresses {
				next.FormerAddresses[hash] = FormerAddress{Member: address.Member, Revision: entry.ID}
			}
		}
	}
	next.Links, next.Labels = links.applyTo(s.Links), labels.applyTo(s.Labels)
	return &next, nil
}

// applyPublic modifies the maps of s. It leaves out the links.
func (s *State) applyPublic(operatorKey ed25519.PublicKey, entry Entry) (err error) {
	change, former := entry.Change.Public, cmp.Or(s.Catalog, &catalog.Catalog{})
	s.Time = change.Time
	if entry.Change.catalog != nil {
		s.Catalog = entry.Change.catalog
	} else if change.Catalog != nil {
		if s.Catalog, err = catalog.Decode(operatorKey, change.Catalog); err != nil {
			return err
		}
	} else if s.Catalog == nil {
		return errors.New("the first entry has no catalog")
	}
	s.Catalog = applyMembership(s.Catalog, change.Membership, entry.Stamp)
	_, hasSettings := change.Records[SettingsRecord]
	formerValues := listValues(former, hasSettings)
	for key, value := range listValues(s.Catalog, hasSettings) {
		if formerValue, existed := formerValues[key]; !existed || formerValue != value || s.Revisions[key] == 0 {
			s.Revisions[key] = entry.ID
		}
	}
	for name, setChange := range catalog.DiffMembership(former, s.Catalog).Sets {
		s.Revisions[FormatSetRevision(name)] = entry.ID
		for _, member := range setChange.Added {
			delete(s.Exclusions, ExclusionKey{Set: name, Member: member, Scope: ScopeNumber})
			delete(s.Exclusions, ExclusionKey{Set: name, Member: member, Scope: ScopeAddress})
		}
	}
	for _, exclusion := range change.Exclusions {
		exclusion.Revision = entry.ID
		s.Exclusions[exclusion.Key] = exclusion
	}
	for name, data := range change.Records {
		if s.Records[name] = data; !isChunkRecord(name) {
			s.Revisions[FormatRecordRevision(name)] = entry.ID
		}
	}
	for _, key := range change.RenewedRevisions {
		s.Revisions[key] = entry.ID
	}
	maps.Copy(s.Requests, change.Requests)
	return nil
}

// applyMembership returns current with change, which the entry with stamp has made.
func applyMembership(current *catalog.Catalog, change catalog.Membership, stamp changelog.Stamp) *catalog.Catalog {
	next := change.ApplyTo(current)
	if next != current && stamp.Position.Sequence() > next.Sequence {
		next.Entry, next.Sequence = stamp, stamp.Position.Sequence()
	}
	return next
}

// checkDelegated returns an error unless change only issues the next numbers, replaces, revokes and changes groups.
func checkDelegated(current *catalog.Catalog, change PublicChange) error {
	if current == nil || change.Catalog != nil || len(change.Records)+len(change.RenewedRevisions) > 0 {
		return errors.New("a catalog or a record needs the operator's key")
	}
	if _, hasPriority := change.Membership.Sets[catalog.PrioritySet]; hasPriority && !inheritsPriority(current, change) {
		return errors.New("a change of priority needs the operator's key")
	}
	if err := checkDelegatedRanges(current, change.Membership); err != nil {
		return err
	}
	if slices.ContainsFunc(change.Links, func(link Link) bool { return current.HasMember(link.Member) }) {
		return errors.New("a link of an existing member needs the operator's key")
	}
	return nil
}

// checkDelegatedRanges returns an error unless change only starts and extends delegated ranges that overlap no other.
func checkDelegatedRanges(current *catalog.Catalog, change catalog.Membership) error {
	ranges, memberCount := current.ListMemberRanges(), 0
	isInvalid := func(grown catalog.MemberRange) bool {
		isOfOperator := func(known catalog.MemberRange) bool { return known.First == grown.First && !known.IsDelegated }
		return !grown.IsDelegated || grown.Count < 0 || grown.Count > MaxMemberCount || grown.First == 0 || grown.End() < grown.First || slices.ContainsFunc(ranges, isOfOperator)
	}
	if len(change.Ranges) > 0 || slices.ContainsFunc(change.GrownRanges, isInvalid) {
		return errors.New("a range that is not delegated needs the operator's key")
	}
	ranges = catalog.GrowRanges(ranges, change.GrownRanges)
	slices.SortFunc(ranges, func(left, right catalog.MemberRange) int { return cmp.Compare(left.First, right.First) })
	for index, numbers := range ranges {
		if memberCount += numbers.Count; memberCount > MaxMemberCount || index > 0 && ranges[index-1].End() > numbers.First {
			return fmt.Errorf("the range %v overlaps another, or exceeds the limit of %d members", numbers, MaxMemberCount)
		}
	}
	return nil
}

// inheritsPriority reports whether change gives priority only to successors of members that have it, and takes it only from revoked ones.
func inheritsPriority(current *catalog.Catalog, change PublicChange) bool {
	var successors []identity.MemberID
	for _, link := range change.Links {
		if current.HasPriority(link.Predecessor) || slices.Contains(successors, link.Predecessor) {
			successors = append(successors, link.Member)
		}
	}
	priority, revoked := change.Membership.Sets[catalog.PrioritySet], catalog.UniteMembers(current.Revoked, change.Membership.Revoked)
	return len(catalog.SubtractMembers(priority.Added, catalog.UniteMembers(successors, nil)))+len(catalog.SubtractMembers(priority.Removed, revoked)) == 0
}

// cloneMap never returns nil.
func cloneMap[Key comparable, Value any](values map[Key]Value) map[Key]Value {
	if values == nil {
		return map[Key]Value{}
	}
	return maps.Clone(values)
}

// putValue sets key in values, which may be nil, and returns the map.
func putValue[Key comparable, Value any](values map[Key]Value, key Key, value Value) map[Key]Value {
	if values == nil {
		values = map[Key]Value{}
	}
	values[key] = value
	return values
}
