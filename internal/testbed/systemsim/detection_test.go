package systemsim

import (
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

// The member's only partner is away from before the rollback until the member is complete.
func TestCoordinatorAloneProvesARollback(t *testing.T) {
	t.Parallel()
	member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 100e3}}
	for snapshotSeed := range uint64(12) {
		checkHistory(t, Plan{
			Seed: 1, PackSize: 1 << 20, PieceSize: 1 << 14, FileCount: 1, Budget: 100e3,
			Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: []MachinePlan{member, member},
			Faults: []Fault{
				{Kind: Rollback, Machine: "member1", Start: 5 * time.Second, Duration: 3 * time.Second, Seed: snapshotSeed},
				{Kind: Restart, Machine: "member2", Start: 7 * time.Second, Duration: 2 * time.Minute},
			},
		})
	}
}
