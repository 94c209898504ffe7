package superseed

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/indexheap"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// A member's window is the number of its outstanding grants. It starts small
	// and grows by one with each delivery, up to its share of windowDuration.
	initialGrantWindow = 2
	maxGrantWindow     = 128
	windowDuration     = 500 * time.Millisecond
	// bootstrapStretch is the share of a member's least completion time by which faster members may delay its first piece.
	bootstrapStretch = 0.1
)

// Config describes one origin's part in distributing one pack.
type Config struct {
	PieceCount      int
	TablePieceCount int
	PieceSize       int
	// MemberCount is the size of the roster.
	MemberCount int
	// UsesEntrySwaps is the result of that method of manifest.Header.
	UsesEntrySwaps bool
	// Rate is this origin's budget in bytes per second.
	Rate int64
	// Seed selects the permutation. All origins of a pack use the same one.
	Seed uint64
	// GetPieceHash, if not nil, orders the permutation instead if there are several origins, so that
	// an unchanged piece stays in the share of the origin that has recorded its delivery.
	GetPieceHash func(piece int) uint64
	// This origin assigns the part [ShareStart, ShareEnd) of the permutation.
	// Both zero means all of it.
	ShareStart, ShareEnd float64
	// OwnPieces, unless nil, replaces that part until a new cohort arrives.
	OwnPieces *bitmap.Bitmap
	// OriginCount is the number of origins. Zero means one.
	OriginCount int
	// Delivered holds the pieces that the swarm already has. It may be nil.
	Delivered *bitmap.Bitmap
	// IsCorrection is set if members may hold an earlier version.
	IsCorrection bool
	// AssistedBytes has what each member has received from assist before. It may be nil.
	AssistedBytes map[identity.MemberID]int64
	// UnmatchedBytes has the payload of the grants for which Grant.IsUnmatched was true before. It may be nil.
	UnmatchedBytes map[identity.MemberID]int64
	// MatchedShare is the part of Rate that GrantMatched may take until Deadline.
	MatchedShare float64
	// UnspentMatchedBytes is what an earlier version of the pack has left of that share.
	UnspentMatchedBytes int64
	// OtherPackBytes is the size of the other packs, whose first copies the operator's total has to cover too.
	OtherPackBytes int64
	// StartTime is when the origin started.
	StartTime time.Time
	// Deadline and AssistLimit, in bytes, bound deadline assist. A zero value
	// of either disables it.
	Deadline    time.Time
	AssistLimit int64
	// PieceRanks, unless nil, orders the first copy by ascending rank and then by index.
	PieceRanks []uint8
	// Published is the start of the time over which assist is planned.
	Published time.Time
	// PriorityMembers, in ascending order, get assist first.
	PriorityMembers []identity.MemberID
}

// computeShare returns this origin's part of the first copy and of the budget.
func (c *Config) computeShare() float64 { return cmp.Or(c.ShareEnd-c.ShareStart, 1) }

// Seeder decides which member gets which piece from one origin. The caller
// reports demand with Update, calls Next whenever the budget has room for a
// piece, and reports the result with RecordOutcome. Each takes O(log members).
type Seeder struct {
	config    Config
	random    *rand.Rand
	seedQueue *seedQueue

	recipients            map[identity.MemberID]*recipient // kept after Remove, so reconnecting resets no count
	seedCounts            map[identity.MemberID]uint8
	present               []*recipient
	preferring            []*recipient // those whose preferred range may have unassigned pieces, oldest first
	starting              []*recipient // those that may have a starterCount, oldest first
	absentCount           int
	mayBeNewCohort        bool
	isSwarmLargeElsewhere bool
	queues                [GrantReasonCount]*indexheap.Heap[*recipient]

	fairQueue fairQueue
	handover  handover
	sample    availabilitySample
	assist    assistAccount
	matched   matchedAccount
	// excessRescue paces, in pieces, the members that are beyond their rescue share.
	excessRescue *rate.Limiter
	// tableResendCount counts the grants of findTablePiece, and those of findOwedPiece that were assigned before.
	tableResendCount int
}

