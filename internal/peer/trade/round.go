package trade

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	// idleInterval separates the rounds of an engine without swarms.
	idleInterval = time.Minute
	// maxLateRoundCount discounted rounds add up to Plan.StallTimeout.
	maxLateRoundCount = 8
)

// Run runs rounds and connects to partners until ctx is done. It returns once
// the sessions that it opened have ended.
func (e *Engine) Run(ctx context.Context) {
	var dials sync.WaitGroup
	defer dials.Wait()
	timer := time.NewTimer(idleInterval)
	defer timer.Stop()
	waitUntil := func(deadline time.Time, wake wait.Signal) {
		timer.Reset(time.Until(deadline))
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-wake:
		}
	}
	for dueTime := time.Now(); ctx.Err() == nil; {
		now := time.Now()
		round := e.planRound(ctx, &dials, now, dueTime)
		e.commitRound(round)
		dueTime = now.Add(max(round.minInterval, round.maxInterval))
		waitUntil(now.Add(round.minInterval), e.swarmAdded)
		waitUntil(dueTime, e.wake)
	}
}

// round is the outcome of planning, which waits for the ledger.
type round struct {
	checkpoints              []sessionCheckpoint
	needsSync                bool
	volatileSwarms           []*swarmState // synced before the ledger
	minInterval, maxInterval time.Duration
}

type sessionCheckpoint struct {
	session    *session
	checkpoint swap.Checkpoint
}

func (e *Engine) planRound(ctx context.Context, dials *sync.WaitGroup, now, dueTime time.Time) round {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	r := round{maxInterval: idleInterval, needsSync: e.needsSync}
	e.needsSync = false
	for _, swarm := range e.swarms {
		swarm.plan = swarm.Plan(now)
		e.fillFreeSlots(ctx, dials, swarm)
		r.maxInterval = min(r.maxInterval, swarm.plan.PollInterval)
		if r.minInterval == 0 || swarm.plan.RoundInterval < r.minInterval {
			r.minInterval = swarm.plan.RoundInterval
		}
	}
	for _, s := range e.sessions {
		if s.swaps != nil {
			s.discountLocalDelay(now, dueTime)
			s.checkProgress(now)
		}
	}
	// Map order is random, so no partner always picks first.
	for _, s := range e.sessions {
		if s.swaps == nil {
			continue
		}
		if s.queueMessages(now); s.cause == nil {
			r.addSession(now, s)
		}
	}
	return r
}

// addSession puts the session's record in the ledger. It requires the engine's mutex.
func (r *round) addSession(now time.Time, s *session) {
	if s.retryAt.After(now) {
		r.maxInterval = min(r.maxInterval, s.retryAt.Sub(now))
	}
	if s.swarm.volatile != nil && s.swaps.HasWriteOff() && !slices.Contains(r.volatileSwarms, s.swarm) {
		r.volatileSwarms = append(r.volatileSwarms, s.swarm)
	}
	if checkpoint, ok := s.swaps.TakeCheckpoint(); ok {
		r.checkpoints = append(r.checkpoints, sessionCheckpoint{s, checkpoint})
		if checkpoint.Record != nil {
			s.engine.config.Ledger.Put(s.member, checkpoint.Record)
			r.needsSync = true
		}
	}
}

