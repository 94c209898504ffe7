package systemsim

import (
	"math"
	"math/rand/v2"
	"time"

	"pollen/internal/testbed/simnet"
)

// DrawStrandedPlan returns the plan of seed in which all members but one are behind symmetric NAT, and so
// depend on matched rescue. More crashes hit them and the origin after that has begun. Every third plan has embargoes.
func DrawStrandedPlan(seed uint64) Plan {
	const minMemberCount, pieceCount, pieceSize, rate = 8, 128, 8 << 10, 100e3
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-40))
	for len(plan.Members) < minMemberCount {
		plan.Members = append(plan.Members, drawMember(random, rate, 10*time.Second))
	}
	for index := range plan.Members {
		plan.Members[index].Link.UplinkBytesPerSecond = math.Round(drawLogUniform(random, rate/2, 2*rate))
	}
	plan.PackSize, plan.PieceSize = pieceCount*pieceSize, pieceSize
	plan.Budget = len(plan.Origins) * len(plan.Members) * plan.PackSize / 60
	plan.drawNATs(random, simnet.Symmetric)
	plan.Members[0].NAT = simnet.NoNAT
	plan.addUserActions()
	for range 2 + random.IntN(6) {
		machine := drawElement(random, []string{formatName(originRole, 0), formatName(memberRole, 2+random.IntN(len(plan.Members)-1))})
		plan.addAction(random, drawElement(random, []FaultKind{Crash, PowerLoss, Restart, Offline}), machine, 30*time.Second+drawInstant(random, time.Minute))
	}
	if seed%3 == 0 {
		plan.addEmbargoes(random, time.Minute)
	}
	plan.sortFaults()
	return plan
}
