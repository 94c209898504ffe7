package demand

import (
	"cmp"
	"math"
	"time"

	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	// The fast and the slow plan start after linkPlanDelay and last their durations, all in units of the time that the link needs.
	linkPlanDelay, fastPlanDuration, slowPlanDuration = 0.3, 1.25, 2.3
	// The deadline's plan leaves out these shares of the time that the link does not need, at its start and its end.
	deadlineDelayShare, deadlineMarginShare = 0.15, 0.25
	// Swaps that use more than maxSwapUtilization of the uplink leave too little for matched rescue.
	maxSwapUtilization = 0.75
	// An uplink can be faster than its measurement by rateErrorFactor.
	rateErrorFactor = 1.1
	// minLinkPlanDelay keeps the search for partners in a short job from counting as lag.
	minLinkPlanDelay = 30 * time.Second
	// minLatePlanDelay replaces it for a member that gets its first piece after the first copy, unless its link needs less than that.
	// Such a member finds the others trading, and their uplinks may never fill its own (journal/late-members.md).
	minLatePlanDelay = 3 * time.Second
	// The fast and the slow plan apply if matched rescue could send the pack to 1/linkPlanAudienceDivisor of the members.
	// In a larger audience they would spend the whole limit and hardly change anybody's time.
	linkPlanAudienceDivisor = 100
	// The uplink counts as idle after 1/idleTimeDivisor of the time from publication to the deadline without a swap, at most maxIdleTime.
	idleTimeDivisor, maxIdleTime = 64, 10 * time.Minute
	// A smaller lag than minLag is not worth a demand, unless it is all that is missing.
	minLag = 8
	// An observation advances the plans by at most maxPlanStep, or 1/maxPlanStepDivisor of the
	// time from publication to the deadline. After a longer gap the member was not running.
	maxPlanStep, maxPlanStepDivisor = 10 * time.Second, 1000
)

// Lag is how many pieces a member is behind the plans of its LagMeter.
type Lag struct {
	// PieceCount is the largest, SlowCount that of the slow plan and DeadlineCount that for the deadline.
	PieceCount, SlowCount, DeadlineCount int
	// IsAtRisk reports that swaps at their recent rate would miss the deadline.
	IsAtRisk bool
}

// LagMeter finds out whether barter serves a member. It compares the missing pieces with three plans, which
// start with the member's first piece and decrease at a steady rate: one ends before the deadline, and two
// within twice and three times the time that the member's link needs. The zero value is ready.
type LagMeter struct {
	lastObservation time.Time
	// onlineTime is the time since the start, without gaps.
	onlineTime            time.Duration
	startCount, lastCount int // missing pieces
	// These are the pieces that each plan leaves missing.
	fastCount, slowCount, deadlineCount float64
	// idleSeconds grows while swaps use less than maxSwapUtilization of the uplink, and shrinks while they use more.
	idleSeconds  float64
	swappedCount int
	// isLate is set if the first copy ended before the member had a piece.
	isLate bool
}

