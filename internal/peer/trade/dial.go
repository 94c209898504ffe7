package trade

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

const (
	// maxConcurrentDials bounds the connection attempts of one market.
	maxConcurrentDials = 8
	// dialGracePeriod lets an attempt finish after its vacancy has been filled:
	// cancelling a handshake wastes it on both sides.
	dialGracePeriod = time.Second
	// unproductiveBackoffFactor multiplies the redial interval after a session
	// that is likely to fail in the same way again.
	unproductiveBackoffFactor = 16
)

// backoff keeps the engine from reconnecting to a member too soon.
type backoff struct {
	until time.Time
	// refuseInbound is set for a member that stalled without delivering a piece.
	refuseInbound bool
}

// fillVacancies starts a connection attempt for each vacancy of market that has
// none. It requires e.mutex.
func (e *Engine) fillVacancies(ctx context.Context, dials *sync.WaitGroup, market *marketState) {
	if market.retiring || market.plan.Vacancies <= 0 {
		if time.Since(market.lastVacancy) > dialGracePeriod {
			market.stopDialing()
		}
		return
	}
	market.lastVacancy = time.Now()
	if market.cancelDials == nil {
		market.dialContext, market.cancelDials = context.WithCancel(ctx)
	}
	for ; market.dialCount < min(market.plan.Vacancies, maxConcurrentDials); market.dialCount++ {
		dialContext := market.dialContext
		dials.Go(func() { e.dialPartner(ctx, dialContext, market) })
	}
}

// dialPartner connects to one member, within dialContext, and trades with it, within
// ctx.
func (e *Engine) dialPartner(ctx, dialContext context.Context, market *marketState) {
	finishDial := sync.OnceFunc(func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		market.dialCount--
		e.Wake()
	})
	defer finishDial()
	conn, err := e.config.Network.Connect(dialContext, market.terms.Content, func(member identity.MemberID) bool {
		return e.shouldSkip(member, market)
	})
	if err != nil {
		return
	}
	s := e.newSession(conn)
	s.run(ctx, func() error {
		defer finishDial()
		return s.initiateHandshake(market)
	})
}

func (e *Engine) shouldSkip(member identity.MemberID, market *marketState) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if existing := e.sessions[member]; existing != nil {
		return !market.hasPriorityOver(existing.market)
	}
	return member == e.config.Self || time.Now().Before(e.backoffs[member].until)
}

// recordBackoff adds none after a change of this peer's own address. It requires e.mutex.
func (e *Engine) recordBackoff(now time.Time, s *session, cause error) {
	maps.DeleteFunc(e.backoffs, func(_ identity.MemberID, entry backoff) bool { return now.After(entry.until) })
	if e.backoffs[s.member].refuseInbound || errors.Is(cause, transport.ErrNetworkChanged) {
		return
	}
	interval := s.market.plan.RedialInterval
	deliveredNothing := errors.Is(cause, errStalled) && s.load.ReceivedBytes < int64(s.market.terms.PieceSize)
	if deliveredNothing || errors.Is(cause, errInvalidData) || isPairUnusable(cause) {
		interval = unproductiveBackoffFactor * max(interval, s.market.plan.StallTimeout)
	}
	e.backoffs[s.member] = backoff{until: now.Add(interval), refuseInbound: deliveredNothing}
}

func (m *marketState) stopDialing() {
	if m.cancelDials != nil {
		m.cancelDials()
		m.dialContext, m.cancelDials = nil, nil
	}
}

func (m *marketState) hasPriorityOver(other *marketState) bool {
	return m.terms.Urgent && !other.terms.Urgent
}
