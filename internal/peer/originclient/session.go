package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/partners"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// The consumer signals only some changes, so it is also polled.
	idlePollInterval   = time.Second
	activePollInterval = 100 * time.Millisecond
	// minTradeDelay lets a granted piece be stored and offered to partners before a
	// member that still appears starved asks for another.
	minTradeDelay = 100 * time.Millisecond
	// minDemandInterval keeps changes of demand under the origin's rate limit.
	minDemandInterval = 25 * time.Millisecond
	// An unanswered demand is repeated with fresh candidates, at doubling intervals.
	minRepeatInterval = time.Second
	// A need is unanswered for minReplyTimeout, plus the time that the budget takes
	// for replyTimeoutPieces, before the connection is assumed dead. The timeout
	// doubles up to maxTimeoutDoublings times, since the origin may only be busy.
	minReplyTimeout     = 8 * time.Second
	replyTimeoutPieces  = 256
	maxTimeoutDoublings = 5
	// queueTimeFactor allows for faster members that join the origin's queue later.
	queueTimeFactor = 2
	// failoverTimeout is how long a dial may take before needs go to the next origin.
	// It covers two lost SYN segments.
	failoverTimeout = 4 * time.Second
	// An upload rate is reported again once it has changed by rateChangeFactor.
	rateChangeFactor = 1.3
)

var errReplyTimeout = errors.New("the origin did not answer a demand")

// releaseError reports that the origin ended the session with PackRelease.
type releaseError struct{ wire.PackRelease }

func (e *releaseError) Error() string {
	return fmt.Sprintf("released by the origin for %v", e.RetryAfter)
}

// session is one connection to an origin. The goroutine of sendDemands owns it;
// the receiver only sends to events and sets hasReceived.
type session struct {
	*link
	conn *transport.Conn
	// events carries each PackStatus and PackHoldingsRequest, and each PackGrant once its
	// piece is stored.
	events      chan wire.Message
	hasReceived atomic.Bool
	// demandMutex keeps a receipt from overtaking a demand that names its piece,
	// which would have the piece granted twice.
	demandMutex sync.Mutex
	// receiptMutex is held for reading from a piece's write to its receipt. Without
	// that receipt, the origin would assign the piece that completed the pack again.
	receiptMutex sync.RWMutex

	status wire.PackStatus
	// sent is the last demand. isOpen is true until it is used up.
	sent               *wire.PackDemand
	sentTime           time.Time
	isOpen             bool
	answeredCount      int // grants since sent
	untradedBatchCount int // batches since the last swap, after the first
	repeatInterval     time.Duration
	lastGrant          time.Time
	waitingSince       time.Time
	queueEnd           time.Time // until which the origin's queue explains its silence
}

// runSession returns nil when the consumer can receive nothing more.
func (l *link) runSession(ctx context.Context) error {
	failover := time.AfterFunc(failoverTimeout, func() { l.setFailing(true) })
	conn, err := l.Endpoint.DialServer(ctx, l.origin.Address, identity.RoleOrigin)
	failover.Stop()
	if err != nil {
		return err
	}
	l.isReleased = false // The origin counts the member as connected again, so it must reconnect after a failure.
	var receiver sync.WaitGroup
	defer receiver.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // The receiver gets any error.
	s := &session{link: l, conn: conn, events: make(chan wire.Message, 2*maxVerifierCount), sent: &wire.PackDemand{}}
	receiver.Go(func() { s.receiveMessages(ctx, cancel) })
	if err := s.sendDemands(ctx); err != nil {
		return err
	}
	s.receiptMutex.Lock()
	defer s.receiptMutex.Unlock()
	return nil
}

func (s *session) sendDemands(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case event := <-s.events:
			err = s.applyEvent(event)
		case <-s.wake:
		case <-timer.C:
		}
		state := s.Consumer.Demand()
		if err != nil || !s.canReceive(state) {
			return err
		}
		demand := s.buildDemand(state)
		if err := errors.Join(s.checkReplyTimeout(), s.updateDemand(demand, state.PartnerCount > 0)); err != nil {
			return err
		}
		timer.Reset(s.choosePollInterval(state, demand))
	}
}

func (s *session) choosePollInterval(state Demand, demand *wire.PackDemand) time.Duration {
	isFinishing := partners.IsInEndgame(state.HeldCount, s.header.PieceCount()) || !state.ProjectedFinish.IsZero() && time.Until(state.ProjectedFinish) < 2*idlePollInterval
	reportsRate := s.status.IsSeeding && s.status.UpdateInterval < idlePollInterval
	if isFinishing || reportsRate || demand.HasNeed() != s.isOpen {
		return activePollInterval
	}
	return idlePollInterval
}

func (s *session) applyEvent(event wire.Message) error {
	switch event := event.(type) {
	case *wire.PackStatus:
		s.applyStatus(event)
	case *wire.PackGrant:
		s.applyGrant(event)
	case *wire.PackHoldingsRequest:
		return s.conn.Send(&wire.Holdings{Data: s.Consumer.CloneHeld().Encode()})
	}
	return nil
}

