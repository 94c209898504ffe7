package systemsim

import (
	"math"
	"math/rand/v2"
	"time"
)

// DrawUrgentPlan returns the plan of seed with more members than partner slots, of which a quarter arrive when the
// others hold whole files. Its choices put files first, so members search for suppliers during its faults.
func DrawUrgentPlan(seed uint64) Plan {
	const memberCount, pieceCount, pieceSize, rate, period = 16, 256, 8 << 10, 80e3, 20 * time.Second
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-210))
	for len(plan.Members) < memberCount {
		plan.Members = append(plan.Members, drawMember(random, rate, time.Second))
	}
	plan.PackSize, plan.PieceSize, plan.EqualSizeFileCount = pieceCount*pieceSize, pieceSize, 4
	plan.Budget, plan.PutsFilesFirst = 4*rate, true
	for index := range plan.Members {
		plan.Members[index].Link.UplinkBytesPerSecond = math.Round(drawLogUniform(random, rate/2, 2*rate))
		if index%4 == 3 {
			plan.Members[index].Arrival = period/2 + drawInstant(random, period/2)
		} else if random.IntN(2) == 0 {
			plan.addAction(random, FileChoice, formatName(memberRole, index+1), drawInstant(random, period))
		}
	}
	plan.sortFaults()
	return plan
}
