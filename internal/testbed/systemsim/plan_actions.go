package systemsim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// addUserActions adds what members and the operator do, each group to a part of the plans.
func (p *Plan) addUserActions() {
	period := 10 * time.Second
	for _, fault := range p.Faults {
		period = max(period, fault.Start)
	}
	groups := []func(*rand.Rand, time.Duration){p.addSlowDisks, p.addMoves, p.addDeviceChanges, p.addChoices}
	for index, addGroup := range groups {
		if random := rand.New(rand.NewPCG(p.Seed, math.MaxUint32+1+uint64(index))); random.IntN(3) == 0 {
			addGroup(random, period)
		}
	}
	slices.SortStableFunc(p.Faults, func(left, right Fault) int { return cmp.Compare(left.Start, right.Start) })
}

// addChoices makes most corrections follow the choices, and many choices follow the download.
func (p *Plan) addChoices(random *rand.Rand, period time.Duration) {
	p.EqualSizeFileCount = drawElement(random, []int{0, 2, 2, 3, 8})
	for range drawLogUniform(random, 2, 16) {
		index := random.IntN(min(len(p.Members), 6))
		p.Members[index].ExitsOnComplete = false
		p.addAction(random, FileChoice, formatName(memberRole, index+1), drawInstant(random, period*3/2))
	}
	for range random.IntN(4) {
		p.addAction(random, Reorganization, "", period/2+drawInstant(random, period*3/2))
	}
	for range random.IntN(3) {
		p.addAction(random, OrderChange, "", drawInstant(random, period/2))
	}
}

func (p *Plan) addMoves(random *rand.Rand, period time.Duration) {
	for range drawLogUniform(random, 1, 8) {
		index := random.IntN(min(len(p.Members), 3))
		p.Members[index].HasSeparateState = true
		p.addAction(random, Move, formatName(memberRole, index+1), drawInstant(random, period*3/2))
	}
}

func (p *Plan) addDeviceChanges(random *rand.Rand, period time.Duration) {
	for range drawLogUniform(random, 1, 8) {
		p.addAction(random, drawElement(random, []FaultKind{Sleep, SecondDevice}), formatName(memberRole, 1+random.IntN(len(p.Members))), drawInstant(random, period))
	}
}

func (p *Plan) addSlowDisks(random *rand.Rand, period time.Duration) {
	for range drawLogUniform(random, 1, 6) {
		p.addAction(random, SlowDisk, p.drawTarget(random, SlowDisk), drawInstant(random, period))
	}
}

// addAction appends a fault. A third of those with a machine are followed at once by its crash or loss of power.
func (p *Plan) addAction(random *rand.Rand, kind FaultKind, machine string, start time.Duration) {
	if p.SharesFirstServer && machine == formatName(coordinatorRole, 0) {
		machine = formatName(originRole, 0)
	}
	p.Faults = append(p.Faults, Fault{Kind: kind, Machine: machine, Seed: random.Uint64(), Start: start, Duration: drawFaultDuration(random)})
	if machine != "" && random.IntN(3) == 0 {
		p.Faults = append(p.Faults, Fault{
			Kind: drawElement(random, []FaultKind{Crash, PowerLoss}), Machine: machine, Seed: random.Uint64(),
			Start: start + drawInstant(random, 2*time.Second), Duration: drawFaultDuration(random),
		})
	}
}
