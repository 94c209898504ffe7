package systemsim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/testbed/simnet"
)

// DrawNATPlan returns the plan of seed with members behind NAT, and with changes of address.
func DrawNATPlan(seed uint64) Plan {
	plan := DrawPlan(seed)
	plan.drawNATs(rand.New(rand.NewPCG(seed, math.MaxUint64)), simnet.NoNAT, simnet.PortPreserving, simnet.PortTranslating, simnet.Symmetric)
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

// addFault adds a fault within the period of the existing ones.
func (p *Plan) addFault(random *rand.Rand, kind FaultKind, machine string) {
	period := 10 * time.Second
	if len(p.Faults) > 0 {
		period = max(period, p.Faults[len(p.Faults)-1].Start)
	}
	p.Faults = append(p.Faults, Fault{Kind: kind, Machine: machine, Seed: random.Uint64(), Start: drawInstant(random, period), Duration: drawFaultDuration(random)})
	slices.SortStableFunc(p.Faults, func(left, right Fault) int { return cmp.Compare(left.Start, right.Start) })
}
