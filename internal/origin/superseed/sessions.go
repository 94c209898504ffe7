package superseed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	// DefaultMaxSessions bounds an origin's memory and descriptors at any swarm size.
	DefaultMaxSessions = 4096
	// ReconnectBytes is the origin's egress for a handshake, a status and a proof.
	ReconnectBytes = 2000

	absenceScanInterval = 10 * time.Second
	// A released member counts as active until it should have finished, within these limits.
	// In a shorter job, minAbsence is how long the last member is rescued at the reduced rate.
	minAbsence = 30 * time.Second
	maxAbsence = 12 * time.Hour
	// maxRetryAfter bounds the wait of a member that is released with a need.
	maxRetryAfter = 15 * time.Minute
)

// SessionState describes one member's connection to an origin.
type SessionState struct {
	Member identity.MemberID
	// UploadRate and MissingCount are those of the member's latest Demand.
	UploadRate   int64
	MissingCount int
	// ClaimRank is the result of Seeder.RankClaim.
	ClaimRank float64
	// HasNeed is set until that Demand is used up, and IsReceiving while a grant is outstanding.
	HasNeed, IsReceiving bool
}

// SessionRelease ends a member's session. It connects again when it has a need,
// and not before RetryAfter.
type SessionRelease struct {
	Member     identity.MemberID
	RetryAfter time.Duration
	// AbsenceExpiry is until when it counts as active without a session.
	AbsenceExpiry time.Time
}

// SessionLimit decides which members an origin with too many sessions releases,
// and tracks them while they are absent.
type SessionLimit struct {
	maxSessions, pieceSize int

	absenceExpiries map[identity.MemberID]time.Time
	lastScan        time.Time
	// lastReturn is the latest time at which a member was told to connect again.
	lastReturn    time.Time
	minRetryAfter time.Duration
}

// NewSessionLimit returns a limit of maxSessions for a pack with pieces of pieceSize bytes.
func NewSessionLimit(maxSessions, pieceSize int) *SessionLimit {
	return &SessionLimit{maxSessions: maxSessions, pieceSize: pieceSize, absenceExpiries: map[identity.MemberID]time.Time{}}
}

// RestoreAbsences adopts the AbsenceExpiry of each member that an earlier process released.
func (l *SessionLimit) RestoreAbsences(now time.Time, expiries map[identity.MemberID]time.Time) {
	for member, expiry := range expiries {
		l.absenceExpiries[member] = now.Add(min(expiry.Sub(now), maxRetryAfter+maxAbsence)) // The clock may have been set back.
	}
}

// SetMinRetryAfter sets the RetryAfter of every release to the result of Seeder.ComputeReturnDelay, unless that is zero.
func (l *SessionLimit) SetMinRetryAfter(delay time.Duration) { l.minRetryAfter = delay }

// IsExceeded reports whether sessionCount is above the limit.
func (l *SessionLimit) IsExceeded(sessionCount int) bool { return sessionCount > l.maxSessions }

// ReleaseExcess returns the sessions to end, and reorders sessions. budgetRate is
// this origin's, in bytes per second.
func (l *SessionLimit) ReleaseExcess(now time.Time, sessions []SessionState, budgetRate int64) (releases []SessionRelease) {
	for _, session := range l.chooseExcess(sessions) {
		release := SessionRelease{Member: session.Member, RetryAfter: l.minRetryAfter}
		if session.HasNeed && l.minRetryAfter == 0 {
			release.RetryAfter = l.scheduleReturn(now, budgetRate)
		}
		uploadRate := cmp.Or(session.UploadRate, wire.AssumedUploadRate)
		tradingSeconds := float64(session.MissingCount) * float64(l.pieceSize) / float64(uploadRate)
		release.AbsenceExpiry = now.Add(release.RetryAfter + max(minAbsence, time.Duration(min(tradingSeconds, maxAbsence.Seconds())*float64(time.Second))))
		l.absenceExpiries[session.Member] = release.AbsenceExpiry
		releases = append(releases, release)
	}
	return releases
}

// chooseExcess returns idle sessions and then those with a need, slowest first.
// Half of maxSessions is kept for the fastest idle members, which are the best
// recipients in initial seeding and the best respondents of an availability sample.
func (l *SessionLimit) chooseExcess(sessions []SessionState) []SessionState {
	slices.SortFunc(sessions, func(left, right SessionState) int { return cmp.Compare(left.UploadRate, right.UploadRate) })
	var idle, waiting []SessionState
	for _, session := range sessions {
		switch {
		case session.IsReceiving:
		case session.HasNeed:
			waiting = append(waiting, session)
		default:
			idle = append(idle, session)
		}
	}
	slices.SortStableFunc(waiting, func(left, right SessionState) int { return cmp.Compare(right.ClaimRank, left.ClaimRank) })
	slower := idle[:max(len(idle)-l.maxSessions/2, 0)]
	if l.minRetryAfter > 0 {
		// With entry swaps, only connected members get the first copy. The fastest soon hold every piece so far, and then
		// swap new ones with each other alone. A sample of the rest lacks pieces that any member can give.
		slices.SortFunc(slower, func(left, right SessionState) int {
			return cmp.Compare(hashMember(left.Member), hashMember(right.Member))
		})
	}
	candidates := slices.Concat(slower, waiting)
	return candidates[:min(len(candidates), max(len(sessions)-l.maxSessions, 0))]
}

// hashMember is Fibonacci hashing.
func hashMember(member identity.MemberID) uint32 { return uint32(member) * 0x9e3779b9 }

// scheduleReturn spaces the returns by one piece and one handshake, so the queue
// continues without connections at the budget's pace.
func (l *SessionLimit) scheduleReturn(now time.Time, budgetRate int64) (retryAfter time.Duration) {
	pieceTime := time.Duration(l.pieceSize) * time.Second / time.Duration(budgetRate)
	spacing := time.Duration(l.pieceSize+ReconnectBytes) * time.Second / time.Duration(budgetRate)
	// The first one returns when half of the sessions that wait have been served.
	firstReturn := time.Duration(l.maxSessions/4) * pieceTime
	retryAfter = min(max(l.ComputeQueueTime(now), firstReturn)+spacing, maxRetryAfter)
	l.lastReturn = now.Add(retryAfter)
	return retryAfter
}

// ComputeQueueTime returns the time until the last member released with a need returns.
func (l *SessionLimit) ComputeQueueTime(now time.Time) time.Duration {
	return max(l.lastReturn.Sub(now), 0)
}

// RecordStall records that member's session was ended for a late receipt. It is more often overloaded than gone, and still has
// its pieces. Unless it counted as active, a sample of the others would look full, and all of those pieces would be sent again.
func (l *SessionLimit) RecordStall(now time.Time, member identity.MemberID) {
	l.absenceExpiries[member] = now.Add(minAbsence)
}

// RecordConnection records that member is no longer absent.
func (l *SessionLimit) RecordConnection(member identity.MemberID) { delete(l.absenceExpiries, member) }

// CountAbsent returns the number of released members that are probably still trading.
func (l *SessionLimit) CountAbsent(now time.Time) int {
	if now.Sub(l.lastScan) >= absenceScanInterval {
		maps.DeleteFunc(l.absenceExpiries, func(_ identity.MemberID, expiry time.Time) bool { return now.After(expiry) })
		l.lastScan = now
	}
	return len(l.absenceExpiries)
}
