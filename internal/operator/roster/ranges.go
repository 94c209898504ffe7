package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// A new range starts at a random number below maxRangeStart, so two branches that know nothing of each other differ too.
const (
	maxRangeStart     = 2_000_000_000
	rangeAttemptCount = 10_000
	// maxAutomaticRangeCount leaves about 80 of the ranges that fit to recoveries, which cannot do without one.
	maxAutomaticRangeCount = 650
)

// StartRange makes next issue numbers that none of its ranges can have grown to. next must be a shallow copy that has yet to be signed.
func StartRange(next *catalog.Catalog, isAutomatic bool) error {
	known := next.ListMemberRanges()
	if isAutomatic && len(known) >= maxAutomaticRangeCount {
		return newRangesExhaustedError(len(known))
	}
	for range rangeAttemptCount {
		first := 1 + rand.N[identity.MemberID](maxRangeStart)
		isNear := func(other catalog.MemberRange) bool {
			return max(first, other.First)-min(first, other.First) < state.MaxMemberCount
		}
		if !slices.ContainsFunc(known, isNear) {
			next.SetMemberRanges(append(known, catalog.MemberRange{First: first, IsAutomatic: isAutomatic}))
			return nil
		}
	}
	return newRangesExhaustedError(len(known))
}

func newRangesExhaustedError(rangeCount int) error {
	return fmt.Errorf(`no member numbers are left beside the %d ranges in use; "pollen bucket" needs no further range`, rangeCount)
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
	return member > 0 && findRangeIndex(current.ListMemberRanges(), member) != len(current.LaterRanges)
}

// includeMembers records that lost entries have issued the ascending members. It adds the numbers between two of one range,
// such as those of revoked members, so that the catalog needs no range for each gap.
func includeMembers(next *catalog.Catalog, members []identity.MemberID) {
	for len(members) > 0 {
		ranges, first := next.ListMemberRanges(), members[0]
		isApart := func(member identity.MemberID) bool {
			return member-first >= state.MaxMemberCount || findRangeIndex(ranges, member) != findRangeIndex(ranges, first)
		}
		count := slices.IndexFunc(members, isApart)
		if count < 0 {
			count = len(members)
		}
		includeRange(next, catalog.MemberRange{First: first, Count: int(members[count-1]-first) + 1})
		members = members[count:]
	}
}

// includeRange adds numbers to next. A new range precedes those that may be younger, so the last stays in use.
func includeRange(next *catalog.Catalog, numbers catalog.MemberRange) {
	getEnd := func(numbers catalog.MemberRange) identity.MemberID {
		return numbers.First + identity.MemberID(numbers.Count)
	}
	ranges := next.ListMemberRanges()
	insertionIndex := max(min(findRangeIndex(ranges, numbers.First)+1, len(ranges)-1), 1)
	for index, known := range slices.Backward(ranges) {
		if first, end := min(known.First, numbers.First), max(getEnd(known), getEnd(numbers)); int(end-first) <= known.Count+numbers.Count {
			numbers, insertionIndex = catalog.MemberRange{First: first, Count: int(end - first)}, index
			ranges = slices.Delete(ranges, index, index+1)
		}
	}
	next.SetMemberRanges(slices.Insert(ranges, insertionIndex, numbers))
}
