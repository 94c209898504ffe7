package superseed

import (
	"time"

	"pollen/internal/protocol/identity"
)

// A matched piece is one for which the member has first uploaded as many bytes to the origin. That upload
// is the only evidence that an origin can verify, and it costs what a swap would. journal/matched-rescue.md
// compares the alternatives.
const (
	// Among more than smallSwarmSize members, rescue is matched once a member has had 1/unmatchedDivisor
	// of the pack for nothing. With assist that makes a fifth.
	unmatchedDivisor = 10
	// A member reserves at most maxReserveFactor times what it has matched, so that a false claim alone delays nobody.
	maxReserveFactor = 8
	// The egress for a matched piece, with headers, its proof and the acknowledgements of the upload.
	matchedEgressFactor, matchedEgressOverhead = 1.09, 1000
)

// matchedAccount limits GrantMatched to Config.MatchedShare of the budget since Config.StartTime. Each process
// starts with an empty one, so no restart, lost disk or replacement of an origin can raise the sum of all of them.
type matchedAccount struct {
	// All in bytes on the wire.
	earnedBytes, spentBytes, otherBytes float64
	earnedUntil                         time.Time
	// reservedCount sums MissingCount over the members that have had a DeadlineLag.
	reservedCount int
}

// matchedState is the part of a recipient that outlives its demands.
type matchedState struct {
	// uploadBalance is the bytes that it has uploaded and that no piece has used yet.
	uploadBalance int64
	// unmatchedCount counts its pieces of the first copy and of rescue that no upload has matched.
	unmatchedCount int
	matchedCount   int // pieces of GrantMatched
	reservedCount  int // its part of matchedAccount.reservedCount
}

// ComputeMatchedEgress returns the bytes on the wire that one matched piece of pieceSize bytes costs.
func ComputeMatchedEgress(pieceSize int) float64 {
	return matchedEgressFactor*float64(pieceSize) + matchedEgressOverhead
}

// SetOtherMatched states the egress that other Seeders have spent on GrantMatched since Config.StartTime.
func (s *Seeder) SetOtherMatched(byteCount int64) { s.matched.otherBytes = float64(byteCount) }

// ComputeUnspentMatched returns Config.UnspentMatchedBytes for the Seeder that replaces this one.
func (s *Seeder) ComputeUnspentMatched(now time.Time) int64 {
	s.earnMatchedEgress(now)
	return int64(s.matched.earnedBytes - s.matched.spentBytes - s.matched.otherBytes)
}

// RecordUpload records that member has uploaded byteCount bytes to this origin.
func (s *Seeder) RecordUpload(member identity.MemberID, byteCount int) {
	if r := s.recipients[member]; r != nil {
		r.uploadBalance += int64(byteCount)
		s.updateQueues(r)
	}
}

// ComputeUploadDue returns the bytes that member has yet to upload for the rest of its demand.
func (s *Seeder) ComputeUploadDue(now time.Time, member identity.MemberID) int64 {
	r := s.recipients[member]
	s.earnMatchedEgress(now)
	if r == nil || s.expectsAssist(now, r) {
		return 0
	}
	pieceCount := 0
	if s.needsRescue(r) {
		pieceCount = max(r.credit, 1) - s.countUnmatchedRoom(r)
	}
	if s.isMatchedOpen(now) {
		pieceCount = max(pieceCount, min(r.credit, r.demand.Lag))
	}
	return max(int64(pieceCount)*int64(s.config.PieceSize)-r.uploadBalance, 0)
}

// expectsAssist reports whether assist will complete r, which an upload over a slow link would only delay.
func (s *Seeder) expectsAssist(now time.Time, r *recipient) bool {
	if r.assistCommitment == 0 && !s.hasPriority(r) || !now.Before(s.config.Deadline) {
		return false
	}
	affordableCount, _ := s.planAssist(now)
	return r.assistCommitment > 0 && affordableCount > 0 || s.assist.committedCount+r.demand.MissingCount <= affordableCount
}

func (s *Seeder) hasMatchedPiece(r *recipient) bool {
	return r.uploadBalance >= int64(s.config.PieceSize)
}

func (s *Seeder) canAffordRescue(r *recipient) bool {
	return s.hasMatchedPiece(r) || s.countUnmatchedRoom(r) > 0
}

// countUnmatchedRoom returns how many more pieces of rescue r gets without an upload. Each origin has
// an equal part of that, which no change of the shares renews. In a small swarm the first copy alone gives each member more than a fifth. Just after
// a restart, a swarm only looks small.
func (s *Seeder) countUnmatchedRoom(r *recipient) int {
	if s.hasPriority(r) { // The operator vouches for it.
		return s.config.PieceCount
	}
	limit := s.config.PieceCount / unmatchedDivisor / max(s.config.OriginCount, 1)
	room := max(limit, 1) - r.unmatchedCount
	if s.countActive() <= smallSwarmSize && (s.isReconnectPeriodOver(s.matched.earnedUntil) || s.config.MemberCount <= smallSwarmSize) {
		room = max(room, s.countRescueShareRoom(r))
	}
	return max(room, 0)
}

