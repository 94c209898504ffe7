package superseed

import (
	"maps"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/identity"
)

const (
	// receivedAssistWeight is how much of the assist that a member has received counts as shortfall
	// in the order. It is below 1, so that a member whose estimate was too low is still completed.
	receivedAssistWeight = 0.25
	// Claims without a ticket get at most 1/unconfirmedDivisor of assist. They are false, or rest on
	// stated hours, or come from a member that has no coordinator.
	unconfirmedDivisor = 8
	// A ticket usually exceeds a true claim by less than 1/ticketErrorDivisor of the pack.
	ticketErrorDivisor = 50
	// assistPayloadShare is the part of an amount of egress that assist plans to use for payload.
	assistPayloadShare = 0.9

	// JoinBytes is the servers' egress for one member's handshakes and rate probe.
	JoinBytes = 30_000
	// ControlRate is their egress for its reports and introductions, in bytes per second.
	ControlRate = 1.5
)

// ComputeSpareEgress returns the payload that assist may take from egressBytes of all origins. It leaves one copy
// for rescue, the first pieces of unseenCount members, and everybody's control traffic for remainingTime.
func (c *Config) ComputeSpareEgress(egressBytes int64, unseenCount int, remainingTime time.Duration) int64 {
	pieceCount := c.PieceCount + unseenCount
	if c.UsesEntrySwaps { // JoinBytes covers a seed, because few of so many members send a probe.
		pieceCount = c.PieceCount
	}
	pieceBytes := float64(pieceCount) * float64(c.PieceSize)
	controlBytes := float64(unseenCount)*JoinBytes + float64(c.MemberCount)*ControlRate*remainingTime.Seconds()
	return int64(max((float64(egressBytes)-controlBytes)*assistPayloadShare-pieceBytes, 0))
}

func (s *Seeder) computeSpareEgress(now time.Time) int64 {
	return s.config.ComputeSpareEgress(s.assist.remainingEgress, max(s.config.MemberCount-len(s.recipients), 0), s.config.Deadline.Sub(now))
}

// assistAccount tracks deadline assist in pieces. A member's whole shortfall is
// committed before its first grant, so nothing is spent on a member that the
// remaining budget cannot bring to completion.
type assistAccount struct {
	spentCount     int
	committedCount int
	// unconfirmedCount is the part of both that is for claims without a ticket.
	unconfirmedCount int
	// remainingEgress is what the operator's total leaves, in bytes on the wire.
	remainingEgress int64
	otherBytes      int64 // see SetOtherAssist
	isPaused        bool
}

func (a *assistAccount) limitCommitment(r *recipient, pieceCount int) {
	a.setCommitment(r, max(min(r.assistCommitment, pieceCount), 0))
}

func (a *assistAccount) setCommitment(r *recipient, pieceCount int) {
	a.committedCount += pieceCount - r.assistCommitment
	if r.isCommitmentUnconfirmed {
		a.unconfirmedCount += pieceCount - r.assistCommitment
	}
	r.assistCommitment = pieceCount
}

func (a *assistAccount) chargeGrant(r *recipient) {
	if r.demand.Shortfall--; r.relayedCount > 0 {
		r.relayedCount--
		return
	}
	a.committedCount--
	r.assistCommitment--
	a.spentCount++
	r.assistedCount++
}

// SetRemainingEgress states how many more bytes all origins may send in total.
func (s *Seeder) SetRemainingEgress(byteCount int64) { s.assist.remainingEgress = byteCount }

// SetOtherAssist states how much of Config.AssistLimit other Seeders have spent.
func (s *Seeder) SetOtherAssist(byteCount int64) { s.assist.otherBytes = byteCount }

// SetAssistPaused keeps every claim waiting while isPaused.
func (s *Seeder) SetAssistPaused(isPaused bool) { s.assist.isPaused = isPaused }

// IsAssistPaused returns the last argument of SetAssistPaused.
func (s *Seeder) IsAssistPaused() bool { return s.assist.isPaused }

// LowerAssistLimit reduces Config.AssistLimit to at most byteCount.
func (s *Seeder) LowerAssistLimit(byteCount int64) {
	s.config.AssistLimit = min(s.config.AssistLimit, byteCount)
}

// ListAssistedBytes returns Config.AssistedBytes with all later assist, for the members that have had any.
func (s *Seeder) ListAssistedBytes() map[identity.MemberID]int64 {
	byteCounts := maps.Clone(s.config.AssistedBytes)
	for member, r := range s.recipients {
		if r.assistedCount > 0 {
			byteCounts[member] = int64(r.assistedCount) * int64(s.config.PieceSize)
		}
	}
	return byteCounts
}

// RaiseAssistedBytes takes a part of ListAssistedBytes of another origin, and returns what that has added for each member.
func (s *Seeder) RaiseAssistedBytes(byteCounts map[identity.MemberID]int64) (addedBytes map[identity.MemberID]int64) {
	addedBytes = map[identity.MemberID]int64{}
	for member, byteCount := range byteCounts {
		r, knownBytes := s.recipients[member], s.config.AssistedBytes[member]
		if r != nil {
			knownBytes = int64(r.assistedCount) * int64(s.config.PieceSize)
		}
		if byteCount <= knownBytes {
			continue
		}
		addedBytes[member], s.config.AssistedBytes[member] = byteCount-knownBytes, byteCount
		if r != nil {
			r.assistedCount = s.countEarlierAssist(member)
			s.assist.limitCommitment(r, 0)
			s.updateQueues(r)
		}
	}
	return addedBytes
}

