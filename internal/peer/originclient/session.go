package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/partners"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// The consumer signals only some changes, so it is also polled.
	idlePollInterval   = time.Second
	activePollInterval = 100 * time.Millisecond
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
	// A member of a small swarm is connected to every origin, so its needs also go to the
	// next one after only 1/earlyFailoverDivisor of the reply timeout.
	earlyFailoverDivisor = 8
	// maxProbeWait is half of an origin's timeout for the first message.
	maxProbeWait = 5 * time.Second
	// minStatusGrace is the least time by which a repeated PackStatus may be late.
	minStatusGrace = 2 * time.Second
)

var errReplyTimeout = errors.New("the origin did not answer a demand")

// releaseError reports that the origin ended the session with PackRelease.
type releaseError struct{ wire.PackRelease }

func (e *releaseError) Error() string {
	return fmt.Sprintf("released by the origin for %v", e.RetryAfter)
}

// session is one connection to an origin. The goroutine of sendDemands owns it;
// the receiver and the uploader use only its channels, locks and atomics.
type session struct {
	*link
	conn *transport.Conn
	// events carries each PackStatus and PackHoldingsRequest, and each PackGrant once its
	// piece is stored.
	events        chan wire.Message
	hasReceived   atomic.Bool
	uploads       uploadQueue
	catalogOffers sync.WaitGroup
	offers        map[int]acceptedOffer // by piece; belongs to the receiver
	// demandLock keeps a receipt from overtaking a demand that names its piece,
	// which would have the piece granted twice.
	demandLock *semaphore.Weighted
	// One of receiptSlots is held from a piece's write to its receipt. Without
	// that receipt, the origin would assign the piece that completed the pack again.
	receiptSlots *semaphore.Weighted

	schedule     demand.Schedule
	demandTime   time.Time // of the last demand
	waitingSince time.Time
	queueEnd     time.Time // until which the origin's queue explains its silence
	// highestRate is that of any PackStatus. A lower one does not extend the reply timeout, because a dead connection would not bring the next raise.
	highestRate float64
	// statusDeadline is when the next PackStatus is overdue, or zero.
	statusDeadline time.Time
}

func (l *link) newSession(conn *transport.Conn) *session {
	return &session{
		link: l, conn: conn, events: make(chan wire.Message, 2*maxVerifierCount), schedule: demand.NewSchedule(l.header.PieceSize, l.header.PieceCount()),
		demandLock: semaphore.NewWeighted(1), receiptSlots: semaphore.NewWeighted(maxVerifierCount), uploads: uploadQueue{changed: wait.NewSignal()},
		offers: map[int]acceptedOffer{},
	}
}

// runSession returns nil when the consumer can receive nothing more.
func (l *link) runSession(ctx context.Context) error {
	failover := time.AfterFunc(failoverTimeout, l.markLost)
	conn, err := l.Endpoint.DialServer(ctx, l.origin.Address, identity.RoleOrigin)
	failover.Stop()
	if err != nil {
		return err
	}
	l.isReleased = false // The origin counts the member as connected again, so it must reconnect after a failure.
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	s := l.newSession(conn)
	defer s.catalogOffers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // The receiver gets any error.
	l.awaitProbe(ctx)
	goroutines.Go(func() { s.receiveMessages(ctx, cancel) })
	goroutines.Go(func() { s.sendUploads(ctx) })
	if err := s.sendDemands(ctx); err != nil {
		return err
	}
	acquireSlots(s.receiptSlots, maxVerifierCount)()
	return nil
}

// awaitProbe precedes the first demand. The acknowledgements of a piece would wait behind the probe's padding, and
// the origin would retransmit it at the cost of its budget (journal/where-the-time-goes.md).
func (l *link) awaitProbe(ctx context.Context) {
	if l.AwaitProbe != nil {
		ctx, cancel := context.WithTimeout(ctx, maxProbeWait)
		defer cancel()
		l.AwaitProbe(ctx)
	}
}

// acquireSlots waits for holders that may be writing to the connection, whose close ends the wait.
func acquireSlots(slots *semaphore.Weighted, slotCount int64) (release func()) {
	_ = slots.Acquire(context.Background(), slotCount) // It fails only for a cancelled context.
	return func() { slots.Release(slotCount) }
}

func (s *session) sendDemands(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ; ; s.offerLowerBudget(ctx) {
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
		next := s.buildDemand(state)
		s.uploads.setDemand(next)
		if err := errors.Join(s.checkReplyTimeout(), s.updateDemand(next, state.PartnerCount > 0)); err != nil {
			return err
		}
		timer.Reset(s.choosePollInterval(state, next))
	}
}

func (s *session) choosePollInterval(state Demand, next *wire.PackDemand) time.Duration {
	isFinishing := partners.IsInEndgame(state.HeldCount, s.header.PieceCount()) || !state.ProjectedFinish.IsZero() && time.Until(state.ProjectedFinish) < 2*idlePollInterval
	status := s.schedule.Status()
	reportsRate := status.IsSeeding && status.UpdateInterval < idlePollInterval
	if isFinishing || reportsRate || next.HasNeed() != s.schedule.IsOpen() {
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
		return s.conn.Send(&wire.Holdings{Data: s.Consumer.CloneReceived().Encode()})
	}
	return nil
}