// recipient is a Seeder's record of one member.
type recipient struct {
	member       identity.MemberID
	arrivalOrder int
	presentIndex int // -1 after Remove
	entries      [GrantReasonCount]queueEntry

	demand      Demand
	credit      int // grants left for demand.Candidates
	outstanding []int
	window      int
	// hasFullSampleRescue is set if credit comes from rescueUntradablePieces.
	hasFullSampleRescue bool
	// The arguments of the last RecordSkip and RecordPreference.
	skipped, preferred pieceRange
	isPreferring       bool // it is in Seeder.preferring

	lastUploadRate    int64
	virtualStart      float64 // see fairQueue
	isDemoted         bool    // a piece assigned to it did not spread
	outrunsSeeding    bool    // it would complete before a piece assigned to it now has spread
	hasBootstrapPiece bool
	emptySince        time.Time // of its first demand for a first piece, or zero
	starterCount      int       // starter pieces still to be granted
	rescuedCount      int
	assistedCount     int
	// assistCommitment is the number of pieces that assist has reserved for it.
	assistCommitment        int
	isCommitmentUnconfirmed bool
	relayedCount            int // pieces left of AddRelayedAssist
	matchedState
}

// queueEntry is a recipient's state in the queue of one GrantReason.
type queueEntry struct {
	position indexheap.Position
	key      float64 // the least is served first, and ties in order of arrival
}

// NewSeeder returns a Seeder with no members.
func NewSeeder(config Config, random *rand.Rand) *Seeder {
	config.AssistedBytes = maps.Collect(maps.All(config.AssistedBytes))
	s := &Seeder{
		config: config, random: random, seedQueue: newSeedQueue(config),
		recipients:   make(map[identity.MemberID]*recipient),
		seedCounts:   make(map[identity.MemberID]uint8),
		assist:       assistAccount{remainingEgress: math.MaxInt64},
		matched:      matchedAccount{earnedBytes: float64(config.UnspentMatchedBytes), earnedUntil: config.StartTime},
		excessRescue: rate.NewLimiter(1, 1),
		handover:     handover{lastRecipients: map[int]*recipient{}},
	}
	s.SetLimits(config.StartTime, config)
	for reason := range GrantReasonCount {
		s.queues[reason] = indexheap.New(func(left, right *recipient) bool {
			return cmp.Or(cmp.Compare(left.entries[reason].key, right.entries[reason].key), left.arrivalOrder-right.arrivalOrder) < 0
		}, func(r *recipient) *indexheap.Position { return &r.entries[reason].position })
	}
	return s
}

// SetLimits adopts the Rate, MemberCount, UsesEntrySwaps, Published, Deadline, AssistLimit, MatchedShare, OtherPackBytes, OriginCount and PriorityMembers of config.
// Its ShareStart and ShareEnd do not change the pieces of the first copy.
func (s *Seeder) SetLimits(now time.Time, config Config) {
	s.earnMatchedEgress(now)
	s.config.Rate, s.config.MemberCount, s.config.Published = config.Rate, config.MemberCount, config.Published
	s.config.UsesEntrySwaps = config.UsesEntrySwaps
	s.config.Deadline, s.config.AssistLimit, s.config.PriorityMembers = config.Deadline, config.AssistLimit, config.PriorityMembers
	s.config.ShareStart, s.config.ShareEnd = config.ShareStart, config.ShareEnd
	s.config.OriginCount, s.config.MatchedShare, s.config.OtherPackBytes = config.OriginCount, config.MatchedShare, config.OtherPackBytes
	s.fairQueue.setBudget(int64(float64(config.Rate) / s.config.computeShare())) // Members pass on the pieces of all origins.
}

// SetWithdrawn replaces the set of pieces that are never granted. It keeps pieces.
func (s *Seeder) SetWithdrawn(pieces *bitmap.Bitmap) {
	q := s.seedQueue
	previous := q.withdrawn
	q.withdrawn = pieces
	for piece := range pieces.All() {
		q.omitPiece(piece)
		q.omitted.Clear(piece)
	}
	for piece := range previous.All() {
		q.returnPiece(piece)
	}
}

// SetAbsentCount states how many removed members are probably still trading.
func (s *Seeder) SetAbsentCount(memberCount int) { s.absentCount = memberCount }

// SetSwarmLargeElsewhere states whether HasLargeSwarm holds at another origin, whose members then do not connect to this one.
func (s *Seeder) SetSwarmLargeElsewhere(isLarge bool) { s.isSwarmLargeElsewhere = isLarge }

// IsSeeding reports whether part of this origin's share of the pack has never been assigned.
func (s *Seeder) IsSeeding() bool { return s.seedQueue.unassigned.Count() > 0 }

