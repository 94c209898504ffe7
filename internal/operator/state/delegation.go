package state

import (
	"cmp"
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// restrictToDelegate returns the part of change that a delegated key may make after current. It may issue numbers in ranges of its
// own, with their labels and links, revoke and change groups. The rest has no effect, so that such a key cannot make the log unreadable.
func restrictToDelegate(current *catalog.Catalog, change Change) Change {
	public, membership := change.Public, change.Public.Membership
	if membership.Ranges = nil; !areRangesDelegated(current, membership.GrownRanges) {
		membership.GrownRanges = nil
	}
	issued := catalog.Membership{GrownRanges: membership.GrownRanges}.ApplyTo(current)
	newRanges := listNewNumbers(current, issued)
	isOld := func(member identity.MemberID) bool {
		return !slices.ContainsFunc(newRanges, func(numbers catalog.MemberRange) bool { return numbers.Contains(member) })
	}
	if priority, isChanged := membership.Sets[catalog.PrioritySet]; isChanged {
		membership.Sets, priority = maps.Clone(membership.Sets), restrictPriority(current, public, priority, isOld)
		if membership.Sets[catalog.PrioritySet] = priority; len(priority.Added)+len(priority.Removed) == 0 {
			delete(membership.Sets, catalog.PrioritySet)
		}
	}
	return Change{
		Public: PublicChange{
			Time: public.Time, Membership: membership, Exclusions: public.Exclusions, EndedExclusions: public.EndedExclusions, Amendment: public.Amendment,
			AmendmentDelta: public.AmendmentDelta, Links: removeRows(public.Links, isOld),
		},
		Personal: PersonalChange{Labels: removeRows(change.Personal.Labels, isOld), Requests: change.Personal.Requests, RequestOffset: change.Personal.RequestOffset},
	}
}

func removeRows[Row memberRow](rows []Row, isRemoved func(identity.MemberID) bool) []Row {
	if isRowRemoved := func(row Row) bool { return isRemoved(row.getMember()) }; slices.ContainsFunc(rows, isRowRemoved) {
		return slices.DeleteFunc(slices.Clone(rows), isRowRemoved)
	}
	return rows
}

// listNewNumbers returns the numbers by which the ranges of next, which continues those of former, have grown.
func listNewNumbers(former, next *catalog.Catalog) (added []catalog.MemberRange) {
	for index, numbers := range next.LaterRanges {
		if index < len(former.LaterRanges) {
			numbers.First, numbers.Count = former.LaterRanges[index].End(), numbers.Count-former.LaterRanges[index].Count
		}
		if numbers.Count > 0 {
			added = append(added, numbers)
		}
	}
	return added
}

// ListLabelsSince returns the labels that entries of delegates have added to former.
func (s *State) ListLabelsSince(former *State) (labels []Label) {
	for _, numbers := range listNewNumbers(former.Catalog, s.Catalog) {
		start, _ := searchByMember(s.Labels, numbers.First)
		end, _ := searchByMember(s.Labels, numbers.End())
		labels = append(labels, s.Labels[start:end]...)
	}
	return labels
}

// areRangesDelegated reports whether grown only starts and extends delegated ranges that overlap no other.
func areRangesDelegated(current *catalog.Catalog, grown []catalog.MemberRange) bool {
	ranges, memberCount := current.ListMemberRanges(), 0
	isInvalid := func(numbers catalog.MemberRange) bool {
		isOfOperator := func(known catalog.MemberRange) bool { return known.First == numbers.First && !known.IsDelegated }
		hasValidSize := numbers.Count >= 0 && numbers.Count <= MaxMemberCount && numbers.First > 0 && numbers.End() >= numbers.First
		return !numbers.IsDelegated || !hasValidSize || slices.ContainsFunc(ranges, isOfOperator)
	}
	if slices.ContainsFunc(grown, isInvalid) {
		return false
	}
	ranges = catalog.GrowRanges(ranges, grown)
	slices.SortFunc(ranges, func(left, right catalog.MemberRange) int { return cmp.Compare(left.First, right.First) })
	for index, numbers := range ranges {
		if memberCount += numbers.Count; memberCount > MaxMemberCount || index > 0 && ranges[index-1].End() > numbers.First {
			return false
		}
	}
	return true
}

// restrictPriority gives priority only to new successors of members that have it, and takes it only from revoked ones.
func restrictPriority(current *catalog.Catalog, change PublicChange, priority catalog.SetChange, isOld func(identity.MemberID) bool) catalog.SetChange {
	lacksInheritance := func(member identity.MemberID) bool {
		for range change.Links {
			link, isLinked := findByMember(change.Links, member)
			if !isLinked || isOld(member) {
				break
			}
			member = link.Predecessor
		}
		return !current.HasPriority(member)
	}
	revoked := catalog.UniteMembers(current.Revoked, change.Membership.Revoked)
	return catalog.SetChange{
		Added:   slices.DeleteFunc(slices.Clone(priority.Added), lacksInheritance),
		Removed: slices.DeleteFunc(slices.Clone(priority.Removed), func(member identity.MemberID) bool { return !revoked.Contains(member) }),
	}
}

// Summarize returns the payload of a summary of records, which are consecutive changes of delegates. Each value keeps its revision.
// amendment is the one in force after them. A reader may have applied any part of records, so the summary has it whole.
func Summarize(records []changelog.Record, amendment []byte) (changelog.Payload, error) {
	var summary Change
	var links rowChanges[Link]
	var labels rowChanges[Label]
	var requests Requests
	membership, exclusions := &summary.Public.Membership, map[ExclusionKey]Exclusion{}
	for _, record := range records {
		change, err := decodeChange(record)
		if err != nil {
			continue // It has had no effect.
		}
		public := change.Public
		if summary.Public.Time = public.Time; public.Amendment != nil || public.AmendmentDelta != nil {
			summary.Public.Amendment = amendment
		}
		membership.GrownRanges = catalog.GrowRanges(membership.GrownRanges, public.Membership.GrownRanges)
		membership.Revoked = append(membership.Revoked, public.Membership.Revoked...)
		for name, later := range public.Membership.Sets {
			earlier := membership.Sets[name]
			membership.Sets = putValue(membership.Sets, name, catalog.SetChange{
				Added:   catalog.UniteMembers(earlier.Added, later.Added), // One that is removed too has still ended its earlier exclusions.
				Removed: catalog.UniteMembers(catalog.SubtractMembers(earlier.Removed, later.Added), later.Removed),
			})
			endExclusions(exclusions, name, later.Added)
		}
		applyExclusions(exclusions, public, record.ID)
		summary.Public.EndedExclusions = append(summary.Public.EndedExclusions, public.EndedExclusions...)
		for _, link := range public.Links {
			links.put(link)
		}
		for _, label := range change.Personal.Labels {
			label.Revision = cmp.Or(label.Revision, record.ID)
			labels.put(label)
		}
		if requests.size == 0 {
			summary.Personal.RequestOffset = change.Personal.RequestOffset
		}
		requests = requests.extend(change.Personal.RequestOffset-summary.Personal.RequestOffset, change.Personal.Requests)
	}
	membership.Revoked = catalog.UniteMembers(membership.Revoked, nil)
	summary.Public.Links, summary.Public.Exclusions = links.applyTo(nil), encodeExclusions(exclusions)
	summary.Personal.Labels, summary.Personal.Requests = labels.applyTo(nil), slices.Concat(requests.chunks...)
	return summary.Encode()
}
