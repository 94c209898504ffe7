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
	// Standby, unless nil, runs a second broadcaster, on the same encoder unless it has a StandbyEncoder.
	Standby        *MachinePlan
	Encoder        EncoderPlan
	StandbyEncoder *EncoderPlan
	// EndsWithKill replaces the orderly end by a loss of power of the feed and every origin.
	EndsWithKill bool
	// Rates has the nominal media rate of each rendition in bytes per second, in ascending order.
	Rates                            []int64
	ChunkDuration, Deadline, PreRoll time.Duration
	// SizeSpread, unless zero, varies each segment's size uniformly by that fraction. The default is 30%, log-uniform.
	SizeSpread float64
}

// EncoderPlan describes an encoder. The zero value never restarts, and lists every segment.
type EncoderPlan struct {
	Delay time.Duration
	// RestartIndexes has the chunk durations in which it writes nothing. Its media sequence then starts again.
	RestartIndexes []int
	// ListSize, unless zero, is the number of segments in its playlist.
	ListSize int
}

// DrawEncoderPlan returns the live plan of seed with restarts of the encoder, short playlists, and more
// faults of the broadcasters. Most have a standby, and some of those a second encoder.
func DrawEncoderPlan(seed uint64) Plan {
	plan, random := DrawLivePlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-90))
	drawEncoder := func() (encoder EncoderPlan) {
		for range random.IntN(4) {
			encoder.RestartIndexes = append(encoder.RestartIndexes, random.IntN(40))
		}
		encoder.ListSize, encoder.Delay = 6*random.IntN(2), drawInstant(random, plan.Stream.ChunkDuration)
		return encoder
	}
	plan.Stream.Encoder = drawEncoder()
	if plan.Stream.Standby == nil && random.IntN(3) > 0 {
		plan.Stream.Standby = new(drawServer(random))
	}
	feedCount, feedFaults := 1, []FaultKind{Crash, PowerLoss, Offline}
	if plan.Stream.Standby != nil {
		if feedCount++; random.IntN(2) == 0 {
			plan.Stream.StandbyEncoder = new(drawEncoder())
		}
	}
	for range 1 + random.IntN(3) {
		plan.addFault(random, feedFaults[random.IntN(len(feedFaults))], formatName(feedRole, random.IntN(feedCount)))
	}
	return plan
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
