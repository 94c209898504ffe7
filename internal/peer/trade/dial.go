package trade

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/transport"
)

const (
	// maxConcurrentDials bounds the connection attempts of one swarm.
	maxConcurrentDials = 8
	// dialGracePeriod lets an attempt finish after its free slot has been filled:
	// cancelling a handshake wastes it on both sides.
	dialGracePeriod = time.Second
	// maxAbortCount consecutive sessions that end with requested pieces and no block count as a
	// stall. Each one reserves those pieces, and keeps this peer from noticing that it is starved.
	maxAbortCount = 3
	// After promptRedialCount refusals in a row the delay doubles with each, up to maxRefusalDoublings times.
	promptRedialCount, maxRefusalDoublings = 8, 4
	// A preferred swarm that has had nothing to swap for a RedialInterval leaves the pair to the others for yieldFactor times as long.
	yieldFactor = 16
)

// backoff keeps the engine from reconnecting to a member too soon. It belongs to one swarm, so that
// a failure of a pack never keeps a pair from a stream or a build, nor theirs from a pack.
type backoff struct {
	until time.Time
	// abortCount counts towards maxAbortCount and refusalCount towards promptRedialCount. Both are kept until expiry.
	abortCount, refusalCount int
	expiry                   time.Time
	// refuseInbound is set for a member that stalled without delivering a piece, and after a session that has yielded.
	refuseInbound bool
}

// fillFreeSlotsLocked starts a connection attempt for each free slot of swarm that has
// none.
func (e *Engine) fillFreeSlotsLocked(ctx context.Context, dials *sync.WaitGroup, swarm *swarmState) {
	if swarm.isDraining || swarm.config.FreeSlots <= 0 {
		if time.Since(swarm.lastFreeSlot) > dialGracePeriod {
			swarm.stopDialingLocked()
		}
		return
	}
	swarm.lastFreeSlot = time.Now()
	if swarm.cancelDials == nil {
		swarm.dialContext, swarm.cancelDials = context.WithCancel(ctx)
	}
	for ; swarm.dialCount < min(swarm.config.FreeSlots, maxConcurrentDials); swarm.dialCount++ {
		dialContext := swarm.dialContext
		dials.Go(func() { e.dialPartner(ctx, dialContext, swarm) })
	}
}

// dialPartner connects to one member, within dialContext, and trades with it, within
// ctx.
func (e *Engine) dialPartner(ctx, dialContext context.Context, swarm *swarmState) {
	finishDial := sync.OnceFunc(func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		swarm.dialCount--
		e.Wake()
	})
	defer finishDial()
	conn, err := e.config.Network.Connect(dialContext, swarm.info.Content, func(member identity.MemberID) bool {
		return e.shouldSkip(member, swarm)
	})
	if err != nil {
		return
	}
	s := e.newSession(conn)
	s.run(ctx, func() error {
		defer finishDial()
		return s.initiateHandshake(swarm)
	})
}

func (e *Engine) shouldSkip(member identity.MemberID, swarm *swarmState) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if existing := e.sessions[member]; existing != nil && !e.mayDialOverLocked(swarm, existing) {
		return true
	}
	if _, isUnsettled := e.unsettledMembers[member]; isUnsettled {
		if account, err := swap.DecodeAccount(e.config.Ledger.Get(member)); err == nil && e.awaitsOwedPieceLocked(&account) {
			return true
		}
	}
	return member == e.config.Self || e.isRevoked(member) || time.Now().Before(e.getBackoffLocked(swarm, member).until)
}

// isPack reports whether the swarm is neither a stream nor a build.
func (s *swarmState) isPack() bool { return !s.info.IsUrgent && !s.info.IsPreferred }

// getBackoffLocked returns the backoff of member for swarm. A member that has stalled in one pack is refused
// for all, because each would otherwise begin with another stall.
func (e *Engine) getBackoffLocked(swarm *swarmState, member identity.MemberID) backoff {
	if shared := e.packRefusals[member]; swarm.isPack() && time.Now().Before(shared.until) {
		return shared
	}
	return swarm.backoffs[member]
}

// isDisplacingLocked reports whether a session of swarm, which is preferred, can keep the pair from a swarm that trades.
func (e *Engine) isDisplacingLocked(swarm *swarmState) bool {
	for _, other := range e.swarms {
		if swarm.info.IsPreferred && swarm.hasPriorityOver(other) && time.Since(other.lastFreeSlot) < yieldFactor*swarm.config.RedialInterval {
			return true
		}
	}
	return false
}

