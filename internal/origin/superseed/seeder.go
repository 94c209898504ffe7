package superseed

import (
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// A member's window is the number of its unsettled grants. It starts small
	// and grows by one with each delivery, up to its share of windowDuration.
	initialGrantWindow = 2
	maxGrantWindow     = 128
	windowDuration     = 500 * time.Millisecond
)

// Config describes one origin's part in distributing one pack.
type Config struct {
	PieceCount      int
	TablePieceCount int
	PieceSize       int
	// MemberCount is the size of the roster.
	MemberCount int
	// Rate is this origin's budget in bytes per second.
	Rate int64
	// Seed selects the permutation. All origins of a pack use the same one.
	Seed uint64
	// This origin assigns the part [ShareStart, ShareEnd) of the permutation.
	// Both zero means all of it.
	ShareStart, ShareEnd float64
	// Delivered holds the pieces that the swarm already has. It may be nil.
	Delivered *bitmap.Bitmap
	// StartTime is when the origin started.
	StartTime time.Time
	// Deadline and AssistLimit, in bytes, bound deadline assist. A zero value
	// of either disables it.
	Deadline    time.Time
	AssistLimit int64
}

// Seeder decides which member gets which piece from one origin. The caller
// reports demand with Update, calls Next whenever the budget has room for a
// piece, and reports the result with Settle. Each takes O(log members).
type Seeder struct {
	config    Config
	random    *rand.Rand
	seedQueue *seedQueue

	recipients  map[identity.MemberID]*recipient // kept after Remove, so reconnecting resets no count
	present     []*recipient
	absentCount int
	queues      [GrantReasonCount]recipientQueue

	seeding seedingClock
	sample  availabilitySample
	assist  assistAccount
	// nextExcessRescue is when a member beyond its share can next be rescued.
	nextExcessRescue time.Time
}

// recipient is a Seeder's record of one member.
type recipient struct {
	member       identity.MemberID
	arrivalOrder int
	presentIndex int // -1 after Remove
	entries      [GrantReasonCount]queueEntry

	demand    Demand
	credit    int // grants left for demand.Candidates
	unsettled []int
	window    int
	// hasFullSampleRescue is set if credit comes from rescueUntradablePieces.
	hasFullSampleRescue bool

	lastUploadRate int64
	virtualStart   float64 // see seedingClock
	isDemoted      bool    // a piece assigned to it did not spread
	hasFirstPiece  bool
	rescuedCount   int
	assistedCount  int
	// assistCommitment is the number of pieces that assist has reserved for it.
	assistCommitment int
}

// NewSeeder returns a Seeder with no members.
func NewSeeder(config Config, random *rand.Rand) *Seeder {
	superSeeder := &Seeder{
		config: config, random: random, seedQueue: newSeedQueue(config),
		recipients: make(map[identity.MemberID]*recipient),
	}
	superSeeder.SetLimits(config)
	for reason := range GrantReasonCount {
		superSeeder.queues[reason].reason = reason
	}
	return superSeeder
}

// SetLimits adopts the Rate, MemberCount, Deadline and AssistLimit of config.
func (d *Seeder) SetLimits(config Config) {
	d.config.Rate, d.config.MemberCount = config.Rate, config.MemberCount
	d.config.Deadline, d.config.AssistLimit = config.Deadline, config.AssistLimit
	d.seeding.setBudget(config.Rate)
}

// SetAbsentCount states how many removed members are probably still trading.
func (d *Seeder) SetAbsentCount(memberCount int) { d.absentCount = memberCount }

// IsSeeding reports whether part of this origin's first copy has never been assigned.
func (d *Seeder) IsSeeding() bool { return d.seedQueue.unassigned.Count() > 0 }

// UnassignedCount returns the number of pieces of the first copy that have never been assigned.
func (d *Seeder) UnassignedCount() int { return d.seedQueue.unassigned.Count() }

// IsSwarmLarge reports whether an origin can assign the first copy and fill an availability sample
// from the members that prefer it. In a smaller swarm it needs all of them.
func (d *Seeder) IsSwarmLarge() bool { return d.countActive() > samplePoolSize }