// countEarlierAssist returns Config.AssistedBytes of member in pieces.
func (s *Seeder) countEarlierAssist(member identity.MemberID) int {
	return int(math.Ceil(float64(s.config.AssistedBytes[member]) / float64(s.config.PieceSize)))
}

func (s *Seeder) hasPriority(r *recipient) bool { return s.HasPriority(r.member) }

// HasPriority reports whether Config.PriorityMembers has member.
func (s *Seeder) HasPriority(member identity.MemberID) bool {
	_, isListed := slices.BinarySearch(s.config.PriorityMembers, member)
	return isListed
}

// isConfirmed reports whether the operator or an unused ticket supports the claim of r.
func (s *Seeder) isConfirmed(r *recipient) bool {
	return r.demand.ConfirmedShortfall > r.assistedCount || s.hasPriority(r)
}

func (s *Seeder) isWithinAssistLimit(r *recipient) bool {
	return r.demand.Shortfall > 0 && r.demand.Shortfall <= grants.ComputeMaxAssist(s.config.PieceCount, s.hasPriority(r))-r.assistedCount
}

// computeAssistOrder puts members with priority first. Within either class those with a commitment
// come first, and then the order of rankClaim.
func (s *Seeder) computeAssistOrder(r *recipient) float64 {
	if r.relayedCount > 0 {
		return -3 // below every other
	}
	order := s.rankClaim(r)
	if r.assistCommitment > 0 {
		order = -1 / float64(r.assistCommitment)
	}
	if r.demand.Shortfall > 0 && s.hasPriority(r) {
		return -1 - 1/(order+2) // The same order, below every other member's.
	}
	return order
}

// RankClaim returns the position of the member's Shortfall in the order of assist: the least is served first.
func (s *Seeder) RankClaim(member identity.MemberID) float64 {
	if r := s.recipients[member]; r != nil && r.demand.Shortfall > 0 {
		return max(s.computeAssistOrder(r), 0)
	}
	return 0
}

// rankClaim puts the smallest shortfall first, and unconfirmed claims last. Repeated small
// claims move a member back. So does a ticket for more than the claim, but by a bounded amount,
// because every ticket is too high after a correction or a coordinator's restart.
func (s *Seeder) rankClaim(r *recipient) float64 {
	rank := float64(r.demand.Shortfall) + receivedAssistWeight*float64(r.assistedCount)
	if !s.isConfirmed(r) {
		return rank + float64(s.config.PieceCount)
	}
	ticketRank := float64(r.demand.ConfirmedShortfall - s.config.PieceCount/ticketErrorDivisor)
	return min(max(rank, ticketRank), rank+float64(grants.ComputeMaxAssist(s.config.PieceCount, false)))
}

// commitAssist reports whether r has a commitment, and makes one if the plan covers its shortfall.
func (s *Seeder) commitAssist(now time.Time, r *recipient) bool {
	if s.assist.isPaused || !now.Before(s.config.Deadline) {
		return false
	}
	if r.relayedCount > 0 {
		return true
	}
	affordableCount, dueCount := s.planAssist(now)
	if s.hasPriority(r) {
		dueCount = affordableCount
	}
	if r.assistCommitment == 0 && s.assist.committedCount+r.demand.Shortfall <= dueCount {
		r.isCommitmentUnconfirmed = !s.isConfirmed(r)
		if s.isConfirmed(r) || s.assist.unconfirmedCount+r.demand.Shortfall <= (s.assist.spentCount+affordableCount)/unconfirmedDivisor {
			s.assist.setCommitment(r, r.demand.Shortfall)
		}
	}
	return r.assistCommitment > 0 && affordableCount > 0
}

// dequeueUnaffordable removes the members with priority whose shortfall cannot be covered, so that
// they do not block smaller ones. Their next demand queues them again.
func (s *Seeder) dequeueUnaffordable(now time.Time) {
	if s.assist.isPaused {
		return
	}
	queue := s.queues[GrantAssist]
	for r := queue.Peek(); r != nil && (s.hasPriority(r) || !now.Before(s.config.Deadline)) && !s.commitAssist(now, r); r = queue.Peek() {
		queue.Remove(r)
	}
}

// planAssist returns how many more pieces the limits and the budget cover up to the deadline, and
// how many of them may be committed by now. Spending late is cheaper, because more members have
// arrived and their shortfalls are known. So the limit is released along a convex curve, and ahead
// of it only as far as the budget could not send it later. journal/assist.md compares other plans.
func (s *Seeder) planAssist(now time.Time) (affordableCount, dueCount int) {
	config, spentCount := &s.config, s.assist.spentCount
	remainingTime, pieceSize := config.Deadline.Sub(now), int64(config.PieceSize)
	unspentCount := int(min((config.AssistLimit-s.assist.otherBytes)/pieceSize-int64(spentCount), s.computeSpareEgress(now)/pieceSize))
	budgetCount := s.countPiecesIn(remainingTime)
	affordableCount = min(unspentCount, budgetCount)

	target := grants.ComputeAssistTarget(config.Published, config.Deadline)
	elapsedShare := min(max(now.Sub(config.Published).Seconds(), 0)/max(target.Sub(config.Published), 1).Seconds(), 1)
	deferredCount := min(float64(spentCount+unspentCount)*(1-elapsedShare*elapsedShare*elapsedShare), float64(budgetCount)*assistPayloadShare)
	return affordableCount, min(unspentCount-int(deferredCount), affordableCount)
}
