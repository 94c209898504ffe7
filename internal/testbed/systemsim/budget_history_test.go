package systemsim

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

var budgetSeedCount = flag.Uint64("budget-seeds", 4, "the `count` of each kind of budget history")

// drawSaturatedPlan has a lone member, who keeps originCount origins at their budget for about busyTime.
func drawSaturatedPlan(seed uint64, originCount int, busyTime time.Duration) (Plan, *rand.Rand) {
	const bytesPerSecond = 900_000 // about the least with a window of 10 s
	random := rand.New(rand.NewPCG(seed, 0))
	server := MachinePlan{Link: simnet.Link{Delay: drawLogUniform(random, time.Millisecond, 20*time.Millisecond)}}
	return Plan{
		Seed: seed, PieceSize: 64 << 10, FileCount: 3, PackSize: int(bytesPerSecond * busyTime.Seconds()), Budget: bytesPerSecond, SharesFirstServer: true,
		Origins: slices.Repeat([]MachinePlan{server}, originCount), Coordinators: []MachinePlan{server},
		Members: []MachinePlan{{Link: simnet.Link{Delay: 10 * time.Millisecond, UplinkBytesPerSecond: 2e6}}},
	}, random
}

func (p *Plan) addOriginFault(random *rand.Rand, kind FaultKind, originIndex int, start, duration time.Duration) {
	p.Faults = append(p.Faults, Fault{Kind: kind, Machine: formatName(originRole, originIndex), Seed: random.Uint64(), Start: start, Duration: duration})
	p.sortFaults()
}

// runBudgetSeeds also fails a history in which neither the budget nor the total was nearly used up.
func runBudgetSeeds(t *testing.T, seedCount, shortCount uint64, drawPlan func(seed uint64) Plan, fixedSeeds ...uint64) {
	runSeeds(t, seedCount, shortCount, func(t *testing.T, seed uint64) {
		if result := checkHistory(t, drawPlan(seed)); max(result.MaxBudgetShare, result.MaxTotalShare) < 0.5 {
			t.Errorf("the servers used at most %.3f of the budget and %.3f of the total, so the history shows nothing", result.MaxBudgetShare, result.MaxTotalShare)
		}
	}, fixedSeeds...)
}

func TestCrowdRestartHistories(t *testing.T) {
	runBudgetSeeds(t, *budgetSeedCount, 0, func(seed uint64) Plan {
		plan, random := drawSaturatedPlan(seed, 1, 20*time.Second)
		plan.AbsentMemberCount, plan.Members[0].Arrival = 4000, 21*time.Second
		plan.addOriginFault(random, []FaultKind{CrowdRestart, CrowdCrash}[seed%2], 0, time.Second, 11*time.Second+drawInstant(random, 4*time.Second))
		if plan.SharesFirstServer = seed%4 < 2; !plan.SharesFirstServer {
			plan.Faults[0].Machine = formatName(coordinatorRole, 0)
		}
		return plan
	})
}

func TestLeaseRestoreHistories(t *testing.T) {
	runBudgetSeeds(t, *budgetSeedCount, 1, func(seed uint64) Plan {
		plan, random := drawSaturatedPlan(seed, 2, 25*time.Second)
		plan.Budget, plan.EgressLimit = 200_000, int64(drawLogUniform(random, 12e6, 20e6))
		plan.Members[0].Arrival = drawLogUniform(random, time.Minute, 5*time.Minute) // A lease grows for 4 minutes.
		plan.addOriginFault(random, LeaseRestore, 0, plan.Members[0].Arrival+drawInstant(random, 20*time.Second), 5*time.Minute)
		return plan
	})
}

func TestRaiseRestoreHistories(t *testing.T) {
	runBudgetSeeds(t, *budgetSeedCount, 1, func(seed uint64) Plan {
		plan, random := drawSaturatedPlan(seed, 1, 20*time.Second)
		plan.Budget, plan.EgressLimit = int(drawLogUniform(random, 150e3, 600e3)), int64(drawLogUniform(random, 8e6, 16e6))
		plan.addOriginFault(random, RaiseRestore, 0, time.Second+drawInstant(random, 5*time.Second), drawFaultDuration(random))
		return plan
	}, 13)
}

func TestReweightingHistories(t *testing.T) {
	runBudgetSeeds(t, *budgetSeedCount, 1, func(seed uint64) Plan {
		plan, random := drawSaturatedPlan(seed, 2, 30*time.Second)
		plan.Members = slices.Repeat(plan.Members, 2)
		// One queue keeps a removal out of the time in which its origin is cut off, which is a limit.
		for _, index := range random.Perm(3) {
			kind := []FaultKind{Reweighting, Reweighting, Delisting}[index]
			plan.addOriginFault(random, kind, 1, drawLogUniform(random, time.Second, 20*time.Second), drawLogUniform(random, 5*time.Second, 40*time.Second))
		}
		return plan
	})
}
