package systemsim

import (
	"testing"
	"time"
)

// The member restarts, wiped or not, at a coordinator whose clock is behind, and which learns of the
// previous process only afterwards. Its preferred coordinator may be either.
func TestRestartedMemberIsNotReplacedByItsPreviousProcess(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"coordinator0", "coordinator1"}, {"coordinator1", "coordinator0"}} {
		for clockSeed := range uint64(16) {
			first, second := names[0], names[1]
			checkHistory(t, Plan{
				Seed: 1, PackSize: 1 << 16, PieceSize: 1 << 12, FileCount: 1, Budget: 1e6,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 2), Members: []MachinePlan{{Arrival: 5 * time.Second}},
				Faults: []Fault{
					{Kind: ClockStep, Machine: second, Seed: clockSeed},
					{Kind: Restart, Machine: second, Start: time.Second, Duration: 20 * time.Second},
					{Kind: []FaultKind{Restart, Wipe}[clockSeed/8], Machine: "member1", Start: 15 * time.Second, Duration: 10 * time.Second},
					{Kind: Restart, Machine: first, Start: 18 * time.Second, Duration: 15 * time.Second},
					{Kind: Offline, Machine: "origin0", Start: time.Minute}, // It only prolongs the history.
				},
			})
		}
	}
}