// shouldYieldLocked reports whether the session must leave the pair to other swarms, because it has nothing to swap.
func (s *session) shouldYieldLocked(now time.Time) bool {
	if s.stats.OpenCount > 0 || s.idleStart.IsZero() {
		s.idleStart = now
	}
	return now.Sub(s.idleStart) > s.swarm.config.RedialInterval && s.engine.isDisplacingLocked(s.swarm)
}

// recordBackoffLocked delays the next session with s.member, unless cause is a change of
// this peer's own address or requires this peer to dial.
func (e *Engine) recordBackoffLocked(now time.Time, s *session, cause error) {
	backoffs, config := s.swarm.backoffs, &s.swarm.config
	maps.DeleteFunc(backoffs, func(_ identity.MemberID, entry backoff) bool { return now.After(entry.expiry) })
	maps.DeleteFunc(e.packRefusals, func(_ identity.MemberID, entry backoff) bool { return now.After(entry.expiry) })
	previous := e.getBackoffLocked(s.swarm, s.member)
	if previous.refuseInbound || errors.Is(cause, transport.ErrNetworkChanged) || errors.Is(cause, swap.ErrInitiatorExhausted) {
		return
	}
	// Both sides yield, whichever has closed the session. A dial that was refused has ended another session in vain.
	if hasFinished := errors.Is(cause, errFinished); hasFinished && e.isDisplacingLocked(s.swarm) || s.hasDisplaced && errors.Is(cause, errRefused) {
		until := now.Add(yieldFactor * config.RedialInterval)
		backoffs[s.member] = backoff{until: until, expiry: until, refuseInbound: hasFinished}
		return
	}
	var next backoff
	if len(s.reserved) > 0 && s.stats.ReceivedBytes == 0 && !s.swarm.info.IsUrgent && !errors.As(cause, new(*ledger.SyncError)) {
		next.abortCount = previous.abortCount + 1
	}
	next.refuseInbound = next.abortCount >= maxAbortCount || errors.Is(cause, errStalled) && !s.hasSlowPartner && !s.hasReceivedPiece
	isUnproductive := next.refuseInbound || errors.Is(cause, errInvalidData) || isPairUnusable(cause)
	if isPairUnusable(cause) {
		e.unusablePairTime.Store(&now)
	}
	redialInterval := config.RedialInterval
	if s.swaps == nil && !s.stats.IsInbound && (errors.Is(cause, errRefused) || errors.Is(cause, swap.ErrUnverified)) {
		next.refusalCount = previous.refusalCount + 1
		doublingCount := min(max(next.refusalCount-promptRedialCount, 0), maxRefusalDoublings)
		redialInterval = max(min(redialInterval<<doublingCount, 2*config.StallTimeout), redialInterval)
	} else if s.swaps == nil {
		next.refusalCount = previous.refusalCount
	}
	next.until = now.Add(partners.ComputeRedialDelay(redialInterval, config.StallTimeout, isUnproductive))
	next.expiry = now.Add(partners.ComputeRedialDelay(config.RedialInterval, config.StallTimeout, isUnproductive || next.abortCount+next.refusalCount > 0))
	if backoffs[s.member] = next; next.refuseInbound && s.swarm.isPack() {
		e.packRefusals[s.member] = next
	}
}

// GetUnusablePairTime returns when a session last failed because its pair is exhausted or has lost its history,
// or the zero value. It never blocks.
func (e *Engine) GetUnusablePairTime() time.Time {
	return *cmp.Or(e.unusablePairTime.Load(), &time.Time{})
}

// GetBlockedStreamTime returns when a session for a stream last failed at an open swap of a pack that this
// peer cannot read, or the zero value. It never blocks.
func (e *Engine) GetBlockedStreamTime() time.Time {
	return *cmp.Or(e.blockedStreamTime.Load(), &time.Time{})
}

func (s *swarmState) stopDialingLocked() {
	if s.cancelDials != nil {
		s.cancelDials()
		s.dialContext, s.cancelDials = nil, nil
	}
}

func (s *swarmState) hasPriorityOver(other *swarmState) bool {
	return !other.info.IsUrgent && (s.info.IsUrgent || s.info.IsPreferred && !other.info.IsPreferred)
}
