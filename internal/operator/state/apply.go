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
	"pollen/internal/protocol/revision"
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

// Apply returns the state after entries.
func (s *State) Apply(operatorKey ed25519.PublicKey, entries ...Entry) (*State, error) {
	next := *s
	next.Revisions = cloneMap(s.Revisions)
	next.Records, next.PrivateRecords = cloneMap(s.Records), cloneMap(s.PrivateRecords)
	next.Exclusions, next.FormerAddresses = cloneMap(s.Exclusions), cloneMap(s.FormerAddresses)
	var links rowChanges[Link]
	var labels rowChanges[Label]
	var soldRuns []labelRun
	for _, entry := range entries {
		if entry.IsDelegated && next.Catalog != nil {
			entry.Change = restrictToDelegate(next.Catalog, entry.Change)
		}
		if err := next.applyPublic(operatorKey, entry); err != nil {
			return nil, fmt.Errorf("apply entry %x: %w", entry.ID, err)
		}
		for _, link := range entry.Change.Public.Links {
			links.put(link)
		}
		if added := entry.Change.Personal.Labels; entry.IsDelegated {
			soldRuns = appendRuns(soldRuns, added, entry.ID)
		} else {
			labels.ascending = slices.Grow(labels.ascending, len(added))
			for _, label := range added {
				label.Revision = cmp.Or(label.Revision, entry.ID)
				labels.put(label)
			}
		}
		if len(entry.Change.Personal.Labels) > 0 {
			next.Revisions[LabelsRevision] = entry.ID
		}
		maps.Copy(next.PrivateRecords, entry.Change.Private.Records)
		for hash, address := range entry.Change.Personal.FormerAddresses {
			next.FormerAddresses[hash] = FormerAddress{Member: address.Member, Revision: cmp.Or(address.Revision, entry.ID)}
		}
		next.Requests = next.Requests.extend(entry.Change.Personal.RequestOffset, entry.Change.Personal.Requests)
	}
	next.Links, next.Labels = links.applyTo(s.Links), labels.applyTo(mergeRows(s.Labels, joinRuns(soldRuns)))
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
	if change.AmendmentDelta != nil {
		change.Amendment, _ = revision.ApplyDelta(s.Catalog.GetAmendment(), change.AmendmentDelta, catalog.MaxSize) // Amend refuses a wrong result.
	}
	if change.Amendment != nil {
		// Members would refuse an invalid one too.
		if amended, err := s.Catalog.Amend(change.Amendment); err == nil && amended.Sequence > s.Catalog.Published().Sequence {
			s.Catalog = s.Catalog.WithPublished(amended)
		}
	}
	_, hasSettings := change.Records[SettingsRecord]
	formerValues := listValues(former, hasSettings)
	for key, value := range listValues(s.Catalog, hasSettings) {
		if formerValue, existed := formerValues[key]; !existed || formerValue != value || s.Revisions[key] == 0 {
			s.Revisions[key] = entry.ID
		}
	}
	for name, setChange := range catalog.DiffMembership(former, s.Catalog).Sets {
		s.Revisions[FormatSetRevision(name)] = entry.ID
		endExclusions(s.Exclusions, name, slices.Concat(setChange.Added, change.Membership.Sets[name].Added))
	}
	applyExclusions(s.Exclusions, change, entry.ID)
	for name, data := range change.Records {
		if s.Records[name] = data; !isChunkRecord(name) {
			s.Revisions[FormatRecordRevision(name)] = entry.ID
		}
	}
	for _, key := range change.RenewedRevisions {
		s.Revisions[key] = entry.ID
	}
	maps.Copy(s.Revisions, change.Revisions)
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

func endExclusions(exclusions map[ExclusionKey]Exclusion, set string, added []identity.MemberID) {
	for _, member := range added {
		delete(exclusions, ExclusionKey{Set: set, Member: member, Scope: ScopeNumber})
		delete(exclusions, ExclusionKey{Set: set, Member: member, Scope: ScopeAddress})
	}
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
