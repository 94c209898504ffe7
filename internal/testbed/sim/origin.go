package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/bitmap"
)

const (
	// pollsPerStep is how often in a step an idle origin looks at demand that waits for time to pass.
	pollsPerStep = 32
	// maintenanceInterval is how often within a step the session limit is applied.
	maintenanceInterval = time.Second
)

// origin runs a Seeder and a Bucket in continuous time within each step.
type origin struct {
	node
	swarm *swarm
	index int
	rate  int64
	now   time.Duration

	superSeeder *superseed.Seeder
	bucket      *budget.Bucket
	isSeeding   bool // as last announced
	// damaged holds the pieces that fail verification when read from the origin's source.
	damaged   *bitmap.Bitmap
	transfers []transfer // by arrival

	seedSchedule superseed.SeedSchedule
	sessionLimit *superseed.SessionLimit
	connected    []*member
	renewals     []renewal // by time
	uploads      []upload  // by arrival

	// controlBytes waits for budget. stepBytes has been sent in this step.
	controlBytes, stepBytes int
}

// transfer is a granted piece in flight.
type transfer struct {
	superseed.Grant
	arrival time.Duration
	serial  int // of the session
}

func newOrigin(s *swarm, index int) *origin {
	o := &origin{
		swarm: s, index: index, damaged: bitmap.New(s.pieceCount),
		rate: int64(s.parameters.BudgetRate) / int64(s.plan.Scenario.Origin.Count),
	}
	o.start()
	return o
}

func (o *origin) start() {
	s, settings := o.swarm, o.swarm.plan.Scenario.Origin
	o.isRunning, o.held = true, cmp.Or(o.held, bitmap.New(s.pieceCount))
	config := superseed.Config{
		PieceCount: s.pieceCount, PieceSize: s.parameters.PieceSize, MemberCount: len(s.members), UsesEntrySwaps: s.usesEntrySwaps, Rate: o.rate,
		ShareStart: float64(o.index) / float64(settings.Count), ShareEnd: float64(o.index+1) / float64(settings.Count),
		PieceRanks: s.rankPieces(), MatchedShare: float64(settings.MatchedRescuePercent) / 100 / float64(s.scale),
		Seed: s.plan.Scenario.Seed, Delivered: o.held, StartTime: toTime(s.now), Published: s.header.Published, Deadline: s.header.Deadline,
	}
	if settings.Assist && o.isAssisting() {
		config.AssistLimit = cmp.Or(int64(settings.AssistLimit), math.MaxInt64)
	}
	o.superSeeder, o.bucket = superseed.NewSeeder(config, s.random), budget.NewBucket(o.rate, toTime(s.now))
	o.sessionLimit = superseed.NewSessionLimit(s.maxSessions, s.parameters.PieceSize)
}

// isAssisting reports whether o is the first origin, which alone assists.
func (o *origin) isAssisting() bool { return o.index == 0 }

func (o *origin) stop() {
	for len(o.connected) > 0 {
		o.closeSession(o.connected[0])
	}
	o.isRunning, o.transfers, o.renewals, o.uploads, o.controlBytes = false, nil, nil, nil, 0
}

func (o *origin) corruptPiece() { o.damaged.Set(o.swarm.random.IntN(o.damaged.Len())) }

func (o *origin) restoreSource() { o.damaged = bitmap.New(o.damaged.Len()) }

// runOrigins passes the members' demands to the origins, which then assign for one step.
func (s *swarm) runOrigins() {
	for _, o := range s.origins {
		o.now, o.stepBytes = s.now, 0
	}
	for _, m := range s.active {
		m.client.stepUploadBytes = 0
		for _, o := range m.origins {
			o.sendUploads(m, s.now)
			o.updateSession(m)
		}
	}
	s.divideBudget()
	for _, o := range s.origins {
		if o.isOnline() {
			o.runStep()
		}
	}
	s.checkServerSum()
}

func (o *origin) runStep() {
	s := o.swarm
	o.enforceSessionLimit()
	o.superSeeder.SetAbsentCount(o.sessionLimit.CountAbsent(toTime(o.now)))
	o.sampleHoldings()
	for maintainedAt := o.now; o.now < s.now+s.step; o.now += o.sendNext() {
		for ; len(o.transfers) > 0 && o.transfers[0].arrival <= o.now; o.transfers = o.transfers[1:] {
			o.settleTransfer(o.transfers[0])
		}
		o.settleUploads()
		o.announceStatus()
		o.renewDemands()
		if o.now-maintainedAt >= maintenanceInterval {
			maintainedAt = o.now
			o.enforceSessionLimit()
		}
	}
	o.announceStatus()
	o.checkBudget()
}