// ComputeQueueTime returns how long the budget takes to give one piece to every
// member that is empty or starved.
func (d *Seeder) ComputeQueueTime() time.Duration {
	return d.computeEmissionTime(d.queues[GrantFirstPiece].Len() + d.queues[GrantRescue].Len())
}

// Update adds member if necessary and replaces its demand.
func (d *Seeder) Update(now time.Time, member identity.MemberID, demand Demand) {
	r := d.recipients[member]
	if r == nil {
		if demand.IsEmpty && d.isSwarmGone(now) {
			d.seedQueue.restartFirstCopy()
			d.sample = availabilitySample{}
		}
		r = &recipient{member: member, arrivalOrder: len(d.recipients), presentIndex: -1}
		d.recipients[member] = r
		d.seeding.recordArrival(now, len(d.recipients) < d.config.MemberCount)
	}
	if r.presentIndex < 0 {
		r.presentIndex, r.window = len(d.present), initialGrantWindow
		r.virtualStart = max(r.virtualStart, d.seeding.virtualTime)
		d.present = append(d.present, r)
	}
	if demand.UploadRate <= 0 {
		demand.UploadRate = r.lastUploadRate // A restarted member has not measured it yet.
	}
	r.lastUploadRate = demand.UploadRate
	d.seeding.replaceRate(r.demand.UploadRate, demand.UploadRate)
	demand.IsEmpty = demand.IsEmpty && len(r.unsettled) == 0
	d.replaceDemand(r, demand)
	d.assist.limitCommitment(r, demand.Shortfall)
	d.updateQueues(r)
}

// Remove records that member completed or disconnected. Its unsettled pieces
// of the first copy are assigned again.
func (d *Seeder) Remove(member identity.MemberID) {
	r := d.recipients[member]
	if r == nil || r.presentIndex < 0 {
		return
	}
	for _, piece := range r.unsettled {
		d.seedQueue.returnPiece(piece)
	}
	last := d.present[len(d.present)-1]
	d.present[r.presentIndex], last.presentIndex = last, r.presentIndex
	d.present = d.present[:len(d.present)-1]
	d.seeding.replaceRate(r.demand.UploadRate, 0)
	d.assist.limitCommitment(r, 0)
	d.sample.isCurrent = false
	r.presentIndex, r.demand, r.credit, r.unsettled = -1, Demand{}, 0, nil
	d.updateQueues(r)
}

// Next returns the most urgent grant. If there is none, time alone can create
// one, so the caller should ask again after a while if HasDemand.
func (d *Seeder) Next(now time.Time) (Grant, bool) {
	d.seedQueue.retryUnreadable(now)
	for reason := range GrantReasonCount {
		for r := d.chooseRecipient(reason); r != nil && d.admitGrant(now, r, reason); r = d.chooseRecipient(reason) {
			piece, ok := d.drawPiece(now, r, reason)
			if ok {
				d.seedQueue.markAssigned(now, piece, r.member)
				r.unsettled = append(r.unsettled, piece)
			}
			if d.updateQueues(r); ok {
				return Grant{Member: r.member, Piece: piece, Reason: reason, EndsDemand: r.credit == 0}, true
			}
		}
	}
	return Grant{}, false
}

// HasDemand reports whether Next can return a grant without a further event.
func (d *Seeder) HasDemand() bool {
	hasPieces := d.seedQueue.hasPending() || len(d.seedQueue.unreadable) > 0
	return hasPieces && d.queues[GrantFirstCopy].Len() > 0 || d.queues[GrantRescue].Len() > 0
}

