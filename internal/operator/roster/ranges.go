package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

const (
	// A new range starts at a random number below maxRangeStart, so two branches that know nothing of each other differ too.
	maxRangeStart = 2_000_000_000
	// maxGapSize is the most numbers between two mailed invitations that count as issued, such as those of revoked members.
	maxGapSize = 1000
	// attemptsPerDistance is how often StartRange draws before it halves the distance that it keeps from other ranges.
	attemptsPerDistance = 16
)

// StartRange adds an empty range to next, as far from the others as it easily finds, and returns its first
// number. next must be a shallow copy that has yet to be signed.
func StartRange(next *catalog.Catalog, isDelegated bool) (identity.MemberID, error) {
	known := next.ListMemberRanges()
	for distance := identity.MemberID(state.MaxMemberCount); distance > 0; distance /= 2 {
		for range attemptsPerDistance {
			first := 1 + rand.N[identity.MemberID](maxRangeStart)
			if !slices.ContainsFunc(known, func(other catalog.MemberRange) bool {
				return first+distance > other.First && first < other.End()+distance
			}) {
				next.SetMemberRanges(append(known, catalog.MemberRange{First: first, IsDelegated: isDelegated}))
				return first, nil
			}
		}
	}
	return 0, fmt.Errorf("no member number was found beside the %d ranges in use", len(known))
}

// recoveryRecordPrefix and the first number of a range name an empty record if a recovery has started that range.
const recoveryRecordPrefix = "recovery/"

// StartRecoveryRange is StartRange for the transaction of a recovery. It records that the range follows every lost entry.
func StartRecoveryRange(t *state.Transaction) error {
	if t.Base.Catalog.IsRecovered() && state.ListRecordNames(t.Base.Records, recoveryRecordPrefix) == nil {
		t.PutRecord(recoveryRecordPrefix+"1", []byte{}) // An earlier release has recovered the log before any of its ranges.
	}
	first, err := StartRange(t.Catalog, false)
	t.PutRecord(fmt.Sprint(recoveryRecordPrefix, first), []byte{})
	return err
}

// findFirstRecoveryRange returns the index of the first of ranges that a recovery has started, or -1 without a record.
func findFirstRecoveryRange(current *state.State, ranges []catalog.MemberRange) int {
	return slices.IndexFunc(ranges, func(numbers catalog.MemberRange) bool {
		_, isRecorded := current.Records[fmt.Sprint(recoveryRecordPrefix, numbers.First)]
		return isRecorded
	})
}

// findRangeIndex returns the index of the range that has issued member, or can have grown to it, or -1.
func findRangeIndex(ranges []catalog.MemberRange, member identity.MemberID) (closest int) {
	closest = -1
	for index, numbers := range ranges {
		if member >= numbers.First && member-numbers.First < state.MaxMemberCount && (closest < 0 || numbers.First > ranges[closest].First) {
			closest = index
		}
	}
	return closest
}

// mayBeIssued also covers, after a recovery, every number that a lost entry may have issued.
func mayBeIssued(current *catalog.Catalog, member identity.MemberID) bool {
	if current.HasMember(member) || !current.IsRecovered() {
		return current.HasMember(member)
	}
	ranges := current.ListMemberRanges()
	index := findRangeIndex(ranges, member)
	return member > 0 && (index < 0 || ranges[index] != current.LastMemberRange())
}

// includeMembers records that lost entries have issued the ascending members, and the numbers in each gap of up to maxGapSize between two of one range.
func includeMembers(next *catalog.Catalog, members []identity.MemberID) {
	for len(members) > 0 {
		ranges, count := next.ListMemberRanges(), 1
		rangeIndex := findRangeIndex(ranges, members[0])
		for count < len(members) && members[count]-members[count-1] <= maxGapSize+1 && findRangeIndex(ranges, members[count]) == rangeIndex {
			count++
		}
		includeRange(next, catalog.MemberRange{First: members[0], Count: int(members[count-1]-members[0]) + 1})
		members = members[count:]
	}
}

// includeRanges adds the ranges of other to next.
func includeRanges(next, other *catalog.Catalog) {
	isKnown := map[catalog.MemberRange]bool{}
	for _, numbers := range next.ListMemberRanges() {
		isKnown[numbers] = true
	}
	for _, numbers := range other.ListMemberRanges() {
		if !isKnown[numbers] {
			includeRange(next, numbers)
		}
	}
}

// includeRange adds numbers to next. A new range precedes those that may be younger, so the last stays in use.
func includeRange(next *catalog.Catalog, numbers catalog.MemberRange) {
	ranges := next.ListMemberRanges()
	insertionIndex := max(min(findRangeIndex(ranges, numbers.First)+1, slices.Index(ranges, next.LastMemberRange())), 1)
	for index, known := range slices.Backward(ranges) {
		if first, end := min(known.First, numbers.First), max(known.End(), numbers.End()); int(end-first) <= known.Count+numbers.Count {
			numbers, insertionIndex = catalog.MemberRange{First: first, Count: int(end - first), IsDelegated: known.IsDelegated}, index
			ranges = slices.Delete(ranges, index, index+1)
		}
	}
	next.SetMemberRanges(slices.Insert(ranges, insertionIndex, numbers))
}
