package trade

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// maxOutboxLength bounds the messages queued for a partner that does not read.
const maxOutboxLength = 1024

// The causes of a session's end, other than I/O errors.
var (
	errFinished     = errors.New("all swaps finished")
	errStalled      = errors.New("the partner stalled")
	errSuperseded   = errors.New("a newer connection replaced this one")
	errLossRecorded = errors.New("the ledger has recorded a loss since the handshake")
	errRevoked      = errors.New("the operator has revoked the partner")
	// errUnsettledContent means that this peer cannot read a content of which the pair has an open swap, which precedes all others in its log.
	errUnsettledContent = errors.New("an open swap cannot be settled")
	errInvalidData      = errors.New("the partner sent invalid data")
)

// session is one connection to one member.
type session struct {
	engine   *Engine
	conn     Conn
	member   identity.MemberID
	created  time.Time
	sendable wait.Signal   // wakes the sender
	stopped  chan struct{} // closed when cause is set
	finished chan struct{} // closed when run returns

	// These are set before the session is registered.
	isUneven    bool // the session is for one uneven swap
	donationCap DonationCap

	// Guarded by engine.mutex.
	swarm             *swarmState
	swaps             *swap.Session  // nil until the handshake succeeds
	partner           Partner        // nil unless the session agrees new swaps
	stats             PartnerStats   // the handshake sets the first three fields, which then never change
	lossCount         uint32         // the ledger's losses that the handshake allowed for
	reserved          []wire.PieceID // reservations in swarm that this session owns
	initialRecord     []byte         // the ledger's record at the handshake
	countedDonations  pairDonations  // the pair's part of Engine.totals
	recordedBytes     int64          // the part of stats.ReceivedBytes that swarm.deliveries has had
	outbox            []wire.Message
	offered           deltaExchange
	fragments         *swarmState // of the latest entry swap, or nil
	hasReceivedPiece  bool
	hasDisplaced      bool      // it is for a preferred swarm, and has replaced a session for another
	idleStart         time.Time // see shouldYieldLocked
	closeSent         bool
	hasSentSlowSync   bool
	hasSlowPartner    bool // it has sent wire.SlowSync
	mayHaveLostPieces bool // a resumed transfer is of a stream, whose pieces expire, or of another content
	lastProgress      time.Time
	proposedAt        time.Time // of the request for timedSequence, or zero if none is being timed
	timedSequence     uint64
	writingLastBlock  bool          // a piece counts as sent but still waits for the uplink
	retryInterval     time.Duration // zero unless the last request was rejected
	retryAt           time.Time
	cause             error

	canPartnerOmitPadding bool // from its Handshake
}

func (e *Engine) newSession(conn Conn) *session {
	return &session{
		engine:   e,
		conn:     conn,
		member:   conn.Member(),
		created:  time.Now(),
		sendable: wait.NewSignal(),
		stopped:  make(chan struct{}),
		finished: make(chan struct{}),
	}
}

// run performs handshake and then trades until the session stops.
func (s *session) run(ctx context.Context, handshake func() error) {
	defer close(s.finished)
	var group sync.WaitGroup
	group.Go(func() {
		timer := time.AfterFunc(handshakeTimeout, func() { s.stop(context.DeadlineExceeded) })
		err := handshake()
		timer.Stop()
		if err == nil && !s.isUneven {
			detach := s.conn.Establish(s.swarm.info, s.postMessage)
			defer detach()
		}
		if err == nil {
			group.Go(func() { s.stop((&sender{session: s}).run()) })
			err = (&receiver{session: s}).run()
		}
		s.stop(err)
	})
	select {
	case <-s.stopped:
	case <-ctx.Done():
		s.stop(ctx.Err())
	}
	_ = s.conn.Close() // The ledger, not the connection, records what was delivered.
	group.Wait()
	s.engine.config.Logger.Debug("session ended", "member", s.member, "cause", s.cause,
		"duration", time.Since(s.created), "received_bytes", s.stats.ReceivedBytes, "is_uneven", s.isUneven)
}

