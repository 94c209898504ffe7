// Package sim simulates the distribution of a pack at any scale.
//
// The decisions are the product's own: piece choice, partner rotation, timers, matching, demands
// and grants come from packages picker, partners, match, demand, uneven, superseed and budget. Links,
// disks and the swap protocol are modelled. Time advances in fixed steps, in each of which pairs
// agree swaps from the holdings at the start of the step and share their uplinks max-min fairly.
//
// A result depends only on the plan and the step, not on the number of cores. Every run checks that
// no uplink or budget is exceeded and that each piece held was swapped or granted exactly once.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/partners"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

const (
	// The default step grows with the square root of the deadline, as the product's timers do:
	// 0.25 s for 259 s, and 30 s for 36 h once maxDefaultStepCount applies.
	stepPerRootSecond   = time.Second / 64
	maxDefaultStepCount = 4320
	maxStepCount        = 10_000_000
)

// Options adjusts a run. The zero value is the default.
type Options struct {
	// Step is the time resolution. Zero derives it from the deadline.
	Step time.Duration
	// MaxSessions is the session limit of each origin. Zero means the product's default.
	MaxSessions int
	// Scale is the argument of ListScaleOverrides, if the plan has those. It divides MaxSessions.
	Scale int
	// PieceScale is the other argument of ListScaleOverrides. Zero means Scale.
	PieceScale int
	// StatesHours makes every member state its offline hours in advance.
	StatesHours bool
	// UnevenStart is when the operator enables the plan's uneven swaps.
	UnevenStart time.Duration
	// OnProgress, if set, is called report.ThroughputIntervalCount times over the run.
	OnProgress func(Progress)
}

// swarm is the state of one run.
type swarm struct {
	plan        *scenario.Plan
	parameters  partners.Parameters // without an upload rate
	header      manifest.Header
	content     wire.ContentID
	files       []manifest.File
	fileRanks   []int
	pieceCount  int
	maxSessions int
	isEdition   bool
	statesHours bool
	pieceSize   float64
	// Each simulated member stands for scale of the full job's, and each piece for pieceScale.
	scale, pieceScale int
	usesEntrySwaps    bool
	random            *rand.Rand // for the serial phases only

	now, step       time.Duration
	stepIndex       int
	nextUnevenRound time.Duration
	unevenStart     time.Duration
	events          []event // not yet applied, by time

	members []member
	// active lists the members that are running, not paused and incomplete.
	active            []*member
	pairsByColor      [][]*pair
	origins           []*origin
	coordination      coordination
	coordinatorBudget coordinatorBudget

	uplinks
	pool         bufferPool
	counters     counters
	measurements report.Measurements
}

// Run simulates the pack of plan until its deadline or until, as in the lab, every honest member is complete.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (*report.Measurements, error) {
	step := cmp.Or(options.Step, chooseStep(plan.Deadline()))
	if step <= 0 || step > plan.Deadline() || plan.Deadline()/step > maxStepCount {
		return nil, fmt.Errorf("step %v must divide the deadline of %v into 1 to %d steps", step, plan.Deadline(), maxStepCount)
	}
	if options.MaxSessions < 0 {
		return nil, fmt.Errorf("the session limit is %d, expected a positive number", options.MaxSessions)
	}
	scale := max(options.Scale, 1)
	s := newSwarm(plan, step, max(cmp.Or(options.MaxSessions, superseed.DefaultMaxSessions)/scale, 1), scale, cmp.Or(options.PieceScale, scale))
	s.statesHours, s.unevenStart, s.nextUnevenRound = options.StatesHours, options.UnevenStart, options.UnevenStart
	if options.StatesHours {
		for index := range s.members {
			s.members[index].statedSchedule = plan.Members[index].BuildSchedule(toTime(0))
		}
	}
	stepsPerReport := max(1, int(plan.Deadline()/step)/report.ThroughputIntervalCount)
	editions := newEditionRun(s)
	for s.now+step <= plan.Deadline() && (len(s.active)+len(s.events) > 0 || editions.isActive()) && s.hasIncompleteHonestMember() {
		if err := ctx.Err(); err != nil {
			return nil, fmt.Errorf("simulation stopped at %v: %w", s.now, err)
		}
		editions.runStep()
		s.runStep()
		if options.OnProgress != nil && s.stepIndex%stepsPerReport == 0 {
			options.OnProgress(s.measureProgress())
		}
	}
	result := s.collectMeasurements()
	editions.addOutcomes(result)
	return result, nil
}

func (s *swarm) hasIncompleteHonestMember() bool {
	for index := range s.members {
		if m := &s.members[index]; !m.isComplete && m.plan.Behavior == scenario.Honest {
			return true
		}
	}
	return false
}

func chooseStep(deadline time.Duration) time.Duration {
	return max(time.Duration(math.Sqrt(deadline.Seconds())*float64(stepPerRootSecond)), deadline/maxDefaultStepCount)
}

func newSwarm(plan *scenario.Plan, step time.Duration, maxSessions, scale, pieceScale int) *swarm {
	packSize := int64(plan.Scenario.Pack.Size)
	pieceSize := choosePieceSize(plan.Scenario)
	header := manifest.Header{TotalSize: packSize, PieceSize: pieceSize, Published: toTime(0), Deadline: toTime(plan.Deadline())}
	s := &swarm{
		plan: plan, scale: scale, pieceScale: pieceScale, step: step, maxSessions: maxSessions, random: rand.New(plan.Scenario.NewSource("sim")),
		parameters: partners.Parameters{PackSize: packSize, PieceSize: pieceSize, BudgetRate: plan.Scenario.BudgetRate()},
		header:     header, content: wire.ContentID(header.ContentID()), pieceCount: header.PieceCount(), pieceSize: float64(pieceSize),
		members:      make([]member, len(plan.Members)),
		measurements: report.Measurements{Mode: report.ModeSimulated},
	}
	fullHeader := manifest.Header{TotalSize: packSize, PieceSize: pieceSize / pieceScale}
	s.usesEntrySwaps = fullHeader.UsesEntrySwaps(len(s.members)*scale+plan.Scenario.AbsentMembers, s.parameters.BudgetRate)
	s.files = plan.Scenario.DrawFiles()
	s.fileRanks = manifest.RankFiles(s.files, plan.Scenario.Pack.ListOrder())
	for index := range plan.Scenario.Origin.Count {
		s.origins = append(s.origins, newOrigin(s, index))
	}
	for index := range s.members {
		s.members[index] = s.newMember(&plan.Members[index])
	}
	s.coordination = newCoordination(s)
	s.events = s.buildEvents()
	return s
}

func (s *swarm) runStep() {
	s.applyEvents()
	s.maintainPartners()
	s.reportDeliveries()
	s.runBarters()
	s.runUnevenSwaps()
	s.agreeSwaps()
	s.transferPieces()
	s.visitActive(s.prepareDemands)
	s.visitActive(s.hurryOrderedFiles)
	// The origins' pieces arrive during the step, so they can be traded from the next one.
	s.runOrigins()
	s.recordUploads()
	s.recordTiming()
	s.now += s.step
	s.stepIndex++
	for _, m := range s.active {
		s.applyDefection(m)
	}
	s.active = slices.DeleteFunc(s.active, s.finishIfComplete)
}

// toTime converts an offset from the start of the run for the product's code.
func toTime(offset time.Duration) time.Time { return time.Unix(0, int64(offset)) }

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
