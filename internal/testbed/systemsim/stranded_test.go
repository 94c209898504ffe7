package systemsim

import (
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

// All members lose their disks after they have traded, so no two of them can trade again.
func TestStrandedMembersThatHaveTradedFinishByTheDeadline(t *testing.T) {
	const memberCount, wipeTime, downtime, lifetime = 6, 18 * time.Second, time.Second, 200 * time.Second
	plan := Plan{
		Seed: 1, PackSize: 2 << 20, PieceSize: 1 << 14, FileCount: 1, Budget: 200e3, PackLifetime: lifetime,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
	}
	for number := 1; number <= memberCount; number++ {
		plan.Members = append(plan.Members, MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 80e3}})
		plan.Faults = append(plan.Faults, Fault{Kind: Wipe, Machine: formatName(memberRole, number), Start: wipeTime, Duration: downtime})
	}
	if actual := wipeTime + crashWindow + downtime + checkHistory(t, plan).RecoveryTime; actual > lifetime {
		t.Errorf("the last member finished at %v, expected by %v", actual, lifetime)
	}
}