// MeasureLag advances the plans to now. budgetRate is that of all origins, in bytes per second. It
// returns no lag for a member whose own link is known to be too slow for the deadline.
func (m *LagMeter) MeasureLag(now time.Time, header *manifest.Header, progress Progress, budgetRate float64) (lag Lag) {
	missingCount := header.PieceCount() - progress.HeldCount
	if progress.HeldCount == 0 || progress.MatchedShare == 0 {
		*m = LagMeter{isLate: progress.IsFirstCopyOver && !progress.HasDeltaBase}
		return Lag{}
	}
	duration := header.Deadline.Sub(header.Published)
	elapsed := min(max(now.Sub(cmp.Or(m.lastObservation, now)), 0), max(maxPlanStep, duration/maxPlanStepDivisor))
	addedCount := max(missingCount-m.lastCount, 0) // At the start, and when the member loses pieces or selects more.
	m.startCount += addedCount
	m.fastCount, m.slowCount, m.deadlineCount = m.fastCount+float64(addedCount), m.slowCount+float64(addedCount), m.deadlineCount+float64(addedCount)
	m.lastObservation, m.lastCount, m.onlineTime = now, missingCount, m.onlineTime+elapsed

	linkRate := float64(cmp.Or(progress.UploadRate, wire.AssumedUploadRate))
	boundSeconds := float64(m.startCount) * float64(header.PieceSize) / min(linkRate, budgetRate)
	timeLeft := progress.Schedule.ComputeOnlineTime(now, header.Deadline)
	if !progress.IsViewer { // Its swaps are slow because of the stream, which would hold back an upload to an origin too.
		m.advanceLinkPlans(elapsed, boundSeconds)
	}
	m.advanceDeadlinePlan(elapsed, boundSeconds, timeLeft, header)
	isIdle := m.detectIdleUplink(elapsed, min(duration/idleTimeDivisor, maxIdleTime), progress.HeldCount-progress.GrantedCount, float64(header.PieceSize)/linkRate)
	isRateOpen := progress.UploadRate == 0 || progress.MayUploadFaster && isIdle
	isLinkTooSlow := float64(missingCount)*float64(header.PieceSize) > rateErrorFactor*linkRate*timeLeft.Seconds()
	if timeLeft <= 0 || isLinkTooSlow && !isRateOpen {
		return Lag{}
	}
	if progress.IsEdition && progress.PartnerCount > 0 { // Its slow members would cost the origin a copy of the full pack (journal/smaller-edition.md).
		return Lag{}
	}
	if isIdle {
		lag.DeadlineCount = computeLag(progress, missingCount, m.deadlineCount)
	}
	isAudienceSmall := progress.MatchedShare*budgetRate*duration.Seconds()*linkPlanAudienceDivisor >= float64(progress.MemberCount)*float64(header.TotalSize)
	if isAudienceSmall && !progress.IsEdition {
		lag.PieceCount, lag.SlowCount = computeLag(progress, missingCount, m.fastCount), computeLag(progress, missingCount, m.slowCount)
	}
	lag.PieceCount = max(lag.PieceCount, lag.DeadlineCount)
	lag.IsAtRisk = lag.PieceCount > 0 && progress.SwapRate.BytesPerSecond*timeLeft.Seconds() < float64(missingCount)*float64(header.PieceSize)
	return lag
}

// detectIdleUplink tells a member that lacks partners from one whose uplink is too slow, or that was offline.
// pieceSeconds is the time that the uplink takes for one piece.
func (m *LagMeter) detectIdleUplink(elapsed, threshold time.Duration, swappedCount int, pieceSeconds float64) bool {
	m.idleSeconds += elapsed.Seconds() - float64(max(swappedCount-m.swappedCount, 0))*pieceSeconds/maxSwapUtilization
	m.idleSeconds, m.swappedCount = min(max(m.idleSeconds, 0), 2*threshold.Seconds()), swappedCount
	return m.idleSeconds > threshold.Seconds()
}

func (m *LagMeter) advanceLinkPlans(elapsed time.Duration, boundSeconds float64) {
	minDelay := minLinkPlanDelay
	if m.isLate && boundSeconds > minLatePlanDelay.Seconds() {
		minDelay = minLatePlanDelay
	}
	if m.onlineTime.Seconds() > max(linkPlanDelay*boundSeconds, minDelay.Seconds()) && boundSeconds > 0 {
		pieceCount := float64(m.startCount) * elapsed.Seconds() / boundSeconds
		m.fastCount, m.slowCount = max(m.fastCount-pieceCount/fastPlanDuration, 0), max(m.slowCount-pieceCount/slowPlanDuration, 0)
	}
}

// advanceDeadlinePlan divides the time that the link does not need into a delay, the plan and a margin.
func (m *LagMeter) advanceDeadlinePlan(elapsed time.Duration, boundSeconds float64, timeLeft time.Duration, header *manifest.Header) {
	slackSeconds := max((m.onlineTime+timeLeft).Seconds()-boundSeconds, 0)
	if m.onlineTime.Seconds() > deadlineDelayShare*slackSeconds && elapsed > 0 {
		margin := max(deadlineMarginShare*slackSeconds, header.Deadline.Sub(grants.ComputeAssistTarget(header.Published, header.Deadline)).Seconds())
		planSeconds := max(timeLeft.Seconds()-margin, 0)
		m.deadlineCount *= planSeconds / (planSeconds + elapsed.Seconds())
	}
}

func computeLag(progress Progress, missingCount int, plannedCount float64) int {
	lag := missingCount - int(math.Ceil(plannedCount))
	if lag < min(minLag, missingCount) {
		return 0
	}
	return min(lag, cmp.Or(progress.MissingCount, missingCount)) // See AreSwapsOverdue.
}
