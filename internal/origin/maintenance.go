package origin

import (
	"context"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/wire"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	sampleTimeout       = 450 * time.Millisecond
	// A member must send a receipt within receiptTimeout plus the time that one
	// piece takes at minDownloadRate bytes per second.
	receiptTimeout  = 5 * time.Second
	minDownloadRate = 32 << 10
	// A status takes statusBytes on the wire. It is repeated statusesPerCopy times while the budget could
	// send one copy, unless that takes over statusBudgetShare of the budget.
	statusBytes       = 110
	statusesPerCopy   = 16
	statusBudgetShare = 0.001
	minStatusInterval = time.Second
)

// maintainSessions runs timeouts, the session limit and availability samples until ctx is done.
func (d *distribution) maintainSessions(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var sampleDeadline time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		d.mutex.Lock()
		now := time.Now()
		d.applyTakedownsLocked(now)
		d.dropStalledSessionsLocked(now)
		d.releaseExcessSessionsLocked(now)
		d.superSeeder.SetAbsentCount(d.sessionLimit.CountAbsent(now))
		d.repeatStatusLocked(now)
		if now.After(sampleDeadline) {
			d.finishSampleLocked(now)
		}
		for _, member := range d.superSeeder.StartSample(now) {
			s := d.sessions[member]
			s.enqueueWrite(func() { s.sendMessages(budget.Control, &wire.PackHoldingsRequest{}) })
			sampleDeadline = now.Add(sampleTimeout)
		}
		d.mutex.Unlock()
	}
}

// repeatStatusLocked lets members that need nothing notice a partition, or the loss of this machine.
// A lone member could do nothing about it.
func (d *distribution) repeatStatusLocked(now time.Time) {
	isLone := len(d.sessions) < 2
	if now.Before(d.statusRepeatTime) || isLone && d.statusRepeatTime.IsZero() {
		return
	}
	budgetBytes := max(float64(len(d.sessions))*statusBytes/statusBudgetShare, float64(d.header.TotalSize)/statusesPerCopy)
	d.statusRepeatTime = now.Add(max(time.Duration(budgetBytes/float64(d.budgetRate)*float64(time.Second)), minStatusInterval))
	if isLone {
		d.statusRepeatTime = time.Time{}
	}
	repetition := &wire.PackStatus{RepeatDelay: d.computeRepeatDelayLocked(now), IsRepetition: true}
	for _, s := range d.sessions {
		s.enqueueWrite(func() { s.sendMessages(budget.Control, repetition) })
	}
}

func (d *distribution) computeRepeatDelayLocked(now time.Time) time.Duration {
	if d.statusRepeatTime.IsZero() {
		return 0
	}
	return max(d.statusRepeatTime.Sub(now), 0) + maintenanceInterval
}

func (d *distribution) finishSampleLocked(now time.Time) {
	formerCount := d.superSeeder.CountHandoverPieces()
	if lostCount := d.superSeeder.FinishSample(now); lostCount > 0 {
		d.logger.Info("assigning lost pieces again", "pieces", lostCount)
	}
	if addedCount := d.superSeeder.CountHandoverPieces() - formerCount; addedCount > 0 {
		d.logger.Info("handing over pieces that only finishing members hold", "pieces", addedCount)
	}
	d.wake.Notify()
}

func (d *distribution) dropStalledSessionsLocked(now time.Time) {
	timeout := receiptTimeout + time.Duration(d.header.PieceSize)*time.Second/minDownloadRate
	for _, s := range d.sessions {
		if len(s.unacknowledged) > 0 && s.sendingCount == 0 && now.Sub(s.lastProgress) > timeout {
			d.dropSessionLocked(s)
			d.sessionLimit.RecordStall(now, s.member)
		}
	}
}

func (d *distribution) releaseExcessSessionsLocked(now time.Time) {
	if !d.sessionLimit.IsExceeded(len(d.sessions)) {
		return
	}
	states := make([]superseed.SessionState, 0, len(d.sessions))
	for _, s := range d.sessions {
		states = append(states, superseed.SessionState{
			Member: s.member, UploadRate: s.demand.UploadRate, MissingCount: s.demand.MissingCount, ClaimRank: d.superSeeder.RankClaim(s.member),
			HasNeed: s.hasNeed, IsReceiving: s.sendingCount+len(s.unacknowledged) > 0,
		})
	}
	d.sessionLimit.SetMinRetryAfter(d.superSeeder.ComputeReturnDelay(d.superSeeder.CountOwnMembers()))
	for _, release := range d.sessionLimit.ReleaseExcess(now, states, d.budgetRate) {
		s := d.sessions[release.Member]
		d.removeSessionLocked(s)
		d.goroutines.Go(func() {
			d.log.recordAbsence(release.Member, release.AbsenceExpiry)
			s.waitForWrite(func() { s.sendMessages(budget.Control, &wire.PackRelease{RetryAfter: release.RetryAfter}) })
			closeConnection(s.conn)
		})
	}
}