func (s *session) applyStatus(status *wire.PackStatus) {
	wasOverdue := s.isStatusOverdue()
	s.setLost(false)
	if s.statusDeadline = (time.Time{}); status.RepeatDelay > 0 {
		s.statusDeadline = time.Now().Add(status.RepeatDelay + max(status.RepeatDelay/2, minStatusGrace))
	}
	if status.IsRepetition {
		if wasOverdue {
			s.setFailing(s.schedule.Status().IsDamaged)
		}
		return
	}
	// The member would wait for pieces that the origin withholds, until its own clock reaches the takedown.
	status.IsDamaged = status.IsDamaged || time.Unix(status.TakedownTime, 0).Sub(s.Host.WallTime()) > unservedTimeout
	s.setFailing(status.IsDamaged)
	if s.OnStatus != nil {
		s.OnStatus()
	}
	if status.IsDamaged {
		s.setSourceFault(sourceDamaged)
	} else {
		s.setSourceFault(sourceIntact)
	}
	s.refusalCount = 0
	if s.isPrimary() {
		s.isSwarmSmall.Store(!status.IsSwarmLarge)
		s.wakeLinks()
	}
	s.schedule.RecordStatus(*status)
	s.budgetRate, s.isFirstCopyOver = float64(max(status.Rate, 1)), !status.IsSeeding
	s.highestRate = max(s.highestRate, s.budgetRate)
	s.queueEnd = time.Now().Add(queueTimeFactor * status.QueueTime)
	if s.OnBudget != nil {
		s.OnBudget(s.budgetRate / s.origin.Share)
	}
}

func (s *session) applyGrant(grant *wire.PackGrant) {
	if s.schedule.AwaitsCandidate() {
		s.grantedCount++
	}
	if s.OnFullAssist != nil && demand.NeedsFullAssist(time.Now(), s.GetHeader(), *s.getLastDemand()) {
		s.OnFullAssist()
	}
	s.schedule.RecordGrant(time.Now(), grant.EndsDemand, s.stallDetector.LastProgress())
	s.timeoutCount = 0
	s.setLost(false)
	if s.isStatusOverdue() { // It waits behind the pieces on a slow link.
		s.statusDeadline = time.Now().Add(minReplyTimeout)
	}
	s.setFailing(s.schedule.Status().IsDamaged)
}

// updateDemand sends next if the origin's view of the member is out of date.
func (s *session) updateDemand(next *wire.PackDemand, hasPartners bool) error {
	if !s.schedule.IsDue(time.Now(), next, hasPartners) && (next.HasNeed() || !s.mayBeHalfOpen()) {
		return nil
	}
	defer acquireSlots(s.demandLock, 1)()
	if next.NeedsCandidates() {
		if next.Candidates = s.chooseCandidates(); len(next.Candidates) == 0 && !s.demandTime.IsZero() {
			return nil // A piece of the file table is on its way. The origin would drop the demand, whose repetition takes seconds.
		}
	}
	s.demandTime = time.Now()
	s.schedule.RecordDemand(s.demandTime, next)
	return s.conn.Send(next)
}

// mayBeHalfOpen reports whether the connection has been idle since before the member last registered. The fault that ended the
// coordinator's session, such as a reboot, may have ended this one without a reset, which only a write reveals.
// So may whatever keeps an overdue status from arriving.
func (s *session) mayBeHalfOpen() bool {
	hasRegistered := s.GetRegistrationTime != nil && s.GetRegistrationTime().After(s.demandTime)
	return !s.schedule.IsOpen() && (hasRegistered || s.isStatusOverdue() && s.statusDeadline.After(s.demandTime))
}

func (s *session) isStatusOverdue() bool {
	return !s.statusDeadline.IsZero() && time.Now().After(s.statusDeadline)
}

// checkReplyTimeout detects a connection that died silently, as after a change of address.
func (s *session) checkReplyTimeout() error {
	if s.hasReceived.Swap(false) || !s.schedule.IsOpen() || time.Now().Before(s.queueEnd) {
		s.waitingSince = time.Now()
	}
	silence, timeout := time.Since(s.waitingSince), s.computeReplyTimeout()<<min(s.timeoutCount, maxTimeoutDoublings)
	if s.isStatusOverdue() {
		s.markLost()
	} else if s.isSwarmSmall.Load() && silence >= timeout/earlyFailoverDivisor {
		s.setFailing(true)
	}
	if silence < timeout {
		return nil
	}
	s.timeoutCount++
	return errReplyTimeout
}

func (s *session) computeReplyTimeout() time.Duration {
	pieceSeconds := float64(s.header.PieceSize) / cmp.Or(s.highestRate, s.budgetRate)
	return minReplyTimeout + time.Duration(replyTimeoutPieces*pieceSeconds*float64(time.Second))
}
