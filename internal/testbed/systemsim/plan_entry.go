package systemsim

import (
	"math"
	"math/rand/v2"
	"time"
)

// DrawEntryPlan returns the plan of seed with so many invitations that members barter for their first pieces. Half of
// them arrive after the first copy. A fault hits half of those, or one of the earlier members, during their entry swaps.
func DrawEntryPlan(seed uint64) Plan {
	const memberCount, pieceCount, pieceSize, rate, firstCopyTime, barterTime = 14, 80, 64 << 10, 70e3, 8 * time.Second, 10 * time.Second
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-238))
	for len(plan.Members) < memberCount {
		plan.Members = append(plan.Members, drawMember(random, rate, time.Second))
	}
	plan.PackSize, plan.PieceSize, plan.Budget, plan.AbsentMemberCount = pieceCount*pieceSize, pieceSize, 12*rate, 5000
	kinds := []FaultKind{Crash, PowerLoss, Restart, Offline, DiskFull, Wipe, Rollback}
	for index := range plan.Members {
		member := &plan.Members[index]
		member.Link.UplinkBytesPerSecond, member.Arrival = math.Round(drawLogUniform(random, rate/2, 2*rate)), 0
		if index%2 == 0 {
			continue
		}
		if member.Arrival = firstCopyTime + drawInstant(random, 2*barterTime); random.IntN(2) == 0 {
			plan.Faults = append(plan.Faults, Fault{
				Kind: drawElement(random, kinds), Machine: formatName(memberRole, index+random.IntN(2)), Seed: random.Uint64(),
				Start: member.Arrival + drawInstant(random, barterTime), Duration: drawFaultDuration(random),
			})
		}
	}
	plan.sortFaults()
	return plan
}
