package trade

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// idleInterval separates the rounds of an engine without swarms.
const idleInterval = time.Minute

// The process is overloaded while its last timerDelaySmoothing timers were on average overloadTimerDelay late.
const (
	overloadTimerDelay  = 10 * time.Millisecond
	timerDelaySmoothing = 8
)

// Run applies events, runs rounds and connects to partners until ctx is done. It
// returns once the sessions that it opened have ended.
func (e *Engine) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { e.runCommitter(ctx) })
	timer := time.NewTimer(idleInterval)
	defer timer.Stop()
	for dueTime := time.Now(); ctx.Err() == nil; {
		now := time.Now()
		minInterval, maxInterval := e.runRound(ctx, &tasks, now, dueTime)
		e.roundEnded.Notify()
		dueTime = now.Add(max(minInterval, maxInterval))
		e.applyEventsUntil(ctx, timer, now.Add(minInterval), e.swarmAdded)
		e.recordTimerDelay(time.Since(now) - minInterval)
		e.applyEventsUntil(ctx, timer, dueTime, e.wake)
	}
}

// recordTimerDelay adds the lateness of one timer to the mean. Only Run calls it.
func (e *Engine) recordTimerDelay(delay time.Duration) {
	sample := min(max(delay, 0), timerDelaySmoothing*overloadTimerDelay/2) // One pause is no overload.
	e.timerDelay.Add((int64(sample) - e.timerDelay.Load()) / timerDelaySmoothing)
}

// IsOverloaded reports whether the process waits for the CPU. It never blocks.
func (e *Engine) IsOverloaded() bool { return time.Duration(e.timerDelay.Load()) > overloadTimerDelay }

// applyEventsUntil applies submitted events until deadline or a notification of wake.
func (e *Engine) applyEventsUntil(ctx context.Context, timer *time.Timer, deadline time.Time, wake wait.Signal) {
	timer.Reset(time.Until(deadline))
	for {
		select {
		case <-e.eventSubmitted:
			e.applyEvents()
			continue
		case <-ctx.Done():
		case <-timer.C:
		case <-wake:
		}
		return
	}
}

// runRound makes the decisions of one round, which was due at dueTime, and returns the
// shortest and the longest time until the next. It does no I/O.
func (e *Engine) runRound(ctx context.Context, dials *sync.WaitGroup, now, dueTime time.Time) (minInterval, maxInterval time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.roundTime, maxInterval = now, idleInterval
	e.stopStaleSessionsLocked()
	sessions := e.listOpenSessionsLocked()
	for _, s := range sessions {
		s.updateStatsLocked()
	}
	for _, content := range slices.Sorted(maps.Keys(e.swarms)) {
		swarm := e.swarms[content]
		swarm.config = swarm.PlanRound(now)
		e.fillFreeSlotsLocked(ctx, dials, swarm)
		maxInterval = min(maxInterval, swarm.config.PollInterval)
		if minInterval == 0 || swarm.config.RoundInterval < minInterval {
			minInterval = swarm.config.RoundInterval
		}
	}
	// In a fixed order, the same partner would always get the first pick.
	e.config.Random.Shuffle(len(sessions), func(i, j int) { sessions[i], sessions[j] = sessions[j], sessions[i] })
	for _, s := range sessions {
		s.discountLocalDelayLocked(now, dueTime)
		s.runRoundLocked(now)
		if s.retryAt.After(now) {
			maxInterval = min(maxInterval, s.retryAt.Sub(now))
		}
	}
	return minInterval, maxInterval
}

// runRoundLocked decides whether the session continues, and queues its messages.
func (s *session) runRoundLocked(now time.Time) {
	if s.swaps.TryAbandon() {
		s.stopLocked(ErrPieceLost)
		return
	}
	if s.partner != nil && s.stats.OpenCount == 0 {
		s.lastProgress = now // No download is outstanding, so the partner cannot stall.
	}
	if s.partner != nil && (s.swarm.isDraining || s.partner.ShouldDrain(now) || s.shouldYieldLocked(now)) {
		s.startDrainLocked()
	}
	switch {
	case s.partner == nil:
	case s.mayHaveLostPieces && s.swaps.Resending(): // If a piece turns out to be lost, new swaps would enlarge the write-off.
	case s.isUneven && s.stats.IsInbound:
		s.answerUnevenSwapLocked(now)
	case s.isUneven:
		s.offerUnevenSwapLocked(now)
	default:
		s.requestPiecesLocked(now)
	}
	s.swaps.RejectOffers()
	if s.partner == nil {
		s.swaps.QueueClose()
	}
	s.announceHoldingsLocked()
}

// announceHoldingsLocked queues the holdings update. While the session has blocks to
// send, the update shares a packet with the next one.
func (s *session) announceHoldingsLocked() {
	if s.partner == nil {
		return
	}
	data := s.partner.Announce()
	if data != nil {
		s.enqueueMessagesLocked(&wire.Holdings{Data: data})
	}
	if len(s.outbox) > 0 && !s.swaps.Sending() {
		s.sendable.Notify()
	}
}

// requestPiecesLocked answers the partner's requests, then makes new ones, for as long
// as the swarm picks pieces.
func (s *session) requestPiecesLocked(now time.Time) {
	if partner, ok := s.partner.(BarteringPartner); ok && partner.IsBartering() {
		s.requestFragmentLocked(now, partner)
		return
	}
	for s.swaps.CanRequest() {
		offer, isAnswer := s.swaps.Offer()
		if isAnswer && !s.swarm.Holds(offer) || !isAnswer && now.Before(s.retryAt) {
			return
		}
		piece, ok := s.partner.Pick(now, isAnswer)
		if !ok {
			return
		}
		requested, isAgreed := s.swaps.RequestPiece(s.buildProposal(piece))
		if s.recordRequestLocked(requested, isAgreed); !isAnswer && s.proposedAt.IsZero() {
			s.proposedAt, s.timedSequence = now, requested.Sequence
		}
	}
}

func (s *session) buildProposal(piece wire.PieceID) swap.Swap {
	return swap.Swap{Content: s.swarm.info.Content, PieceSize: s.swarm.info.PieceSize, DownloadPiece: piece}
}

// recordRequestLocked takes over the reservation of the requested piece.
func (s *session) recordRequestLocked(requested swap.Agreement, isAgreed bool) {
	s.reserved = append(s.reserved, requested.DownloadPiece)
	s.requestDeltaLocked(requested.DownloadPiece)
	if s.canPartnerOmitPadding && !s.isUneven {
		s.swaps.RequestOmission(s.swarm.measurePadding(requested.DownloadPiece))
	}
	s.traceRequestLocked(requested, isAgreed)
}

func (s *session) traceRequestLocked(requested swap.Agreement, isAgreed bool) {
	s.updateStatsLocked()
	s.tracePiece(trace.SwapRequested, swap.Position{Agreement: requested}, requested.DownloadPiece, 0)
	if isAgreed {
		s.traceAgreement(requested)
	}
}

func (s *session) updateStatsLocked() {
	s.stats.OpenCount, s.stats.UnsentCount = len(s.swaps.Outstanding()), s.swaps.CountUnsent()
	s.stats.IsNewPair, s.stats.IsRejecting = s.swaps.IsUnused(), s.retryInterval > 0
	if s.writingLastBlock {
		s.stats.UnsentCount++
	}
}