// Settle reports the outcome of a grant. It returns false if there is no such
// unsettled grant.
func (d *Seeder) Settle(now time.Time, member identity.MemberID, piece int, outcome GrantOutcome) bool {
	r := d.recipients[member]
	if r == nil {
		return false
	}
	index := slices.Index(r.unsettled, piece)
	if index < 0 {
		return false
	}
	r.unsettled = slices.Delete(r.unsettled, index, index+1)
	r.demand.Candidates = slices.DeleteFunc(r.demand.Candidates, func(candidate int) bool { return candidate == piece })
	d.seedQueue.lastAssignments[piece].time = now
	if outcome == GrantUnreadable {
		d.seedQueue.markUnreadable(now, piece)
		if r.hasFirstPiece && r.window == initialGrantWindow && r.demand.MissingCount == d.config.PieceCount {
			r.demand.IsEmpty, r.hasFirstPiece = true, false // It still waits for its first piece.
		}
	} else {
		if isNew := d.seedQueue.delivered.Set(piece); isNew && outcome == GrantDuplicate {
			d.handleUnexpectedDuplicate()
		}
		windowLimit := d.countPiecesIn(windowDuration) / len(d.present)
		r.window = max(min(r.window+1, windowLimit, maxGrantWindow), initialGrantWindow)
	}
	d.updateQueues(r)
	return true
}

// chooseRecipient returns the member to serve next for reason, or nil.
func (d *Seeder) chooseRecipient(reason GrantReason) *recipient {
	if reason == GrantFirstCopy && d.seedQueue.lost.Count() > 0 {
		if carrier := d.sample.takeCarrier(); carrier != nil {
			return carrier
		}
	}
	return d.queues[reason].peek()
}

// admitGrant reports whether r may be served now.
func (d *Seeder) admitGrant(now time.Time, r *recipient, reason GrantReason) bool {
	switch reason {
	case GrantFirstCopy:
		return d.seedQueue.hasPending() && d.seeding.isDue(now, r)
	case GrantRescue:
		return d.isWithinRescueShare(r) || !now.Before(d.nextExcessRescue)
	case GrantAssist:
		return d.commitAssist(now, r)
	default:
		return true
	}
}

// drawPiece chooses the piece and uses up that much of the demand of r. If no
// piece fits, it cancels the demand.
func (d *Seeder) drawPiece(now time.Time, r *recipient, reason GrantReason) (piece int, ok bool) {
	switch {
	case reason == GrantFirstCopy:
		piece, ok = d.seedQueue.drawPending(r.demand.Candidates), true
		d.seeding.recordAssignment(r, d.config.PieceSize)
		if r.credit == 0 {
			r.demand.IsEmpty, r.demand.IsStarved, r.demand.Candidates = false, false, nil
		}
	case r.demand.IsEmpty:
		piece, ok = d.seedQueue.drawAny()
		r.demand.IsEmpty, r.demand.IsStarved, r.hasFirstPiece, r.credit = false, false, true, 0
	default:
		piece, ok = d.drawCandidate(r)
	}
	if ok && reason == GrantRescue {
		d.chargeRescue(now, r)
	} else if ok && reason == GrantAssist {
		d.assist.chargeGrant(r)
	}
	return piece, ok
}

// updateQueues puts r in exactly the queues that it qualifies for.
func (d *Seeder) updateQueues(r *recipient) {
	isOpen := r.presentIndex >= 0 && len(r.unsettled) < r.window
	// A member that claims to be empty a second time spends its rescue share.
	needsRescue := r.demand.IsEmpty && r.hasFirstPiece || r.demand.IsStarved && r.credit > 0
	d.queues[GrantFirstPiece].updateEntry(r, isOpen && r.demand.IsEmpty && !r.hasFirstPiece, -d.seeding.computeCreditedRate(r))
	d.queues[GrantFirstCopy].updateEntry(r, isOpen, d.seeding.computeVirtualFinish(r, d.config.PieceSize))
	d.queues[GrantRescue].updateEntry(r, isOpen && needsRescue, float64(r.rescuedCount))
	d.queues[GrantAssist].updateEntry(r, isOpen && r.credit > 0 && d.isNarrowMiss(r), computeAssistOrder(r))
}

// countPiecesIn returns how many pieces the budget emits in duration.
func (d *Seeder) countPiecesIn(duration time.Duration) int {
	return int(duration.Seconds() * float64(d.config.Rate) / float64(d.config.PieceSize))
}

// computeEmissionTime returns how long the budget takes to emit pieceCount pieces.
func (d *Seeder) computeEmissionTime(pieceCount int) time.Duration {
	return time.Duration(float64(pieceCount) * float64(d.config.PieceSize) / float64(max(d.config.Rate, 1)) * float64(time.Second))
}
