package systemsim

import (
	"testing"
	"time"

	"pollen/internal/testbed/longtest"
)

// See journal/bugs/late-members-without-an-origin.md.
func TestKnownIssueLateMembersLackPiecesWithoutTheOrigin(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const earlyCount, lateCount, lateArrival, faultTime = 8, 4, 20 * time.Second, 31 * time.Second
	plan := buildOutagePlan(earlyCount+lateCount, Fault{Kind: Crash, Machine: formatName(originRole, 0), Start: faultTime, Duration: outageDuration})
	for index := range plan.Members {
		if plan.Members[index].Link.UplinkBytesPerSecond = 80e3; index >= earlyCount {
			plan.Members[index].Arrival = lateArrival
		}
	}
	if incomplete := listIncompleteMembers(t, plan, outageDuration); len(incomplete) < lateCount {
		t.Errorf("only members %v were incomplete when the origin returned; remove this test and its line in README.md", incomplete)
	}
}
