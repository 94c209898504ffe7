package origin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"pollen/internal/identity"
	"pollen/internal/schedule"
	"pollen/internal/wire"
)

const (
	// defaultMaxSessions bounds memory and descriptors at any swarm size. Beyond it,
	// members are released and connect again when they have a need.
	defaultMaxSessions  = 4096
	maintenanceInterval = 250 * time.Millisecond
	surveyTimeout       = 450 * time.Millisecond
	absenceScanInterval = 10 * time.Second
	// A member must send a receipt within receiptTimeout plus the time that one
	// piece takes at minDownloadRate bytes per second.
	receiptTimeout  = 5 * time.Second
	minDownloadRate = 32 << 10
	// A released member counts as active until it should have finished, within these limits.
	minAbsence = time.Minute
	maxAbsence = 12 * time.Hour
	// maxRetryAfter bounds the wait of a member that is released with a need.
	maxRetryAfter = 15 * time.Minute
	// reconnectBytes is the origin's egress for a handshake, a status and a proof.
	reconnectBytes = 2000
)

// absenceList tracks the members that were released before they completed.
type absenceList struct {
	expiries map[identity.MemberID]time.Time
	lastScan time.Time
	// lastReturn is the latest time at which a member was told to connect again.
	lastReturn time.Time
}

// maintainSessions runs timeouts, the session limit and surveys until ctx is done.
func (d *distribution) maintainSessions(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var surveyDeadline time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		d.mutex.Lock()
		now := time.Now()
		d.dropStalledSessions(now)
		d.releaseExcessSessions(now)
		d.dealer.SetAbsentCount(d.absences.countActive(now))
		if now.After(surveyDeadline) {
			d.finishSurvey(now)
		}
		for _, member := range d.dealer.StartSurvey(now) {
			s := d.sessions[member]
			d.goroutines.Go(func() { s.sendControl(&wire.PackSurvey{}) })
			surveyDeadline = now.Add(surveyTimeout)
		}
		d.mutex.Unlock()
	}
}

// The methods of distribution below require its mutex.

func (d *distribution) finishSurvey(now time.Time) {
	if lostCount := d.dealer.FinishSurvey(now); lostCount > 0 {
		d.logger.Info("dealing lost pieces again", "pieces", lostCount)
	}
	d.wake.Notify()
}

func (d *distribution) dropStalledSessions(now time.Time) {
	timeout := receiptTimeout + time.Duration(d.header.PieceSize)*time.Second/minDownloadRate
	for _, s := range d.sessions {
		if len(s.unreceipted) > 0 && s.sendingCount == 0 && now.Sub(s.lastProgress) > timeout {
			d.dropSession(s)
		}
	}
}

func (d *distribution) releaseExcessSessions(now time.Time) {
	if len(d.sessions) <= d.maxSessions {
		return
	}
	for _, s := range chooseExcessSessions(slices.Collect(maps.Values(d.sessions)), d.maxSessions) {
		d.releaseSession(now, s)
	}
}

// chooseExcessSessions returns idle sessions and then those with a need, slowest
// first. Half of maxSessions is kept for the fastest idle members, which are the
// best recipients of the first copy and the best respondents of a survey.
func chooseExcessSessions(sessions []*session, maxSessions int) []*session {
	slices.SortFunc(sessions, func(left, right *session) int {
		return cmp.Compare(left.demand.UploadRate, right.demand.UploadRate)
	})
	var idle, waiting []*session
	for _, s := range sessions {
		switch {
		case s.sendingCount+len(s.unreceipted) > 0:
		case s.hasNeed:
			waiting = append(waiting, s)
		default:
			idle = append(idle, s)
		}
	}
	candidates := slices.Concat(idle[:max(len(idle)-maxSessions/2, 0)], waiting)
	return candidates[:min(len(candidates), len(sessions)-maxSessions)]
}

// releaseSession ends s. Members with a need are told to return one piece and one
// handshake apart, so the queue continues without connections at the budget's pace.
func (d *distribution) releaseSession(now time.Time, s *session) {
	var retryAfter time.Duration
	if s.hasNeed {
		// The first one returns when half of the sessions that wait have been served.
		firstReturn := time.Duration(d.maxSessions/4) * d.computePieceTime()
		spacing := time.Duration(d.header.PieceSize+reconnectBytes) * time.Second / time.Duration(d.budgetRate)
		retryAfter = min(max(d.absences.lastReturn.Sub(now), firstReturn)+spacing, maxRetryAfter)
		d.absences.lastReturn = now.Add(retryAfter)
	}
	uploadRate := cmp.Or(s.demand.UploadRate, schedule.AssumedUploadRate)
	tradingSeconds := float64(s.demand.MissingCount) * float64(d.header.PieceSize) / float64(uploadRate)
	tradingSeconds = min(max(tradingSeconds, minAbsence.Seconds()), maxAbsence.Seconds())
	d.absences.expiries[s.member] = now.Add(retryAfter + time.Duration(tradingSeconds)*time.Second)
	d.removeSession(s)
	d.goroutines.Go(func() {
		s.sendControl(&wire.PackRelease{RetryAfter: retryAfter})
		closeConnection(s.conn)
	})
}

func (a *absenceList) countActive(now time.Time) int {
	if now.Sub(a.lastScan) >= absenceScanInterval {
		maps.DeleteFunc(a.expiries, func(_ identity.MemberID, expiry time.Time) bool { return now.After(expiry) })
		a.lastScan = now
	}
	return len(a.expiries)
}
