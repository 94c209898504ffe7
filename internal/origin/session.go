package origin

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// A member may send one demand for each piece that it receives, and beyond
	// that demandRate a second.
	demandRate  = 50
	demandBurst = 100
	// Acknowledging updates of the upload rate takes at most updateBudgetShare of the budget.
	updateBudgetShare    = 0.002
	acknowledgementBytes = 66
	// maxQueuedWriteCount is exceeded only by a member that has stopped reading.
	maxQueuedWriteCount = 1024
)

var errSessionEnded = errors.New("the session was replaced or released")

// session is one member's connection to a distribution.
type session struct {
	member identity.MemberID
	conn   *transport.Conn
	writes *outbox.Queue[func()] // in turn, so that each keeps its budget priority
	// deltaReplies has a channel for each piece whose wire.DeltaOffer awaits its reply.
	deltaReplies sync.Map

	// The distribution's mutex guards the rest.
	demand         wire.PackDemand
	hasNeed        bool  // demand is not used up
	isReferred     bool  // it is named, and has stated a shortfall here that is for another origin
	sendingCount   int   // transfers that have not finished writing
	unacknowledged []int // pieces whose write has begun
	lastProgress   time.Time
	demandLimit    *rate.Limiter
	demandCredit   int
	// The bytes of Block messages that the member has been asked for, and that have arrived.
	requestedBytes, uploadedBytes int64
}

// serveMember handles one member's messages until the connection ends.
func (d *distribution) serveMember(conn *transport.Conn, first *wire.PackDemand, self *identity.Identity) error {
	s := &session{member: conn.Remote().Member, conn: conn, demandLimit: rate.NewLimiter(demandRate, demandBurst)}
	s.writes = outbox.New(conn, maxQueuedWriteCount, runWrites)
	if !d.openSession(s) {
		return errSessionEnded
	}
	defer d.closeSession(s)
	defer s.writes.Close()
	d.log.recordConnection(s.member)
	for message := wire.Message(first); ; {
		// A member that has just changed packs may send the ticket of another, so that is no error.
		if demand, ok := message.(*wire.PackDemand); ok && demand.Ticket.PieceCount != 0 && demand.Ticket.Verify(self, s.member, d.content) != nil {
			demand.Ticket = wire.ShortfallTicket{}
		}
		err := d.handleMessage(s, message)
		if receipt, ok := message.(*wire.PackReceipt); ok && err == nil {
			d.log.recordPiece(d.source, receipt.Piece)
		}
		if err == nil {
			message, err = conn.Receive()
		}
		if err != nil {
			return err
		}
	}
}

func (d *distribution) openSession(s *session) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed || !d.isInAudience(s.member) {
		return false
	}
	if previous := d.sessions[s.member]; previous != nil {
		d.dropSessionLocked(previous)
	}
	d.goroutines.Add(1)
	d.sessions[s.member] = s
	d.sessionLimit.RecordConnection(s.member)
	d.sendStatus(s)
	return true
}

func (d *distribution) closeSession(s *session) {
	defer d.goroutines.Done()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.removeSessionLocked(s)
}

func (d *distribution) handleMessage(s *session, message wire.Message) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sessions[s.member] != s {
		return errSessionEnded
	}
	d.wake.Notify()
	switch message := message.(type) {
	case *wire.PackDemand:
		return d.applyDemandLocked(s, message)
	case *wire.PackReceipt:
		return d.applyReceiptLocked(s, message)
	case *wire.Block:
		return d.applyUploadLocked(s, message)
	case *wire.DeltaReply:
		return d.applyDeltaReplyLocked(s, message)
	case *wire.Holdings:
		return d.applyHoldingsLocked(s, message)
	default:
		return fmt.Errorf("%w: unexpected %T", wire.ErrMalformed, message)
	}
}

func (d *distribution) applyDemandLocked(s *session, demand *wire.PackDemand) error {
	if s.demandCredit > 0 {
		s.demandCredit--
	} else if err := s.checkMessageRate("demands"); err != nil {
		return err
	}
	if len(demand.Candidates) > grants.MaxCandidateCount {
		return fmt.Errorf("%w: %d candidates, limit %d", wire.ErrMalformed, len(demand.Candidates), grants.MaxCandidateCount)
	}
	if demand.IsBartering && !s.demand.IsBartering {
		d.scheduleSeedLocked(s)
	}
	// A named member of release 0.5.0 also asks the next origin after IsDamaged. relayClaims serves the other members of that release.
	if isReferred := d.isAssistElsewhere && d.superSeeder.HasPriority(s.member) && (s.isReferred || demand.Shortfall > 0); isReferred != s.isReferred {
		s.isReferred = isReferred
		d.sendStatus(s)
	}
	s.demand, s.hasNeed = *demand, demand.HasNeed()
	d.superSeeder.Update(time.Now(), s.member, superseed.Demand{
		UploadRate: demand.UploadRate, MissingCount: demand.MissingCount, IsEmpty: demand.IsEmpty, IsBartering: demand.IsBartering,
		IsStarved: demand.IsStarved, Shortfall: demand.Shortfall, ConfirmedShortfall: demand.Ticket.PieceCount, Candidates: demand.Candidates,
		IsAtRisk: demand.IsAtRisk, Lag: demand.Lag, SlowLag: demand.SlowLag, DeadlineLag: demand.DeadlineLag, HasEarlierVersion: demand.IsDelta,
		NeedsOnlyTable: demand.NeedsOnlyTable, IsOwing: demand.IsOwing,
	})
	d.requestUploadLocked(s, time.Now())
	return nil
}

