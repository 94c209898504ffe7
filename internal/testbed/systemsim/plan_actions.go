package systemsim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
)

// addUserActions adds what members and the operator do, each group to a part of the plans.
func (p *Plan) addUserActions() {
	period := 10 * time.Second
	for _, fault := range p.Faults {
		period = max(period, fault.Start)
	}
	groups := []func(*rand.Rand, time.Duration){
		p.addSlowDisks, p.addMoves, p.addDeviceChanges, p.addChoices,
		p.addServerChanges, p.addTotal, p.addCloseDeadline, p.addPacks, p.addTakedowns, p.addInterruptions,
	}
	for index, addGroup := range groups {
		if random := rand.New(rand.NewPCG(p.Seed, math.MaxUint32+1+uint64(index))); random.IntN(3) == 0 {
			addGroup(random, period)
		}
	}
	p.sortFaults()
}

// addChoices makes most corrections follow the choices, and many choices follow the download.
func (p *Plan) addChoices(random *rand.Rand, period time.Duration) {
	p.EqualSizeFileCount = drawElement(random, []int{0, 2, 2, 3, 8})
	for range drawLogUniform(random, 2, 16) {
		index := random.IntN(min(len(p.Members), 6))
		p.Members[index].ExitsOnComplete, p.Members[index].HasSparseFiles = false, index != 1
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
		kind := drawElement(random, []FaultKind{Sleep, SecondDevice})
		p.addAction(random, kind, formatName(memberRole, 1+random.IntN(len(p.Members))), drawInstant(random, period))
	}
}

func (p *Plan) addSlowDisks(random *rand.Rand, period time.Duration) {
	for range drawLogUniform(random, 1, 6) {
		p.addAction(random, SlowDisk, p.drawTarget(random, SlowDisk), drawInstant(random, period))
	}
}

func (p *Plan) addServerChanges(random *rand.Rand, period time.Duration) {
	if len(p.Origins) == 1 && p.Stream == nil { // The budget of a stream depends on the origins.
		p.Origins = append(p.Origins, drawServer(random))
	}
	for range drawLogUniform(random, 1, 5) {
		role, count := originRole, len(p.Origins)
		if random.IntN(3) == 0 {
			role, count = coordinatorRole, len(p.Coordinators)
		}
		if count > 1 { // A removal at the start makes it a server that is added later.
			p.addAction(random, Delisting, formatName(role, count-1), drawInstant(random, period)*time.Duration(min(random.IntN(4), 1)))
		}
	}
}

// addTotal adds a total that most of its histories reach, and faults of the servers that count it.
func (p *Plan) addTotal(random *rand.Rand, period time.Duration) {
	p.PackSize = max(p.PackSize, min(minEgressLimit, 256*p.PieceSize))
	p.EgressLimit = drawLogUniform(random, minEgressLimit, int64(p.PackSize)*3/2)
	// A rollback of the count is recognized by the wall clock.
	p.Faults = slices.DeleteFunc(p.Faults, func(fault Fault) bool {
		return (fault.Kind == ClockStep || fault.Kind == ClockPause) && fault.Machine == formatName(originRole, 0)
	})
	for range random.IntN(3) {
		p.addAction(random, TotalChange, "", drawInstant(random, period))
	}
	for range random.IntN(4) {
		names := []string{formatName(originRole, random.IntN(len(p.Origins))), formatName(coordinatorRole, random.IntN(len(p.Coordinators)))}
		p.addAction(random, drawElement(random, []FaultKind{Crash, Wipe, Rollback}), drawElement(random, names), drawInstant(random, period))
	}
}

// addCloseDeadline makes the slower members fall short, so that they get assist and uneven swaps.
func (p *Plan) addCloseDeadline(random *rand.Rand, _ time.Duration) {
	rate := drawElement(random, p.Members).Link.UplinkBytesPerSecond
	seconds := float64(p.PackSize) / min(rate, float64(p.Budget)) * drawLogUniform(random, 1.0, 3)
	p.PackLifetime = time.Duration(max(seconds, 5)) * time.Second
	p.UnevenSwapsPercent = drawElement(random, []int{0, 2, 10, catalog.MaxDonorPercent})
}

func (p *Plan) addPacks(random *rand.Rand, period time.Duration) {
	for range 1 + random.IntN(3) {
		p.addAction(random, NewPack, "", drawInstant(random, period/2))
	}
	for range random.IntN(4) {
		p.addAction(random, GroupChange, formatName(memberRole, 1+random.IntN(min(len(p.Members), 4))), drawInstant(random, period))
	}
}

func (p *Plan) addTakedowns(random *rand.Rand, period time.Duration) {
	for range random.IntN(3) {
		p.addAction(random, Takedown, "", drawInstant(random, period))
		for index := range p.Members {
			p.Members[index].ExitsOnComplete = false
		}
	}
}

func (p *Plan) addInterruptions(random *rand.Rand, period time.Duration) {
	for range drawLogUniform(random, 1, 6) {
		p.addAction(random, Pause, formatName(memberRole, 1+random.IntN(len(p.Members))), drawInstant(random, period))
	}
	if random.IntN(2) == 0 {
		p.addAction(random, KeyRevocation, "", drawInstant(random, period))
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
