package systemsim

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// See journal/bugs/silent-coordinator-is-noticed-late.md.
func TestKnownIssueMembersStayWithASilentCoordinator(t *testing.T) {
	t.Parallel()
	const memberCount, silenceStart, silenceDuration = 12, 40 * time.Second, time.Minute
	server := MachinePlan{Link: simnet.Link{Delay: 5 * time.Millisecond}}
	directory, plan := t.TempDir(), Plan{
		Seed: 1, PackSize: 64 << 10, PieceSize: 4 << 10, FileCount: 1, Budget: 1_000_000, AbsentMemberCount: 6000,
		Origins: []MachinePlan{server}, Coordinators: []MachinePlan{server, server},
		Members: slices.Repeat([]MachinePlan{{Link: simnet.Link{Delay: 10 * time.Millisecond, UplinkBytesPerSecond: 100_000}}}, memberCount),
		Faults:  []Fault{{Kind: Offline, Machine: formatName(coordinatorRole, 1), Start: silenceStart, Duration: silenceDuration}},
	}
	var stayingCount int
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		s.runHistory()
		for member := identity.MemberID(1); member <= memberCount; member++ {
			var registrationCount int
			if err := trace.ReadDirectory(audit.MemberDirectory(directory, member), func(event trace.Event) {
				if event.Kind == trace.Registered {
					registrationCount++
				}
			}); err != nil {
				t.Error(err)
			}
			current := s.operator.Catalog()
			if registrationCount == 1 && catalog.RankCoordinators(member, current.Coordinators)[0] == current.Coordinators[1] {
				stayingCount++
			}
		}
	})
	if stayingCount == 0 {
		t.Errorf("every member left its coordinator within %v; remove this test and its line in README.md", silenceDuration)
	}
}
