package systemsim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/edition"
	"pollen/internal/testbed/simnet"
)

// Plan is the input of one history: the swarm, the pack and the fault schedule.
type Plan struct {
	// Seed also determines the files' contents, the network's losses and the nodes' entropy.
	Seed                           uint64
	PackSize, PieceSize, FileCount int
	// EqualSizeFileCount files of one size are in the pack besides FileCount.
	EqualSizeFileCount int
	// Budget is that of all origins, in bytes per second.
	Budget                         int
	Origins, Coordinators, Members []MachinePlan
	// AbsentMemberCount further members are invited and never arrive.
	AbsentMemberCount int
	// EgressLimit is the first total of all servers in bytes, or zero.
	EgressLimit int64
	// PackLifetime is the time from each publication to its deadline. The default is an hour.
	PackLifetime       time.Duration
	UnevenSwapsPercent int
	// Day is host.Host.Day of every machine.
	Day time.Duration
	// Releases are the ascending times at which embargoes end. Each publication starts the next one.
	Releases []time.Duration
	// Stream is nil in a history without a live stream.
	Stream *StreamPlan
	// Update is nil in a history without releases of the program.
	Update *UpdatePlan
	// SharesFirstServer runs the first origin and the first coordinator as "pollen serve" does.
	SharesFirstServer bool
	// OpensLibrary makes every member list its films.
	OpensLibrary bool
	// PutsFilesFirst makes every file choice selection.PreferFirst.
	PutsFilesFirst bool
	// PlaysFiles makes every member read its files as a player does.
	PlaysFiles bool
	// Faults are in order of Start.
	Faults []Fault
}

// MachinePlan describes the machine of one node.
type MachinePlan struct {
	Link    simnet.Link
	NAT     simnet.NAT
	Arrival time.Duration
	// SyncLatency is the longest time that a sync takes, if isRuntimeSeeded.
	SyncLatency    time.Duration
	HasSparseFiles bool
	// Capacity, unless zero, is the space of a member's first output directory. A write fails once that is used up.
	Capacity int64
	// These apply to members. HasSeparateState puts the state directory outside the output, and
	// IsAlwaysOn states the online hours.
	ExitsOnComplete, HasSeparateState, IsAlwaysOn bool
	// HasStateOnDrive puts the state directory on externalVolume. Without HasSeparateState the output is there too.
	HasStateOnDrive bool
	// StatesFalseHours makes a member state that it will be offline until after the deadline.
	StatesFalseHours bool
	DeclinesDonation bool
	EditionChoice    edition.Choice
	// UploadLimit is that of peer.Config.
	UploadLimit float64
}

// DrawPlan returns the plan of seed. Most plans take about a second of CPU time.
func DrawPlan(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 0))
	plan := Plan{Seed: seed, PieceSize: 4 << 10 << random.IntN(5), FileCount: drawLogUniform(random, 1, 30)}
	plan.PackSize = drawLogUniform(random, 16*plan.PieceSize, min(256*plan.PieceSize, 3<<20))
	memberCount, jobSeconds := 2+random.IntN(15), drawLogUniform(random, 3.0, 20)
	budgetFactor := drawLogUniform(random, 1.0, 8)
	switch random.IntN(32) {
	case 0: // More members than partner slots.
		memberCount += 20
	case 1: // The first copy fills a whole budget window, which is at least 8.7 MB.
		plan.PackSize, plan.PieceSize, memberCount, budgetFactor = 20<<20, 256<<10, 3, 0.25
	}
	meanRate := max(float64(plan.PackSize)/jobSeconds, 40e3)
	plan.Budget = int(max(meanRate*budgetFactor, 100e3))
	faultPeriod := time.Duration(2 * jobSeconds * float64(time.Second))

	for range 1 + random.IntN(4)/3 {
		plan.Origins = append(plan.Origins, drawServer(random))
	}
	for range 1 + random.IntN(3) {
		plan.Coordinators = append(plan.Coordinators, drawServer(random))
	}
	for range memberCount {
		plan.Members = append(plan.Members, drawMember(random, meanRate, faultPeriod))
	}
	plan.drawFaults(random, faultPeriod)
	return plan
}

// DrawPackPlan returns the plan of seed in which some faults interrupt the response to
// another, and the first origin and coordinator sometimes share a process.
func DrawPackPlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint32))
	plan.SharesFirstServer = random.IntN(3) == 0
	for index := range plan.Faults {
		fault := &plan.Faults[index]
		if plan.SharesFirstServer && fault.Machine == formatName(coordinatorRole, 0) {
			fault.Machine = formatName(originRole, 0)
		}
		if index > 0 && random.IntN(3) == 0 {
			fault.Start = min(fault.Start, plan.Faults[index-1].Start+drawInstant(random, crashWindow))
		}
	}
	plan.addUserActions()
	return plan
}