// chargeUpload uses up the upload for one piece, unless the piece is given for nothing.
func (s *Seeder) chargeUpload(r *recipient, reason GrantReason) (isMatched bool) {
	isMatched = reason == GrantMatched || reason == GrantRescue && s.countUnmatchedRoom(r) == 0
	if isMatched {
		r.uploadBalance -= int64(s.config.PieceSize)
	} else if (Grant{Reason: reason}).IsUnmatched() {
		r.unmatchedCount++
	}
	return isMatched
}

// reserveForDeadline keeps the earned egress from members that are only slow while r may need it.
func (a *matchedAccount) reserveForDeadline(r *recipient, demand Demand) {
	pieceCount := 0
	if demand.DeadlineLag > 0 || r.reservedCount > 0 {
		pieceCount = min(demand.MissingCount, maxReserveFactor*r.matchedCount)
	}
	a.reservedCount += pieceCount - r.reservedCount
	r.reservedCount = pieceCount
}

// computeMatchedOrder follows the order of the plans. Members at risk go before the other slow ones, because they
// need those pieces anyway. In each class the smallest lag goes first, so a limit that is too low for all completes those that need least, instead of nobody.
func (s *Seeder) computeMatchedOrder(r *recipient) float64 {
	switch {
	case r.demand.DeadlineLag > 0:
		return float64(r.demand.DeadlineLag)
	case r.demand.SlowLag > 0 && r.demand.IsAtRisk:
		return float64(s.config.PieceCount + r.demand.SlowLag)
	case r.demand.SlowLag > 0:
		return float64(2*s.config.PieceCount + r.demand.SlowLag)
	default:
		return float64(3*s.config.PieceCount + r.demand.Lag)
	}
}

// isMatchedQueued allows a window that keeps up with the member's upload, which its receipts wait behind.
func (s *Seeder) isMatchedQueued(r *recipient) bool {
	window := int(min(windowDuration.Seconds()*float64(r.demand.UploadRate)/float64(s.config.PieceSize), maxGrantWindow))
	return r.credit > 0 && r.demand.Lag > 0 && s.hasMatchedPiece(r) && len(r.outstanding) < max(r.window, window)
}

// isMatchedOpen reports whether the deadline and the operator's total allow GrantMatched. That takes
// at most Config.MatchedShare of what the total leaves beyond the needs of every pack and member.
func (s *Seeder) isMatchedOpen(now time.Time) bool {
	config := &s.config
	if config.MatchedShare == 0 || !now.Before(config.Deadline) {
		return false
	}
	spareBytes := config.computeShare() * float64(s.computeSpareEgress(now)-config.OtherPackBytes)
	spentBytes := s.matched.spentBytes + s.matched.otherBytes
	return spentBytes < config.MatchedShare*(spentBytes+spareBytes)
}

// earnMatchedEgress must precede a change of the limits.
func (s *Seeder) earnMatchedEgress(now time.Time) {
	a := &s.matched
	if now.After(a.earnedUntil) {
		duration := max(min(now.Sub(a.earnedUntil), s.config.Deadline.Sub(a.earnedUntil)), 0)
		a.earnedBytes += s.config.MatchedShare * float64(s.config.Rate) * duration.Seconds()
		a.earnedUntil = now
	}
}

func (s *Seeder) admitMatched(now time.Time, r *recipient) bool {
	a, pieceCount := &s.matched, 1
	if r.demand.DeadlineLag <= 0 {
		pieceCount += a.reservedCount
	}
	return s.isMatchedOpen(now) && a.spentBytes+a.otherBytes+float64(pieceCount)*ComputeMatchedEgress(s.config.PieceSize) <= a.earnedBytes
}

// chargeMatched ends the demand with its lag, so that the member can state a new one.
func (s *Seeder) chargeMatched(r *recipient) {
	s.matched.spentBytes += ComputeMatchedEgress(s.config.PieceSize)
	r.matchedCount++
	r.demand.DeadlineLag--
	r.demand.SlowLag--
	if r.demand.Lag--; r.demand.Lag <= 0 {
		r.endDemand()
	}
}

// limitLag bounds the counts of demand, which come from the network.
func (s *Seeder) limitLag(demand *Demand) {
	demand.MissingCount = min(max(demand.MissingCount, 0), s.config.PieceCount)
	demand.Lag = min(max(demand.Lag, 0), demand.MissingCount)
	demand.SlowLag, demand.DeadlineLag = min(max(demand.SlowLag, 0), demand.Lag), min(max(demand.DeadlineLag, 0), demand.Lag)
}
