package systemsim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/simnet"
)

// DrawNATPlan returns the plan of seed with members behind NAT, and with changes of address.
func DrawNATPlan(seed uint64) Plan {
	plan := DrawPlan(seed)
	plan.drawNATs(rand.New(rand.NewPCG(seed, math.MaxUint64)), simnet.NoNAT, simnet.PortPreserving, simnet.PortTranslating,
		[]simnet.NAT{simnet.Symmetric, simnet.Symmetric, simnet.Sequential, simnet.PortBlock}[seed%4])
	plan.addUserActions()
	return plan
}

func (p *Plan) drawNATs(random *rand.Rand, kinds ...simnet.NAT) {
	for index := range p.Members {
		p.Members[index].NAT = kinds[random.IntN(len(kinds))]
	}
	for range random.IntN(6) {
		p.addFault(random, AddressChange, formatName(memberRole, 1+random.IntN(len(p.Members))))
	}
}

// DrawUnevenPlan returns the plan of seed with uneven swaps. It has more members than partner
// slots, because partners make none, and the slowest third would miss the deadline.
func DrawUnevenPlan(seed uint64) Plan {
	const memberCount, pieceCount, pieceSize, slowRate = 12, 320, 4 << 10, 20e3
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-2))
	for len(plan.Members) < memberCount {
		plan.Members = append(plan.Members, drawMember(random, slowRate, 10*time.Second))
	}
	for index := range plan.Members {
		member := &plan.Members[index]
		member.Link.UplinkBytesPerSecond = math.Round(slowRate * drawElement(random, []float64{1, 2.5, 3}) * drawLogUniform(random, 1.0, 1.3))
		member.Link.QueueDuration, member.IsAlwaysOn = time.Second, random.IntN(4) > 0
	}
	// In the shorter day members save their hours, and coordinators draw the swarm's, several times.
	plan.Members[0].StatesFalseHours, plan.Day = seed%2 == 0, time.Duration(seed%2)*5*time.Minute
	plan.Members[1].DeclinesDonation = true
	if random.IntN(4) == 0 {
		plan.drawNATs(random, simnet.NoNAT, simnet.PortPreserving, simnet.PortTranslating)
	}
	plan.addUserActions()
	plan.PackSize, plan.PieceSize = pieceCount*pieceSize, pieceSize
	plan.PackLifetime, plan.UnevenSwapsPercent = 70*time.Second, drawElement(random, []int{1, 10, catalog.MaxDonorPercent})
	if seed%3 == 2 { // The operator enables them during the release.
		plan.Faults = slices.Insert(plan.Faults, 0, Fault{Kind: UnevenPause, Duration: 10 * time.Second})
	}
	return plan
}

// DrawChoicePlan returns a plan of three fast members in which choices, corrections and crashes alternate.
func DrawChoicePlan(seed uint64) Plan {
	const memberCount, rate, period = 3, 1e6, 20 * time.Second
	random := rand.New(rand.NewPCG(seed, math.MaxUint64-3))
	plan := Plan{
		Seed: seed, PackSize: 200_000, PieceSize: 4 << 10, FileCount: 1 + random.IntN(4), EqualSizeFileCount: 2 + random.IntN(3),
		Budget: rate, Origins: []MachinePlan{drawServer(random)}, Coordinators: make([]MachinePlan, 1), SharesFirstServer: true,
	}
	for index := range memberCount {
		member := drawMember(random, rate, time.Second)
		member.ExitsOnComplete, member.HasSeparateState, member.HasSparseFiles = false, true, index > 0
		plan.Members = append(plan.Members, member)
		for range 2 + random.IntN(4) {
			kind := drawElement(random, []FaultKind{FileChoice, FileChoice, FileChoice, FileChoice, Move, PowerLoss})
			plan.addAction(random, kind, formatName(memberRole, index+1), drawInstant(random, period))
		}
	}
	for range 2 + random.IntN(4) {
		start := period/4 + drawInstant(random, period)
		plan.addAction(random, drawElement(random, []FaultKind{Reorganization, Reorganization, Correction}), "", start)
		kind := drawElement(random, []FaultKind{Crash, PowerLoss})
		plan.addAction(random, kind, formatName(memberRole, 1+random.IntN(memberCount)), start+drawInstant(random, 2*time.Second))
	}
	if random.IntN(3) == 0 {
		plan.addTakedowns(random, period)
	}
	plan.sortFaults()
	return plan
}

// DrawStoragePlan returns the choice plan of seed with unplugged drives, directories that are
// copied by hand, and packs that share contents.
func DrawStoragePlan(seed uint64) Plan {
	const period = 20 * time.Second
	plan, random := DrawChoicePlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-5))
	for range 2 + random.IntN(5) {
		start, machine := drawInstant(random, period), formatName(memberRole, 1+random.IntN(len(plan.Members)))
		plan.addAction(random, drawElement(random, []FaultKind{Unplug, ManualCopy}), machine, start)
		if random.IntN(2) == 0 {
			plan.addAction(random, Correction, "", start)
		}
	}
	if random.IntN(2) == 0 {
		plan.addAction(random, SharedContents, "", drawInstant(random, period))
	}
	plan.sortFaults()
	return plan
}

// addFault adds a fault within the period of the existing ones.
func (p *Plan) addFault(random *rand.Rand, kind FaultKind, machine string) {
	period := 10 * time.Second
	if len(p.Faults) > 0 {
		period = max(period, p.Faults[len(p.Faults)-1].Start)
	}
	p.Faults = append(p.Faults, Fault{Kind: kind, Machine: machine, Seed: random.Uint64(), Start: drawInstant(random, period), Duration: drawFaultDuration(random)})
	p.sortFaults()
}