// UnassignedCount returns the number of pieces of that share that have never been assigned.
func (s *Seeder) UnassignedCount() int { return s.seedQueue.unassigned.Count() }

// IsSwarmLarge reports whether an origin can seed and take availability samples
// with only the members that prefer it. In a smaller swarm it needs all of them.
func (s *Seeder) IsSwarmLarge() bool { return s.countActive() > samplePoolSize }

// HasLargeSwarm is IsSwarmLarge by this origin's members alone.
func (s *Seeder) HasLargeSwarm() bool { return len(s.present)+s.absentCount > samplePoolSize }

// ComputeQueueTime returns how long the budget takes to give one piece to every
// member that is empty or starved.
func (s *Seeder) ComputeQueueTime() time.Duration {
	return s.computeEmissionTime(s.queues[GrantBootstrap].Len() + s.queues[GrantRescue].Len())
}

// Update adds member if necessary and replaces its demand.
func (s *Seeder) Update(now time.Time, member identity.MemberID, demand Demand) {
	r := s.recipients[member]
	if r == nil {
		s.detectNewCohort(now, demand.IsEmpty || demand.IsBartering)
		r = &recipient{member: member, arrivalOrder: len(s.recipients), presentIndex: -1, hasBootstrapPiece: s.seedCounts[member] > 0}
		r.assistedCount = s.countEarlierAssist(member)
		r.unmatchedCount = int(s.config.UnmatchedBytes[member] / int64(s.config.PieceSize))
		s.recipients[member] = r
		s.fairQueue.recordArrival(now, len(s.recipients) < s.config.MemberCount)
	}
	if r.presentIndex < 0 {
		r.presentIndex, r.window = len(s.present), initialGrantWindow
		r.virtualStart = max(r.virtualStart, s.fairQueue.virtualTime)
		s.present = append(s.present, r)
		s.seedQueue.restoreOmitted(r.skipped)
	}
	if demand.UploadRate <= 0 {
		demand.UploadRate = r.lastUploadRate // A restarted member has not measured it yet.
	}
	r.lastUploadRate = demand.UploadRate
	s.fairQueue.replaceRate(r.demand.UploadRate, demand.UploadRate)
	demand.IsEmpty = demand.IsEmpty && len(r.outstanding) == 0
	if demand.IsEmpty && r.emptySince.IsZero() {
		r.emptySince = now
	}
	if demand.IsEmpty && demand.HasEarlierVersion {
		s.seedQueue.returnInheritedPieces(s.config.TablePieceCount)
	}
	s.limitLag(&demand)
	s.matched.reserveForDeadline(r, demand)
	s.replaceDemand(r, demand)
	s.assist.limitCommitment(r, demand.Shortfall)
	s.updateQueues(r)
}

// detectNewCohort starts another first copy when empty members arrive after everybody has left.
// After a correction that takes two, because one that returns alone is empty only until it has the
// file table. If it is new, an availability sample finds that out.
func (s *Seeder) detectNewCohort(now time.Time, isArrivalEmpty bool) {
	isAlone := s.isSwarmGone(now)
	startsCohort := isAlone && !s.config.IsCorrection || !isAlone && s.mayBeNewCohort
	s.mayBeNewCohort = isArrivalEmpty && isAlone && s.config.IsCorrection
	if isArrivalEmpty && startsCohort {
		s.seedQueue.restartSeeding(s.seedQueue.listedShare)
	}
	if isArrivalEmpty && (startsCohort || isAlone) {
		s.sample = availabilitySample{}
	}
}

// Remove records that member completed or disconnected. Its outstanding pieces
// are assigned again unless another member has received them.
func (s *Seeder) Remove(member identity.MemberID) {
	r := s.recipients[member]
	if r == nil || r.presentIndex < 0 {
		return
	}
	for _, piece := range r.outstanding {
		s.seedQueue.returnPiece(piece)
	}
	last := s.present[len(s.present)-1]
	s.present[r.presentIndex], last.presentIndex = last, r.presentIndex
	s.present = s.present[:len(s.present)-1]
	s.fairQueue.replaceRate(r.demand.UploadRate, 0)
	s.assist.limitCommitment(r, 0)
	s.matched.reserveForDeadline(r, Demand{})
	s.sample.isCurrent = false
	r.presentIndex, r.demand, r.credit, r.outstanding = -1, Demand{}, 0, nil
	s.updateQueues(r)
}