// sendNext sends control bytes or one piece, if possible, and returns when to try again.
func (o *origin) sendNext() (delay time.Duration) {
	s, now := o.swarm, toTime(o.now)
	if delay := o.bucket.ComputeDelay(now, 0); delay > 0 {
		return delay
	}
	if o.controlBytes > 0 {
		byteCount := min(o.controlBytes, s.parameters.PieceSize)
		o.controlBytes -= byteCount
		o.chargeBytes(byteCount)
		return 0
	}
	if grant, ok := o.superSeeder.Next(now); ok {
		o.startTransfer(grant)
		return 0
	}
	delay = s.step/pollsPerStep + 1
	if len(o.renewals) > 0 {
		delay = min(delay, o.renewals[0].time-o.now)
	}
	if len(o.uploads) > 0 {
		delay = min(delay, o.uploads[0].arrival-o.now)
	}
	if len(o.transfers) > 0 {
		delay = min(delay, o.transfers[0].arrival-o.now)
	}
	return delay
}

func (o *origin) chargeBytes(byteCount int) {
	o.bucket.Charge(toTime(o.now), byteCount)
	o.stepBytes += byteCount
	o.swarm.measurements.OriginBytes += int64(byteCount)
}

func (o *origin) startTransfer(grant superseed.Grant) {
	s, m := o.swarm, o.swarm.getMember(grant.Member)
	if o.damaged.Has(grant.Piece) {
		o.superSeeder.RecordOutcome(toTime(o.now), grant.Member, grant.Piece, superseed.GrantUnreadable)
		return
	}
	wireBytes := s.pieceSize / originPayloadShare
	o.chargeBytes(int(wireBytes))
	if grant.Reason == superseed.GrantAssist || grant.Reason == superseed.GrantMatched {
		o.bucket.Charge(toTime(o.now), (s.scale-1)*int(wireBytes))
	} else if grant.Reason != superseed.GrantSeeding { // Each member gets those by the piece.
		o.chargeBytes((s.scale/s.pieceScale - 1) * int(wireBytes))
	}
	s.counters.grants[grant.Reason]++
	firstByte := o.now + s.plan.ServerDelay() + m.plan.Delay + queueingDelay
	m.client.receivingUntil = max(m.client.receivingUntil, firstByte) + toDuration(wireBytes/min(m.plan.Download, float64(o.rate)))
	started := transfer{grant, m.client.receivingUntil, m.client.sessions[o.index].serial}
	index := sort.Search(len(o.transfers), func(index int) bool { return o.transfers[index].arrival > started.arrival })
	o.transfers = slices.Insert(o.transfers, index, started)
}

func (o *origin) settleTransfer(t transfer) {
	m := o.swarm.getMember(t.Member)
	if !m.isRunning || m.client.sessions[o.index].serial != t.serial {
		return
	}
	if !m.canReach(&o.node) {
		o.closeSession(m)
		return
	}
	o.held.Set(t.Piece)
	o.superSeeder.RecordOutcome(toTime(o.now), t.Member, t.Piece, m.storeGrant(t.Grant))
	schedule := &m.client.sessions[o.index].schedule
	if schedule.AwaitsCandidate() {
		m.client.candidateGrantCount++
	}
	wasOpen, hasPartners := schedule.IsOpen(), len(m.links) > 0
	// Swaps are recorded at the end of their step, but cannot use a piece granted during it.
	lastSwap := m.client.stallDetector.LastProgress().Add(-o.swarm.step)
	schedule.RecordGrant(toTime(o.now), t.EndsDemand, lastSwap)
	// Whether a member with partners is still starved is known only after the next step's swaps.
	if wasOpen && !schedule.IsOpen() && (!hasPartners || t.Reason >= superseed.GrantAssist) {
		o.scheduleRenewal(m, o.now+schedule.ComputeTradeDelay(m.getReportedRate(), hasPartners))
	}
}

func (m *member) storeGrant(grant superseed.Grant) superseed.GrantOutcome {
	if !m.heldOrReserved.Set(grant.Piece) && (!m.client.isStalled || !m.supersedeSwap(grant.Piece)) {
		return superseed.GrantDuplicate
	}
	m.grantedCount++
	if grant.Reason == superseed.GrantAssist {
		m.assistedCount++
	}
	m.needsMaintenance = true
	m.held.Set(grant.Piece)
	if !m.behavior.withholdsGrants {
		m.announced.Set(grant.Piece)
	}
	return superseed.GrantDelivered
}

func (o *origin) sampleHoldings() {
	for range 2 { // A confirmation follows its sample within a second.
		for _, id := range o.superSeeder.StartSample(toTime(o.now)) {
			if m := o.swarm.getMember(id); m.canReach(&o.node) {
				o.superSeeder.AddSampleReply(id, m.announced)
			}
		}
		o.swarm.counters.lostPieces += o.superSeeder.FinishSample(toTime(o.now))
	}
}

// checkBudget allows the bucket's burst, and one piece because a piece is charged as a whole.
func (o *origin) checkBudget() {
	s := o.swarm
	limit := float64(o.rate)*s.step.Seconds() + o.computeExcessLimit()
	if float64(o.stepBytes) > limit {
		s.measurements.AddViolation(fmt.Sprintf("origin %d sent %d bytes in the step at %v, over its limit of %.0f", o.index, o.stepBytes, s.now, limit))
	}
}

func (o *origin) computeExcessLimit() float64 {
	s := o.swarm
	return float64(o.bucket.Limits().Burst) + float64(s.scale/s.pieceScale)*s.pieceSize/originPayloadShare
}
