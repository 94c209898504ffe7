package systemsim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/simnet"
)

// outageDuration is twice what the slowest member of buildOutagePlan needs.
const outageDuration = 2 * time.Minute

// buildOutagePlan returns a plan with one server of each role, in which every sixth member is five times as fast as the others.
func buildOutagePlan(memberCount int, faults ...Fault) Plan {
	plan := Plan{
		Seed: max(*selectedSeed, 1), PackSize: 2 << 20, PieceSize: 8 << 10, FileCount: 1, EqualSizeFileCount: 16, Budget: 600e3,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Faults: faults,
	}
	for index := range memberCount {
		link := simnet.Link{UplinkBytesPerSecond: 40e3, Delay: 5 * time.Millisecond}
		if index%6 == 0 {
			link.UplinkBytesPerSecond *= 5
		}
		plan.Members = append(plan.Members, MachinePlan{Link: link})
	}
	return plan
}

// runWithTraces is checkHistory, but returns the directory of the traces.
func runWithTraces(t *testing.T, plan Plan) (directory string) {
	directory = t.TempDir()
	checkHistoryIn(t, plan, directory)
	return directory
}

// listEventOffsets returns the times from the start of member's first process to its events of kind.
func listEventOffsets(t *testing.T, directory string, member identity.MemberID, kind trace.Kind) (offsets []time.Duration) {
	var start int64
	err := trace.ReadDirectory(audit.MemberDirectory(directory, member), func(event trace.Event) {
		if start = cmp.Or(start, event.Time); event.Kind == kind {
			offsets = append(offsets, time.Duration(event.Time-start))
		}
	})
	if err != nil || len(offsets) == 0 {
		t.Fatalf("member %d has %d events of kind %d, and the error %v", member, len(offsets), kind, err)
	}
	return offsets
}

// listIncompleteMembers runs plan, and returns the members that had completed no version at the given time.
func listIncompleteMembers(t *testing.T, plan Plan, offset time.Duration) (incomplete []identity.MemberID) {
	directory := runWithTraces(t, plan)
	for member := identity.MemberID(1); int(member) <= len(plan.Members); member++ {
		if listEventOffsets(t, directory, member, trace.Complete)[0] >= offset {
			incomplete = append(incomplete, member)
		}
	}
	return incomplete
}

// maxLeftoverCount members may lack their last pieces without an origin. Each swap gives two members a piece,
// so an odd number of missing pieces leaves one. In about one run in 30, the last ones lack the same piece.
const maxLeftoverCount = 3

func TestSlowMembersCompleteWithoutTheOrigin(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{{Kind: Crash, Start: 14 * time.Second}, {Kind: Offline, Start: 14 * time.Second}} {
		t.Run(fmt.Sprint(fault.Kind), func(t *testing.T) {
			t.Parallel()
			fault.Machine, fault.Duration = formatName(originRole, 0), outageDuration
			if incomplete := listIncompleteMembers(t, buildOutagePlan(18, fault), outageDuration); len(incomplete) > maxLeftoverCount {
				t.Errorf("members %v were incomplete when the origin returned, expected at most %d", incomplete, maxLeftoverCount)
			}
		})
	}
}

// The fast members are about to complete, and the origin has handed over only some of the pieces that they alone hold.
func TestFastMembersLeaveNoPieceBehindWithoutTheOrigin(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const runCount = 3
	failedCount := 0
	for index := range uint64(runCount) {
		plan := buildOutagePlan(18, Fault{Kind: Crash, Machine: formatName(originRole, 0), Start: 11 * time.Second, Duration: outageDuration})
		if plan.Seed += index; len(listIncompleteMembers(t, plan, outageDuration)) > maxLeftoverCount {
			failedCount++
		}
	}
	if failedCount > 1 { // A piece still leaves in about one run in 100.
		t.Errorf("a piece left the swarm in %d of %d runs, expected at most 1", failedCount, runCount)
	}
}

// In each case the coordinator fails first, and then no member's saved addresses or partners are enough.
func TestMembersMeetAgainWithoutACoordinator(t *testing.T) {
	t.Parallel()
	const memberCount, faultTime = 12, 24 * time.Second
	for name, test := range map[string]struct {
		kind FaultKind
		// The members up to publicCount are public, and those from firstFaulty on have the fault.
		publicCount, firstFaulty int
		isOriginDown             bool
	}{
		"all restart behind NAT":                 {kind: Restart, firstFaulty: 1},
		"all change their addresses":             {kind: AddressChange, publicCount: memberCount / 2, firstFaulty: 1},
		"all restart and only a complete member": {kind: Restart, publicCount: 1, firstFaulty: 1, isOriginDown: true},
		"most move and only a complete member":   {kind: AddressChange, publicCount: 1, firstFaulty: 2, isOriginDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := buildOutagePlan(memberCount, Fault{Kind: Crash, Machine: formatName(coordinatorRole, 0), Start: faultTime - 4*time.Second, Duration: outageDuration})
			plan.Budget = 300e3
			if test.isOriginDown {
				plan.Faults = append(plan.Faults, Fault{Kind: Crash, Machine: formatName(originRole, 0), Start: faultTime, Duration: outageDuration})
			}
			for number := 1; number <= memberCount; number++ {
				if number > test.publicCount {
					plan.Members[number-1].NAT = simnet.PortPreserving
				}
				if number >= test.firstFaulty {
					plan.Faults = append(plan.Faults, Fault{Kind: test.kind, Machine: formatName(memberRole, number), Start: faultTime, Duration: time.Second})
				}
			}
			// The slow members hold under half of the pack at the fault. Without the origin, their last pieces can be lost.
			directory, minCount := runWithTraces(t, plan), plan.PackSize/plan.PieceSize*4/5
			var stranded []identity.MemberID
			for member := identity.MemberID(1); member <= memberCount; member++ {
				if listEventOffsets(t, directory, member, trace.PieceHeld)[minCount] > faultTime+outageDuration-5*time.Second {
					stranded = append(stranded, member)
				}
			}
			if len(stranded) > maxLeftoverCount {
				t.Errorf("members %v had under %d pieces when the coordinator returned, expected at most %d such members", stranded, minCount, maxLeftoverCount)
			}
		})
	}
}

// The members trade what the correction keeps, and fetch only its new bytes once the origin is back.
func TestTradingGoesOnAfterACorrectionDuringAnOutageOfEveryOrigin(t *testing.T) {
	t.Parallel()
	const minTradeTime = 30 * time.Second
	for _, kind := range []FaultKind{Crash, Offline} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			plan := Plan{
				Seed: 1, PackSize: 6 << 20, PieceSize: 1 << 14, FileCount: 24, Budget: 1e6, PackLifetime: 24 * time.Hour,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
				Members: slices.Repeat([]MachinePlan{{Link: simnet.Link{UplinkBytesPerSecond: 60e3, QueueDuration: 300 * time.Millisecond}}}, 5),
				Faults: []Fault{
					{Kind: kind, Machine: "origin0", Start: 20 * time.Second, Duration: 5 * time.Minute},
					{Kind: Correction, Start: 21 * time.Second, Seed: 1},
				},
			}
			if actual := checkHistory(t, plan).RecoveryTime; actual >= minTradeTime {
				t.Errorf("the last member finished %v after the outage, expected under %v", actual, minTradeTime)
			}
		})
	}
}