// Next returns the most urgent grant. If there is none, time alone can create
// one, so the caller should ask again after a while if HasDemand.
func (s *Seeder) Next(now time.Time) (Grant, bool) {
	s.seedQueue.retryUnreadable(now)
	s.dequeueUnaffordable(now)
	s.earnMatchedEgress(now)
	if grant, ok := s.grantHandover(now); ok {
		return grant, true
	}
	for reason := range GrantReasonCount {
		for r := s.queues[reason].Peek(); r != nil && s.admitGrant(now, r, reason); r = s.queues[reason].Peek() {
			piece, ok := s.selectPiece(now, r, reason)
			isRelayed := reason == GrantAssist && r.relayedCount > 0
			isMatched := ok && s.chargeGrant(now, r, reason)
			if ok {
				s.recordAssignment(now, piece, r)
				r.outstanding = append(r.outstanding, piece)
			}
			s.updateQueues(r)
			if ok {
				return Grant{Member: r.member, Piece: piece, Reason: reason, IsMatched: isMatched, IsRelayed: isRelayed, EndsDemand: r.credit == 0}, true
			}
		}
	}
	return s.grantStarterPiece(now)
}

// recordAssignment leaves piece in the first copy if r will not pass it on.
func (s *Seeder) recordAssignment(now time.Time, piece int, r *recipient) {
	if r.demand.NeedsOnlyTable {
		s.seedQueue.recordAssignment(now, piece, r.member)
	} else {
		s.seedQueue.markAssigned(now, piece, r.member)
	}
}

// HasDemand reports whether Next can return a grant without a further event.
func (s *Seeder) HasDemand() bool {
	hasPieces := s.seedQueue.hasPending() || len(s.seedQueue.unreadable) > 0
	return hasPieces && s.queues[GrantSeeding].Len() > 0 || s.queues[GrantRescue].Len()+s.queues[GrantAssist].Len()+s.queues[GrantMatched].Len() > 0
}

// RecordOutcome reports the outcome of a grant. It returns false if there is no such
// outstanding grant.
func (s *Seeder) RecordOutcome(now time.Time, member identity.MemberID, piece int, outcome GrantOutcome) bool {
	r := s.recipients[member]
	if r == nil {
		return false
	}
	index := slices.Index(r.outstanding, piece)
	if index < 0 {
		return false
	}
	r.outstanding = slices.Delete(r.outstanding, index, index+1)
	r.demand.Candidates = slices.DeleteFunc(r.demand.Candidates, func(candidate int) bool { return candidate == piece })
	s.seedQueue.lastAssignments[piece].time = now
	if outcome == GrantUnreadable {
		s.seedQueue.markUnreadable(now, piece)
		if r.hasBootstrapPiece && r.window == initialGrantWindow && r.demand.MissingCount == s.config.PieceCount {
			r.demand.IsEmpty, r.hasBootstrapPiece = true, false // It still waits for its bootstrap piece.
		}
	} else {
		isNew := s.seedQueue.delivered.Set(piece)
		if isNew && outcome == GrantDuplicate {
			s.handleUnexpectedDuplicate()
		}
		windowLimit := s.countPiecesIn(windowDuration) / len(s.present)
		r.window = max(min(r.window+1, windowLimit, maxGrantWindow), initialGrantWindow)
	}
	s.updateQueues(r)
	return true
}

// admitGrant reports whether r may be served now.
func (s *Seeder) admitGrant(now time.Time, r *recipient, reason GrantReason) bool {
	switch reason {
	case GrantSeeding:
		return s.seedQueue.hasPending() && s.fairQueue.isDue(now, r)
	case GrantRescue:
		return s.isWithinRescueShare(r) || s.excessRescue.TokensAt(now) >= 1
	case GrantAssist:
		return s.commitAssist(now, r)
	case GrantMatched:
		return s.admitMatched(now, r)
	default:
		return true
	}
}

