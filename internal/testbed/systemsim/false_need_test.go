package systemsim

import (
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/simnet"
)

// drawFalseNeedPlan returns a plan with crashes in which every member needs about a tenth of the time
// to the deadline. The first liarCount state that they will be offline for all of it.
func drawFalseNeedPlan(seed uint64, liarCount int) Plan {
	const memberCount, pieceCount, pieceSize, rate = 20, 320, 4 << 10, 40e3
	random := rand.New(rand.NewPCG(seed, 0))
	plan := Plan{
		Seed: seed, PackSize: pieceCount * pieceSize, PieceSize: pieceSize, FileCount: 4, Budget: 10 * rate,
		Origins: []MachinePlan{drawServer(random)}, PackLifetime: 6 * time.Minute, UnevenSwapsPercent: catalog.MaxDonorPercent,
	}
	for range 1 + seed%2 {
		plan.Coordinators = append(plan.Coordinators, drawServer(random))
	}
	for index := range memberCount {
		link := simnet.Link{UplinkBytesPerSecond: rate, QueueDuration: time.Second}
		plan.Members = append(plan.Members, MachinePlan{Link: link, StatesFalseHours: index < liarCount})
	}
	for range 6 {
		plan.addFault(random, Crash, formatName(memberRole, 1+random.IntN(memberCount)))
	}
	plan.addFault(random, Crash, formatName(coordinatorRole, 0))
	return plan
}

func TestFalseNeedHistories(t *testing.T) {
	const liarCount = 4
	runSeeds(t, 2, 1, func(t *testing.T, seed uint64) {
		extraCounts := checkHistory(t, drawFalseNeedPlan(seed, liarCount)).ExtraPieceCounts
		for index := range identity.MemberID(liarCount) {
			if actual := extraCounts[1+index]; actual > 0 {
				t.Errorf("member %d got %d extra pieces by stating false hours, expected none", 1+index, actual)
			}
		}
	}, 801739, 804599)
}
