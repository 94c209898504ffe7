package systemsim

import (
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
	// Standby, unless nil, runs a second broadcaster on the same encoder.
	Standby *MachinePlan
	// EndsWithKill replaces the orderly end by a loss of power of the feed and every origin.
	EndsWithKill bool
	// Rates has the nominal media rate of each rendition in bytes per second, in ascending order.
	Rates                            []int64
	ChunkDuration, Deadline, PreRoll time.Duration
	// SizeSpread, unless zero, varies each segment's size uniformly by that fraction. The default is 30%, log-uniform.
	SizeSpread float64
}

// DrawLivePlan returns the plan of seed with a stream beside the pack, and with faults
// of the feed. It raises the uplinks and the budget by what the stream needs.
func DrawLivePlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-1))
	chunkDuration := []time.Duration{2 * time.Second, 4 * time.Second}[random.IntN(2)]
	stream := live.Stream{Rate: drawLogUniform[int64](random, 10e3, 100e3), ChunkDuration: chunkDuration}
	plan.Stream = &StreamPlan{
		Feed: drawServer(random), Rates: []int64{stream.Rate}, ChunkDuration: chunkDuration,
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
	for range random.IntN(3) { // The budget and the uplinks still cover the sum.
		plan.Stream.Rates = slices.Replace(plan.Stream.Rates, 0, 1, plan.Stream.Rates[0]/4, plan.Stream.Rates[0]*3/4)
	}
	plan.Stream.EndsWithKill = random.IntN(4) == 0
	if random.IntN(3) == 0 {
		plan.Stream.Standby = new(drawServer(random))
		for range random.IntN(3) {
			plan.addFault(random, feedFaults[random.IntN(len(feedFaults))], formatName(feedRole, 1))
		}
	}
	plan.addUserActions()
	return plan
}