// selectPiece chooses the piece and uses up that much of the demand of r. If no
// piece fits, it cancels the demand.
func (s *Seeder) selectPiece(now time.Time, r *recipient, reason GrantReason) (piece int, ok bool) {
	switch {
	case reason == GrantRescue && !s.canAffordRescue(r): // More members have become active since it was queued.
	case reason == GrantSeeding:
		piece, ok = s.selectSeedingPiece(r), true
		s.fairQueue.recordAssignment(r, s.config.PieceSize)
		if _, isOwing := s.findOwedPiece(r); r.credit == 0 && !isOwing {
			r.demand.IsEmpty, r.demand.IsStarved, r.demand.Candidates = false, false, nil
		}
	case r.demand.IsEmpty:
		if piece, ok = s.selectBootstrapPiece(); ok && !r.hasBootstrapPiece {
			s.scheduleStarterPieces(now, r)
		}
		r.demand.IsEmpty, r.demand.IsStarved, r.hasBootstrapPiece, r.credit = false, false, true, 0
	default:
		piece, ok = s.selectCandidate(r)
	}
	return piece, ok
}

// chargeGrant counts one piece for r against the limits of reason.
func (s *Seeder) chargeGrant(now time.Time, r *recipient, reason GrantReason) (isMatched bool) {
	isMatched = s.chargeUpload(r, reason)
	switch reason {
	case GrantRescue:
		s.chargeRescue(now, r, isMatched)
	case GrantAssist:
		s.assist.chargeGrant(r)
	case GrantMatched:
		s.chargeMatched(r)
	}
	return isMatched
}

// selectBootstrapPiece avoids the file table in a swarm that is trading: every partner has that, so it buys nothing.
// After a correction, the table is all that an empty member may lack.
func (s *Seeder) selectBootstrapPiece() (piece int, ok bool) {
	if !s.config.IsCorrection && s.countActive() > 1 {
		if piece, ok = s.seedQueue.selectAny(s.config.TablePieceCount); ok {
			return piece, true
		}
	}
	return s.seedQueue.selectAny(0)
}

// computeBootstrapOrder returns the time, in seconds from the start, at which the wait of r for its first piece has
// added bootstrapStretch to its stretch. By rate alone, the slowest would wait for as long as faster members arrive.
func (s *Seeder) computeBootstrapOrder(r *recipient) float64 {
	return r.emptySince.Sub(s.config.StartTime).Seconds() + bootstrapStretch*s.computeBoundSeconds(r)
}

// computeBoundSeconds returns the time that the uplink of r needs for the pack.
func (s *Seeder) computeBoundSeconds(r *recipient) float64 {
	return float64(s.config.PieceCount) * float64(s.config.PieceSize) / s.fairQueue.computeCreditedRate(r)
}

// updateQueues puts r in exactly the queues that it qualifies for.
func (s *Seeder) updateQueues(r *recipient) {
	isOpen := r.presentIndex >= 0 && len(r.outstanding) < r.window
	s.updateQueue(GrantBootstrap, r, isOpen && r.demand.IsEmpty && !r.hasBootstrapPiece, s.computeBootstrapOrder(r))
	seedingOrder := s.fairQueue.computeVirtualFinish(r, s.config.PieceSize)
	if _, needsTable := s.findTablePiece(r); needsTable { // Until then its swaps are of no use, and its turn can be far off.
		seedingOrder = 0
	}
	s.updateQueue(GrantSeeding, r, isOpen && !r.demand.NeedsOnlyTable, seedingOrder)
	s.updateQueue(GrantRescue, r, isOpen && s.needsRescue(r) && s.canAffordRescue(r), float64(r.rescuedCount))
	s.updateQueue(GrantAssist, r, isOpen && r.credit > 0 && (s.isWithinAssistLimit(r) || r.relayedCount > 0 && r.demand.Shortfall > 0), s.computeAssistOrder(r))
	s.updateQueue(GrantMatched, r, s.isMatchedQueued(r), s.computeMatchedOrder(r))
}

func (s *Seeder) updateQueue(reason GrantReason, r *recipient, isQueued bool, key float64) {
	if isQueued {
		r.entries[reason].key = key
		s.queues[reason].Put(r)
	} else {
		s.queues[reason].Remove(r)
	}
}

// countPiecesIn returns how many pieces the budget emits in duration.
func (s *Seeder) countPiecesIn(duration time.Duration) int {
	return int(duration.Seconds() * float64(s.config.Rate) / float64(s.config.PieceSize))
}

// computeEmissionTime returns how long the budget takes to emit pieceCount pieces.
func (s *Seeder) computeEmissionTime(pieceCount int) time.Duration {
	return time.Duration(float64(pieceCount) * float64(s.config.PieceSize) / float64(max(s.config.Rate, 1)) * float64(time.Second))
}
