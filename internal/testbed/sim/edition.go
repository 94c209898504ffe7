package sim

import (
	"cmp"

	"pollen/internal/platform/units"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// stepsPerEditionPlan separates a member's decisions between the pack and its edition.
const stepsPerEditionPlan = 4

// editionRun steps the swarm of the smaller edition together with that of the full pack. A running member
// is in exactly one of them. The edition's origins may use half of the budget, which the others then lack.
type editionRun struct {
	full, small *swarm
	members     []editionMember
}

// editionMember is the state of a member that belongs to neither swarm.
type editionMember struct {
	isRunning, isInEdition, hasBegun bool
	// skipped has the pieces of the edition that the member counts as held, because it has their originals. It may be nil.
	skipped *bitmap.Bitmap
}

// newEditionRun returns nil for a scenario without an edition. It must precede the first step of full.
func newEditionRun(full *swarm) *editionRun {
	if full.plan.Scenario.Pack.EditionSize == 0 {
		return nil
	}
	plan, settings := *full.plan, *full.plan.Scenario
	audienceSize, unscaled := settings.Members*full.scale+settings.AbsentMembers, manifest.Header{TotalSize: int64(settings.Pack.EditionSize)}
	unscaled.PieceSize = min(manifest.ChooseDefaultPieceSize(unscaled.TotalSize, audienceSize, full.parameters.BudgetRate, false), full.parameters.PieceSize/full.pieceScale)
	settings.Pack.Size, settings.Pack.PieceSize, settings.Pack.EditionSize = settings.Pack.EditionSize, units.Size(unscaled.PieceSize*full.pieceScale), 0
	settings.Origin.Budget, settings.Origin.Assist, settings.UnevenSwapsPercent = units.Budget{BytesPerSecond: full.parameters.BudgetRate / 2}, false, 0
	plan.Scenario = &settings
	r := &editionRun{full: full, small: newSwarm(&plan, full.step, full.maxSessions, full.scale, full.pieceScale), members: make([]editionMember, len(full.members))}
	r.small.isEdition = true
	r.small.usesEntrySwaps = unscaled.UsesEntrySwaps(audienceSize, full.parameters.BudgetRate)
	r.redirectEvents(r.full)
	r.redirectEvents(r.small)
	return r
}

// redirectEvents makes the events of s start and stop a member only while that is in s.
func (r *editionRun) redirectEvents(s *swarm) {
	for index, original := range s.events {
		if original.target.Role != scenario.RoleMember {
			continue
		}
		m, state := &s.members[original.target.Index], &r.members[original.target.Index]
		s.events[index].apply = func(target faultTarget) {
			target.start = func() {
				if state.isRunning = true; state.isInEdition == (s == r.small) {
					r.startMember(s, m)
				}
			}
			target.stop = func() {
				if state.isRunning = false; m.isRunning {
					s.stopMember(m)
				}
			}
			original.apply(target)
		}
	}
}

func (r *editionRun) isActive() bool { return r != nil && len(r.small.active) > 0 }

// runStep precedes the step of the full pack. r may be nil.
func (r *editionRun) runStep() {
	if r == nil {
		return
	}
	r.full.applyEvents()
	r.small.applyEvents()
	r.planMembers()
	r.full.measurements.CoordinatorBytes -= r.small.measurements.CoordinatorBytes
	r.small.runStep()
	r.full.measurements.CoordinatorBytes += r.small.measurements.CoordinatorBytes
	for index, o := range r.small.origins {
		r.full.origins[index].controlBytes += o.stepBytes
	}
}

// planMembers moves each member that is due for a decision, or has finished the edition, to the swarm that it needs.
func (r *editionRun) planMembers() {
	hasMoved := false
	for index := range r.members {
		state, full, small := &r.members[index], &r.full.members[index], &r.small.members[index]
		isDue := state.isInEdition && small.isComplete || !small.isComplete && (index+r.full.stepIndex)%stepsPerEditionPlan == 0
		if !isDue || !state.isRunning || full.isComplete || full.isPaused || full.plan.Behavior != scenario.Honest {
			continue
		}
		if needsEdition := !small.isComplete && r.needsEdition(index); needsEdition != state.isInEdition {
			state.isInEdition, state.hasBegun, hasMoved = needsEdition, true, true
			if needsEdition {
				r.moveMember(index, r.full, r.small)
			} else {
				r.moveMember(index, r.small, r.full)
			}
		}
	}
	if hasMoved {
		r.full.listActive()
		r.small.listActive()
	}
}

func (r *editionRun) needsEdition(index int) bool {
	state, full, small := &r.members[index], &r.full.members[index], &r.small.members[index]
	current := full
	if state.isInEdition {
		current = small
	}
	if !state.hasBegun && (full.swappedCount == 0 || len(full.links) == 0) {
		return false
	}
	hours := r.full.observeHours(full, r.full.now)
	if c := &r.full.coordination.nodes[index%len(r.full.coordination.nodes)]; state.isInEdition && small.canReach(&c.node) {
		c.census.RecordOnline(toTime(r.full.now), full.plan.ID(), 0)
		hours.Swarm = c.census.DrawSwarm(toTime(r.full.now))
	}
	prospect := edition.Prospect{
		Rate: current.measuredRate, HasBegun: state.hasBegun, Outlook: hours.Predict(toTime(r.full.now+full.clockOffset), r.full.header.Deadline),
		FullBytes: r.full.countMissingBytes(full), EditionBytes: r.small.countMissingBytes(small), HasUnevenSwaps: r.full.plan.Scenario.UnevenSwapsPercent > 0,
	}
	prospect.EditionBytes = min(prospect.EditionBytes, edition.EstimateMissingBytes(r.small.parameters.PackSize, prospect.FullBytes, r.full.parameters.PackSize))
	return prospect.NeedsEdition()
}

func (s *swarm) countMissingBytes(m *member) int64 {
	return int64(s.pieceCount-m.countHeld()) * int64(s.parameters.PieceSize)
}

// moveMember passes on what belongs to the device, and not to a pack.
func (r *editionRun) moveMember(index int, source, target *swarm) {
	former, next := &source.members[index], &target.members[index]
	if former.isRunning {
		source.stopMember(former)
	}
	next.entries, former.entries = former.entries, next.entries
	r.startMember(target, next)
}

// startMember is swarm.startMember. In the edition it first skips each file whose original is whole.
func (r *editionRun) startMember(s *swarm, m *member) {
	if s == r.full {
		s.startMember(m)
		return
	}
	state, originals := &r.members[m.plan.Index], r.full.members[m.plan.Index].held
	m.held = cmp.Or(m.held, bitmap.New(s.pieceCount))
	received := m.held.Difference(cmp.Or(state.skipped, bitmap.New(s.pieceCount)))
	needed := bitmap.New(s.pieceCount)
	for index, file := range s.files {
		if !r.full.hasFile(originals, index) {
			needed.SetRange(s.header.PieceRange(file))
		}
	}
	state.skipped = bitmap.NewFull(s.pieceCount).Difference(needed.Union(received))
	m.replaceDisk(received.Union(state.skipped))
	s.startMember(m)
	m.announced = received
}

// hasFile reports whether held, which may be nil, has every piece of the file at index.
func (s *swarm) hasFile(held *bitmap.Bitmap, index int) bool {
	first, end := s.header.PieceRange(s.files[index])
	return held != nil && held.CountRange(first, end) == end-first
}

// addOutcomes completes the measurements of the full pack. r may be nil.
func (r *editionRun) addOutcomes(result *report.Measurements) {
	if r == nil {
		return
	}
	small := r.small.collectMeasurements()
	for index, outcome := range small.Outcomes {
		result.Outcomes[index].HasEdition, result.Outcomes[index].EditionBytes = outcome.Complete, outcome.PeerBytes+outcome.OriginBytes
	}
	result.Merge(&report.Measurements{ViolationCount: small.ViolationCount, Violations: small.Violations, UploadBytes: small.UploadBytes})
	sizeRatio := float64(r.small.parameters.PackSize) / float64(r.full.parameters.PackSize)
	result.AddDetail("edition_origin_copies", float64(small.OriginBytes)/float64(r.full.parameters.PackSize))
	for _, name := range []string{"first_piece_copies", "seeding_copies", "rescue_copies", "matched_copies"} {
		result.AddDetail("edition_"+name, small.Details[name]*sizeRatio)
	}
}