func (s *session) applyStatus(status *wire.PackStatus) {
	s.setFailing(status.IsDamaged)
	s.refusalCount = 0
	if s.isPrimary() {
		s.isSwarmSmall.Store(!status.IsSwarmLarge)
		s.wakeLinks()
	}
	if s.status.IsSeeding && !status.IsSeeding && !s.sent.IsEmpty {
		s.isOpen = false // A demand made during the first copy lapses with it.
	}
	s.status, s.budgetRate = *status, float64(max(status.Rate, 1))
	s.queueEnd = time.Now().Add(queueTimeFactor * status.QueueTime)
	if s.OnBudget != nil {
		s.OnBudget(s.budgetRate / s.origin.Share)
	}
}

func (s *session) applyGrant(grant *wire.PackGrant) {
	if s.answeredCount == 0 {
		s.untradedBatchCount++
	}
	if s.stallDetector.LastProgress().After(s.lastGrant) {
		s.untradedBatchCount = 0
	}
	s.lastGrant, s.timeoutCount = time.Now(), 0
	if len(s.sent.Candidates) > 0 && !s.status.IsSeeding {
		s.grantedCount++
	}
	// A large batch is renewed halfway, so that the origin never waits for a demand.
	s.answeredCount++
	s.isOpen = s.isOpen && !grant.EndsDemand && s.answeredCount < superseed.MaxCandidateCount/8
}

// computeTradeDelay returns the least time from a grant to the next demand. In an
// active swarm it covers a swap on this uplink, and doubles with every batch that
// led to none.
func (s *session) computeTradeDelay(uploadRate int64, hasPartners bool) time.Duration {
	if !s.status.IsSeeding && superseed.IsSwarmActive(s.answeredCount, len(s.sent.Candidates), s.sent.MissingCount) {
		swapTime := 2 * time.Duration(s.header.PieceSize) * time.Second / time.Duration(cmp.Or(uploadRate, wire.AssumedUploadRate))
		return max(swapTime, minTradeDelay) << min(s.untradedBatchCount, maxTimeoutDoublings)
	}
	if hasPartners || s.status.IsSeeding {
		return minTradeDelay
	}
	return 0
}

// updateDemand sends demand if the origin's view of the member is out of date.
func (s *session) updateDemand(demand *wire.PackDemand, hasPartners bool) error {
	if !s.sentTime.IsZero() && !s.isUpdateDue(demand, hasPartners) {
		return nil
	}
	s.demandMutex.Lock()
	defer s.demandMutex.Unlock()
	if demand.IsStarved || demand.Shortfall > 0 {
		demand.Candidates = s.chooseCandidates()
	}
	if s.repeatInterval *= 2; !s.isOpen {
		s.repeatInterval = minRepeatInterval
	}
	s.sent, s.sentTime, s.isOpen, s.answeredCount = demand, time.Now(), demand.HasNeed(), 0
	return s.conn.Send(demand)
}

func (s *session) isUpdateDue(demand *wire.PackDemand, hasPartners bool) bool {
	age := time.Since(s.sentTime)
	switch {
	case s.isOpen && s.sent.IsEmpty:
		// First pieces go to the fastest members first, so a first measurement matters.
		return demand.IsEmpty && s.sent.UploadRate == 0 && demand.UploadRate > 0
	case s.isOpen && demand.HasNeed() && demand.IsStarved == s.sent.IsStarved:
		return !s.status.IsSeeding && age >= s.repeatInterval
	case s.isOpen:
		// During the first copy a need that has passed costs nothing, so it is not withdrawn.
		return !s.status.IsSeeding && age >= minDemandInterval
	case demand.HasNeed():
		if time.Since(s.lastGrant) < s.computeTradeDelay(demand.UploadRate, hasPartners) {
			return false
		}
		return s.answeredCount > 0 || age >= minDemandInterval
	default:
		lower, higher := min(demand.UploadRate, s.sent.UploadRate), max(demand.UploadRate, s.sent.UploadRate)
		return s.status.IsSeeding && age >= max(s.status.UpdateInterval, activePollInterval) && float64(higher) > rateChangeFactor*float64(lower)
	}
}

// checkReplyTimeout detects a connection that died silently, as after a change of address.
func (s *session) checkReplyTimeout() error {
	if s.hasReceived.Swap(false) || !s.isOpen || time.Now().Before(s.queueEnd) {
		s.waitingSince = time.Now()
	}
	if time.Since(s.waitingSince) < s.computeReplyTimeout()<<min(s.timeoutCount, maxTimeoutDoublings) {
		return nil
	}
	s.timeoutCount++
	return errReplyTimeout
}

func (s *session) computeReplyTimeout() time.Duration {
	pieceSeconds := float64(s.header.PieceSize) / s.budgetRate
	return minReplyTimeout + time.Duration(replyTimeoutPieces*pieceSeconds*float64(time.Second))
}