func drawServer(random *rand.Rand) MachinePlan {
	return MachinePlan{
		Link:        simnet.Link{Delay: drawLogUniform(random, time.Millisecond, 40*time.Millisecond)},
		SyncLatency: drawLogUniform(random, 100*time.Microsecond, 10*time.Millisecond),
	}
}

func drawMember(random *rand.Rand, meanRate float64, faultPeriod time.Duration) MachinePlan {
	member := MachinePlan{
		Link: simnet.Link{
			UplinkBytesPerSecond: math.Round(drawLogUniform(random, meanRate/2, meanRate*3)),
			QueueDuration:        drawLogUniform(random, 100*time.Millisecond, time.Second),
			Delay:                drawLogUniform(random, time.Millisecond, 80*time.Millisecond),
		},
		SyncLatency:     drawLogUniform(random, time.Millisecond, 50*time.Millisecond),
		ExitsOnComplete: random.IntN(4) == 0,
	}
	if random.IntN(4) == 0 {
		member.Link.Loss, member.Link.Jitter = drawLogUniform(random, 0.001, 0.02), member.Link.Delay/2
	}
	if random.IntN(4) == 0 {
		member.Arrival = drawInstant(random, faultPeriod)
	}
	return member
}

// drawFaults uses a random subset of the kinds, so that some plans repeat one kind
// often enough to hit both sides of a pair.
func (p *Plan) drawFaults(random *rand.Rand, period time.Duration) {
	kinds := listFaultKinds()
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+random.IntN(len(kinds))]
	counts, limits := map[FaultKind]int{}, map[FaultKind]int{Correction: 4, Revocation: len(p.Members) / 3}
	for range drawLogUniform(random, 4, 40) {
		kind := kinds[random.IntN(len(kinds))]
		counts[kind]++
		if limit, isLimited := limits[kind]; isLimited && counts[kind] > limit {
			continue
		}
		p.Faults = append(p.Faults, Fault{
			Kind: kind, Machine: p.drawTarget(random, kind), Seed: random.Uint64(),
			Start: drawInstant(random, period), Duration: drawFaultDuration(random),
		})
	}
	p.sortFaults()
}

func (p *Plan) sortFaults() {
	slices.SortStableFunc(p.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
}

func (p *Plan) drawTarget(random *rand.Rand, kind FaultKind) string {
	switch choice := random.IntN(8); {
	case kind == Partition || kind == Correction:
		return ""
	case choice == 0 && kind != Revocation:
		return formatName(originRole, random.IntN(len(p.Origins)))
	case choice == 1 && kind != Revocation:
		return formatName(coordinatorRole, random.IntN(len(p.Coordinators)))
	}
	return formatName(memberRole, 1+random.IntN(len(p.Members)))
}

// drawFaultDuration sometimes exceeds the keepalive and verification timeouts.
func drawFaultDuration(random *rand.Rand) time.Duration {
	if random.IntN(25) == 0 {
		return drawLogUniform(random, 10*time.Second, 2*time.Minute).Round(time.Millisecond)
	}
	return drawLogUniform(random, 20*time.Millisecond, 10*time.Second).Round(time.Millisecond)
}

func drawInstant(random *rand.Rand, period time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(period))).Round(time.Millisecond)
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawLogUniform[T ~int | ~int64 | ~float64](random *rand.Rand, lower, upper T) T {
	return T(float64(lower) * math.Pow(float64(upper)/float64(lower), random.Float64()))
}

// String lists the swarm and the fault schedule.
func (p *Plan) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d bytes in %d files, pieces of %d, budget %d B/s, %d origins, %d coordinators, first server shared: %v",
		p.PackSize, p.FileCount+p.EqualSizeFileCount, p.PieceSize, p.Budget, len(p.Origins), len(p.Coordinators), p.SharesFirstServer)
	fmt.Fprintf(&text, "\ntotal %d bytes, pack lifetime %v, uneven swaps %d%%, releases %v", p.EgressLimit, p.PackLifetime, p.UnevenSwapsPercent, p.Releases)
	if p.Stream != nil {
		fmt.Fprintf(&text, "\nstream %+v", *p.Stream)
	}
	if p.Update != nil {
		fmt.Fprintf(&text, "\nupdate %+v", *p.Update)
	}
	for index, member := range p.Members {
		fmt.Fprintf(&text, "\n%s %+v", formatName(memberRole, index+1), member)
	}
	for _, fault := range p.Faults {
		fmt.Fprintf(&text, "\n%8v %s %s for %v", fault.Start, fault.Kind, fault.Machine, fault.Duration)
	}
	return text.String()
}
