package systemsim

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/longtest"
)

const earlyMemberCount, lateMemberCount = 8, 4

// buildLatePlan returns a plan whose origin is lost for progressOutageDuration as the early members finish, and when that ends.
func buildLatePlan(lateArrival time.Duration) (plan Plan, outageEnd time.Duration) {
	const faultTime = 31 * time.Second
	plan = buildOutagePlan(earlyMemberCount+lateMemberCount, Fault{Kind: Crash, Machine: formatName(originRole, 0), Start: faultTime, Duration: progressOutageDuration})
	for index := range plan.Members {
		if plan.Members[index].Link.UplinkBytesPerSecond = 80e3; index >= earlyMemberCount {
			plan.Members[index].Arrival = lateArrival
		}
	}
	return plan, faultTime + progressOutageDuration
}

// countLateMembersPieces runs a plan whose history requires everybody to complete once the origin is back. It returns the
// number of pieces of the pack, and those that the late members held together and that the fullest of them held, at the end of the outage.
func countLateMembersPieces(t *testing.T) (pieceCount, unionCount, fullestCount int) {
	const lateArrival = 20 * time.Second
	plan, outageEnd := buildLatePlan(lateArrival)
	directory, offset := runWithTraces(t, plan), outageEnd-lateArrival-time.Second
	union := listHeldPieces(t, directory, earlyMemberCount+1, offset)
	for member := identity.MemberID(earlyMemberCount + 1); int(member) <= len(plan.Members); member++ {
		held := listHeldPieces(t, directory, member, offset)
		union, fullestCount = union.Union(held), max(fullestCount, held.Count())
	}
	return union.Len(), union.Count(), fullestCount
}

// See journal/bugs/late-members-without-an-origin.md.
func TestKnownIssueLateMembersLackPiecesWithoutTheOrigin(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	if pieceCount, unionCount, _ := countLateMembersPieces(t); unionCount == pieceCount {
		t.Error("the late members held a copy when the origin returned; remove this test and its line in README.md")
	}
}

// Their holdings end nested, since two members that each have a piece for the other swap. The
// margin is the one swap of journal/bugs/pair-omits-a-swap-in-an-outage.md for each of the other late members.
func TestLateMembersTradeAllThatTheyCanWithoutTheOrigin(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	if _, unionCount, fullestCount := countLateMembersPieces(t); unionCount-fullestCount >= lateMemberCount {
		t.Errorf("the fullest late member held %d pieces when the origin returned, expected the %d that they held together", fullestCount, unionCount)
	}
}

// The early members then lack about a quarter of a copy in all. The origin gives the late ones 0.4 copies, and their uplinks buy 0.15 in its last second.
func TestLimitMembersThatArriveAsTheOthersFinishNeedTheOrigin(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const lateArrival = 30 * time.Second
	plan, outageEnd := buildLatePlan(lateArrival)
	if incomplete := listIncompleteMembers(t, plan, outageEnd-lateArrival); len(incomplete) < lateMemberCount {
		t.Errorf("only members %v were incomplete when the origin returned, expected the late ones, as docs/manual/limits.md states", incomplete)
	}
}