// commitRound syncs the ledger and releases what waited for it. If the sync
// fails, nothing is released: the sessions end, and their swaps resume later.
func (e *Engine) commitRound(r round) {
	for _, swarm := range r.volatileSwarms {
		if err := swarm.volatile.SyncPieces(); err != nil { // The pair bound does not depend on it.
			e.config.Logger.Debug("could not sync the pieces", "content", swarm.terms.Content, "error", err)
		}
	}
	var syncErr error
	if r.needsSync {
		syncErr = e.config.Ledger.Sync()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.needsSync = e.needsSync || syncErr != nil
	for _, pending := range r.checkpoints {
		s := pending.session
		if syncErr != nil {
			s.stopLocked(fmt.Errorf("sync the ledger: %w", syncErr))
		} else if s.cause == nil {
			s.enqueueMessages(s.swaps.CommitCheckpoint(pending.checkpoint)...)
			s.sendable.Notify()
		}
	}
}

// discountLocalDelay keeps a pause or a slow disk of this peer, which delayed the
// round beyond dueTime, from counting as a stall of the partner. Like the methods
// below, it requires the engine's mutex.
func (s *session) discountLocalDelay(now, dueTime time.Time) {
	counted := s.swarm.plan.StallTimeout / maxLateRoundCount
	if delay := min(now.Sub(dueTime)-counted, now.Sub(s.lastProgress)); delay > 0 {
		s.lastProgress = s.lastProgress.Add(delay)
	}
}

// checkProgress decides whether the session continues.
func (s *session) checkProgress(now time.Time) {
	if s.swaps.TryAbandon() {
		s.stopLocked(ErrPieceLost)
		return
	}
	if s.partner != nil && len(s.swaps.Awaited()) == 0 {
		s.lastProgress = now // The partner owes nothing.
	} else if now.Sub(s.lastProgress) > s.computeStallTimeout() {
		s.stopLocked(errStalled)
		return
	}
	if s.partner != nil && (s.swarm.retiring || s.partner.ShouldRetire(now, s.computeLoad())) {
		s.retirePartner(now)
	}
}

// computeStallTimeout allows a slow partner the time to serve its other partners
// first. Its rate is only a claim, so the allowance is bounded.
func (s *session) computeStallTimeout() time.Duration {
	const queuedBlockCount, maxFactor = 16, 3
	timeout := s.swarm.plan.StallTimeout
	if s.partnerRate == 0 || s.swarm.terms.Urgent {
		return timeout
	}
	queueSeconds := min(queuedBlockCount*wire.BlockSize/s.partnerRate, maxFactor*timeout.Seconds())
	return max(timeout, time.Duration(queueSeconds*float64(time.Second)))
}

// queueMessages queues the session's messages for one round.
func (s *session) queueMessages(now time.Time) {
	// New swaps would enlarge the write-off that follows the loss of an owed piece.
	if s.partner != nil && (!s.mayHaveLostPieces || !s.swaps.Resending()) {
		s.requestPieces(now)
	}
	s.swaps.DeclineOffers()
	if s.partner == nil {
		s.swaps.QueueGoodbye()
	}
	s.announceHoldings(now)
}

// announceHoldings queues the holdings update. While the session has blocks to send, the
// update shares a packet with the next one.
func (s *session) announceHoldings(now time.Time) {
	if s.partner == nil {
		return
	}
	if data := s.partner.Announce(now); data != nil {
		s.enqueueMessages(&wire.Holdings{Data: data})
	}
	if len(s.outbox) > 0 && !s.swaps.Sending() {
		s.sendable.Notify()
	}
}

// requestPieces answers the partner's requests, then makes new ones, for as long as
// the swarm picks pieces.
func (s *session) requestPieces(now time.Time) {
	for s.swaps.CanRequest() {
		offer, answering := s.swaps.Offer()
		if answering && !s.swarm.Holds(offer) || !answering && now.Before(s.retryAt) {
			return
		}
		piece, ok := s.partner.Pick(now, s.computeLoad())
		if !ok {
			return
		}
		s.reserved = append(s.reserved, piece)
		terms := s.swarm.terms
		agreement, agreed := s.swaps.RequestPiece(swap.Swap{Content: terms.Content, PieceSize: terms.PieceSize, Take: piece})
		s.tracePiece(trace.SwapRequested, swap.Position{Agreement: agreement}, piece, 0)
		if agreed {
			s.traceAgreement(agreement)
		} else if s.proposedAt.IsZero() {
			s.proposedAt = now
		}
	}
}

func (s *session) computeLoad() Load {
	load := s.load
	_, load.Answering = s.swaps.Offer()
	load.OpenCount = len(s.swaps.Awaited())
	if load.UnsentCount = s.swaps.CountUnsent(); s.writingLastBlock {
		load.UnsentCount++
	}
	return load
}