// updateState runs change under the engine's mutex, unless the session has stopped.
// A stopped session must not change: a newer one may own its ledger record.
func (s *session) updateState(change func() error) error {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if s.cause != nil {
		return s.cause
	}
	return change()
}

func (s *session) stop(cause error) {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	s.stopLocked(cause)
}

// stopLocked ends the session for the first cause given. Open swaps stay in the
// ledger for the next session with this member.
func (s *session) stopLocked(cause error) {
	if s.cause != nil {
		return
	}
	s.cause = cause
	close(s.stopped)
	e := s.engine
	if e.sessions[s.member] != s {
		return
	}
	delete(e.sessions, s.member)
	e.recordBackoffLocked(time.Now(), s, cause)
	if s.swarm.info.IsUrgent && errors.Is(cause, errUnsettledContent) {
		e.blockedStreamTime.Store(new(time.Now()))
	}
	if s.swaps == nil {
		return
	}
	s.startDrainLocked()
	s.countDonationsLocked()
	s.recordDeliveryLocked()
	for _, piece := range s.reserved {
		s.swarm.Release(piece)
	}
	s.swarm.deferOutstandingLocked(&s.swaps.Account)
	if errors.Is(cause, errInvalidData) {
		s.swaps.BanPartner()
		e.needsSync = true
		e.config.Trace.Record(trace.Event{Kind: trace.PartnerBanned, Partner: s.member})
	}
	if len(s.swaps.Unsettled()) > 0 || e.config.Ledger.Get(s.member) != nil { // A pair's first request creates its record.
		s.putRecordLocked(s.swaps.Encode())
	}
	e.Wake()
}

// startDrainLocked stops agreeing swaps.
func (s *session) startDrainLocked() {
	if s.partner != nil {
		s.partner.Remove()
		s.partner = nil
		s.engine.Wake() // The swarm has a free slot.
	}
}

// checkFinishedLocked returns errFinished once both sides have sent Close.
func (s *session) checkFinishedLocked() error {
	if s.closeSent && s.swaps.CloseReceived() {
		return errFinished
	}
	return nil
}

// postMessage queues a message of another protocol. A stopped session discards it.
func (s *session) postMessage(message wire.Message) {
	s.engine.Submit(func() {
		s.enqueueMessagesLocked(message)
		s.sendable.Notify()
	})
}

func (s *session) enqueueMessagesLocked(messages ...wire.Message) {
	if len(s.outbox) >= maxOutboxLength {
		s.stopLocked(errStalled)
		return
	}
	s.outbox = append(s.outbox, messages...)
}

// takeReservationLocked reports whether the session owned the reservation of the
// swap's DownloadPiece, which it passes to the caller.
func (s *session) takeReservationLocked(entry swap.Swap) bool {
	index := slices.Index(s.reserved, entry.DownloadPiece)
	if index < 0 || entry.Content != s.swarm.info.Content {
		return false
	}
	s.reserved = slices.Delete(s.reserved, index, index+1)
	return true
}

func (s *session) traceAgreement(agreement swap.Agreement) {
	s.engine.config.Trace.Record(trace.Event{
		Kind: trace.SwapAgreed, Partner: s.member, Content: uint64(agreement.Content),
		Sequence: agreement.Sequence, Piece: uint64(agreement.UploadPiece), OtherPiece: uint64(agreement.DownloadPiece),
	})
}

func (s *session) tracePiece(kind trace.Kind, position swap.Position, piece wire.PieceID, length int) {
	s.engine.config.Trace.Record(trace.Event{
		Kind: kind, Partner: s.member, Content: uint64(position.Content), Sequence: position.Sequence,
		Piece: uint64(piece), Offset: uint32(position.Offset), Length: uint32(length),
	})
}
