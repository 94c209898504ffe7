package systemsim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/testbed/simnet"
)

// StreamPlan describes a live stream that every member watches.
type StreamPlan struct {
	Feed MachinePlan
	// Rate is the nominal media rate in bytes per second.
	Rate                             int64
	ChunkDuration, Deadline, PreRoll time.Duration
}

// DrawNATPlan returns the plan of seed with members behind NAT, and with changes of address.
func DrawNATPlan(seed uint64) Plan {
	plan := DrawPlan(seed)
	plan.drawNATs(rand.New(rand.NewPCG(seed, math.MaxUint64)), simnet.NoNAT, simnet.PortPreserving, simnet.PortTranslating, simnet.Symmetric)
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

// DrawLivePlan returns the plan of seed with a stream beside the pack, and with faults
// of the feed. It raises the uplinks and the budget by what the stream needs.
func DrawLivePlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-1))
	chunkDuration := []time.Duration{2 * time.Second, 4 * time.Second}[random.IntN(2)]
	stream := live.Stream{Rate: drawLogUniform[int64](random, 10e3, 100e3), ChunkDuration: chunkDuration}
	plan.Stream = &StreamPlan{
		Feed: drawServer(random), Rate: stream.Rate, ChunkDuration: chunkDuration,
		Deadline: time.Duration(3+random.IntN(2)) * chunkDuration, PreRoll: drawInstant(random, 2*chunkDuration),
	}
	plan.Budget += int(drawLogUniform(random, 4.0, 10) * stream.RequiredUploadRate() * float64(len(plan.Origins)))
	for index := range plan.Members {
		member := &plan.Members[index]
		member.Link.UplinkBytesPerSecond += math.Round(2 * stream.RequiredUploadRate())
		member.ExitsOnComplete = false
	}
	for index := range plan.Faults {
		plan.Faults[index].Start *= 2 // Most faults then follow the first segment.
	}
	feedFaults := []FaultKind{Restart, Crash, PowerLoss, Offline, DegradedLink, ClockStep, ClockPause}
	for range random.IntN(4) {
		plan.addFault(random, feedFaults[random.IntN(len(feedFaults))], formatName(feedRole, 0))
	}
	for range random.IntN(3) {
		plan.addFault(random, ClockPause, plan.drawTarget(random, ClockPause))
	}
	if random.IntN(3) == 0 {
		plan.drawNATs(random, simnet.NoNAT, simnet.PortPreserving, simnet.PortTranslating)
	}
	return plan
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