// checkMessageRate counts one message of kind.
func (s *session) checkMessageRate(kind string) error {
	if !s.demandLimit.Allow() {
		return fmt.Errorf("%w: over %d %s a second", wire.ErrMalformed, demandRate, kind)
	}
	return nil
}

func (d *distribution) applyReceiptLocked(s *session, receipt *wire.PackReceipt) error {
	index := slices.Index(s.unacknowledged, receipt.Piece)
	if index < 0 {
		return fmt.Errorf("%w: receipt for piece %d, which was not sent", wire.ErrMalformed, receipt.Piece)
	}
	s.unacknowledged = slices.Delete(s.unacknowledged, index, index+1)
	s.lastProgress = time.Now()
	s.demandCredit = min(s.demandCredit+1, demandBurst)
	outcome := superseed.GrantDelivered
	if receipt.IsDuplicate {
		outcome = superseed.GrantDuplicate
	}
	d.superSeeder.RecordOutcome(s.lastProgress, s.member, receipt.Piece, outcome)
	d.superSeeder.RecordSkip(s.member, receipt.Piece, receipt.SkippedCount)
	d.superSeeder.RecordPreference(s.member, receipt.PreferredFirst, receipt.PreferredEnd)
	return nil
}

func (d *distribution) applyHoldingsLocked(s *session, holdings *wire.Holdings) error {
	if err := s.checkMessageRate("sample replies"); err != nil {
		return err
	}
	held, err := bitmap.Decode(holdings.Data, d.header.PieceCount())
	if err == nil && d.superSeeder.AddSampleReply(s.member, held) {
		d.finishSampleLocked(time.Now())
	}
	return err
}

// announceStatusLocked tells every member when the first copy, or damage to the source, begins or ends, when a scheduled takedown applies,
// and when the rate is lowered. A member that still has a higher rate would offer its catalog.
func (d *distribution) announceStatusLocked() {
	isSeeding, isDamaged := d.superSeeder.IsSeeding(), len(d.readErrors) > 0
	isRateLower := d.budgetRate < d.announcedRate
	if d.announcedRate = d.budgetRate; isSeeding != d.isSeeding {
		d.logger.Info("first copy", "unassigned_pieces", d.superSeeder.UnassignedCount(), "members", len(d.sessions))
	} else if isDamaged == d.isDamaged && d.takedownTime == d.announcedTakedownTime && !isRateLower {
		return
	}
	d.isSeeding, d.isDamaged, d.announcedTakedownTime = isSeeding, isDamaged, d.takedownTime
	for _, s := range d.sessions {
		d.sendStatus(s)
	}
}

// sendStatus sends, in the background, the status as of the time of the write,
// so that the last one to arrive is current.
func (d *distribution) sendStatus(s *session) {
	s.enqueueWrite(func() {
		d.mutex.Lock()
		status := d.buildStatusLocked(time.Now())
		status.IsDamaged = status.IsDamaged || s.isReferred
		d.mutex.Unlock()
		s.sendMessages(budget.Control, status)
	})
}

func (d *distribution) buildStatusLocked(now time.Time) *wire.PackStatus {
	updateSeconds := float64(len(d.sessions)) * acknowledgementBytes / (updateBudgetShare * float64(d.budgetRate))
	return &wire.PackStatus{
		IsSeeding:      d.isSeeding,
		IsDamaged:      d.isDamaged,
		HasBudgetFlag:  d.hasBudgetFlag,
		TakedownTime:   d.takedownTime,
		UpdateInterval: time.Duration(updateSeconds * float64(time.Second)),
		RepeatDelay:    d.computeRepeatDelayLocked(now),
		Rate:           d.budgetRate,
		IsSwarmLarge:   d.superSeeder.IsSwarmLarge(),
		QueueTime:      max(d.superSeeder.ComputeQueueTime(), d.sessionLimit.ComputeQueueTime(now)),
	}
}

// dropSessionLocked removes s and closes its connection.
func (d *distribution) dropSessionLocked(s *session) {
	d.removeSessionLocked(s)
	closeConnection(s.conn)
}

func (d *distribution) removeSessionLocked(s *session) {
	if d.sessions[s.member] == s {
		delete(d.sessions, s.member)
		d.superSeeder.Remove(s.member)
		d.wake.Notify()
	}
}

// enqueueWrite never blocks. If write will not run, it closes the connection and reports false.
func (s *session) enqueueWrite(write func()) bool {
	isQueued := s.writes.Enqueue(write)
	if !isQueued {
		closeConnection(s.conn)
	}
	return isQueued
}

// waitForWrite blocks until write has run or the connection is closed.
func (s *session) waitForWrite(write func()) {
	done := make(chan struct{})
	if s.enqueueWrite(func() { write(); close(done) }) {
		<-done
	}
}

func runWrites(writes ...func()) error {
	for _, write := range writes {
		write()
	}
	return nil
}

// sendMessages is called by a queued write. A failure ends the session through its reader.
func (s *session) sendMessages(priority budget.Priority, messages ...wire.Message) {
	budget.SetPriority(s.conn.NetConn(), priority)
	if s.conn.Send(messages...) != nil {
		closeConnection(s.conn)
	}
}
