package systemsim

import (
	"errors"
	"path"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/swap"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
)

// This file checks that a pair writes off swaps only after a fault of one of its own members that forces it to.

// pairError is a logged error that only lost records or lost pieces explain.
type pairError struct {
	pair
	sessionStart, time time.Time
	err                error
}

func isPairError(err error) bool {
	return errors.Is(err, swap.ErrExhausted) || errors.Is(err, swap.ErrHistoryLost) || errors.Is(err, trade.ErrPieceLost)
}

func (e *evidence) addPairError(logged pairError) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pairErrors = append(e.pairErrors, logged)
}

// stepWallTime can end the retention of a superseded version.
func (m *machine) stepWallTime(step time.Duration) {
	if m.forwardStepSum += max(step, 0); m.forwardStepSum+time.Since(m.swarm.start)+recoveryTimeout >= correction.RetentionPeriod {
		m.retentionEndTime.CompareAndSwap(nil, new(time.Now()))
	}
	m.clock.StepWallTime(step)
}

// checkWriteOffs checks the logged errors, and the write-offs in the final ledgers.
func (s *swarm) checkWriteOffs() {
	for _, logged := range s.evidence.pairErrors {
		if !s.isForced(logged) {
			s.evidence.addViolation(Protocol, "%s at %v: no fault explains the end of a session with member %d: %v",
				logged.memberName, logged.time.Sub(s.start), logged.partner, logged.err)
		}
	}
	for _, m := range s.members {
		records, err := m.openLedgerCopy()
		if err != nil {
			continue // A member that was revoked early has none.
		}
		for _, partner := range records.Members() {
			account, err := swap.DecodeAccount(records.Get(partner))
			if err != nil || account.HasWriteOffBesidesDonation() && !m.mayWriteOff(s.getMember(partner), time.Now()) {
				s.evidence.addViolation(Protocol, "%s: no fault explains the write-off with member %d in %+v (error %v)", m.name, partner, account, err)
			}
		}
	}
}

func (s *swarm) getMember(id identity.MemberID) *member { return s.members[id-1] }

func (m *member) openLedgerCopy() (*ledger.Ledger, error) {
	return ledger.Open(m.disk.Clone(), path.Join(m.getStateDirectory(), "ledger"))
}

// ledgerCopies has the current ledger of each member that has one.
type ledgerCopies map[*member]*ledger.Ledger

func (s *swarm) copyLedgers() ledgerCopies {
	copies := ledgerCopies{}
	for _, m := range s.members {
		if records, err := m.openLedgerCopy(); err == nil {
			copies[m] = records
		}
	}
	return copies
}

// forbidsLiveSwaps reports whether the pair's records allow neither side to send the first live piece.
func (c ledgerCopies) forbidsLiveSwaps(m, partner *member) bool {
	if c[m] == nil || c[partner] == nil {
		return false
	}
	buildStatement := func(owner, other *member) swap.Statement {
		account, _ := swap.DecodeAccount(c[owner].Get(other.invitation.Member)) // checkWriteOffs reports the error.
		return swap.Statement{Account: account, History: c[owner].History()}
	}
	session, err := swap.Open(buildStatement(m, partner), buildStatement(partner, m))
	if err == nil {
		err = session.CheckLimits(live.MaxPieceSize)
	}
	return isPairError(err)
}

func (s *swarm) isForced(logged pairError) bool {
	source := s.findMachine(logged.memberName)
	if source == nil {
		return true // A second device has an empty ledger.
	}
	switch m, partner := s.findMember(source), s.getMember(logged.partner); {
	case errors.Is(logged.err, trade.ErrPieceLost):
		deletesOwedPiece := func(full audit.Period) bool { // Retained versions and removed files are deleted.
			return !full.Start.After(logged.time) && m.hasRequestedBefore(partner, full.End)
		}
		return m.owesDiscardedContent(logged.partner, logged.time) || m.mayLackRecordOf(partner, logged.time) ||
			slices.ContainsFunc(m.fullDiskPeriods, deletesOwedPiece) ||
			m.removesFiles() && m.hadUnansweredRequest(logged.partner, logged.sessionStart) ||
			s.plan.Stream != nil && m.hasCrossedExpiredRequest(logged.partner, logged.time)
	case errors.Is(logged.err, swap.ErrHistoryLost):
		return m.mayLackRecords(logged.time) && (partner.mayLackRecords(logged.time) || s.mayBeAbandonedHandshake(m, partner, logged))
	default:
		return m.mayWriteOff(partner, logged.time) || s.mayBeAbandonedHandshake(m, partner, logged) || s.isRefusalOfSecondDevice(m, partner, logged)
	}
}

// owesDiscardedContent reports whether a swap with partner that can be open at instant is of a version whose
// retention a clock step has ended, or of the pack of a group that m has left.
func (m *member) owesDiscardedContent(partner identity.MemberID, instant time.Time) bool {
	contents, lastSequence := map[uint64]uint64{}, uint64(0)
	m.visitEvents(func(event trace.Event) {
		if event.Kind == trace.SwapAgreed && event.Partner == partner && event.Time <= instant.UnixNano() {
			contents[event.Sequence], lastSequence = event.Content, event.Sequence
		}
	})
	retentionEnd := m.retentionEndTime.Load()
	hasLeftGroup := slices.ContainsFunc(m.juryAbsences, func(absence audit.GroupAbsence) bool { return !absence.Start.After(instant) })
	for index, published := range m.swarm.publications {
		if content := published.Header().ContentID(); contents[lastSequence] != content && contents[lastSequence-1] != content {
			continue
		}
		isSuperseded := slices.ContainsFunc(m.swarm.publications[index+1:], func(later publication) bool {
			return later.packName == published.packName && !later.Header().Published.After(instant)
		})
		isOfGroup := published.packName == juryPack || published.packName == catalog.FormatEditionName(juryPack)
		if isOfGroup && hasLeftGroup || isSuperseded && retentionEnd != nil && !retentionEnd.After(instant) {
			return true
		}
	}
	return false
}

// isRefusalOfSecondDevice reports whether the other side of the session was an idle second device of partner, whose
// empty ledger lacks the pair's earlier swaps. That explains the refusal, but no write-off in a ledger.
func (s *swarm) isRefusalOfSecondDevice(m, partner *member, logged pairError) bool {
	return m.hasRequestedBefore(partner, logged.sessionStart) && slices.ContainsFunc(s.evidence.pairErrors, func(other pairError) bool {
		isConcurrent := !other.sessionStart.After(logged.time) && !logged.sessionStart.After(other.time)
		return other.pair == pair{partner.name + secondDeviceSuffix, m.invitation.Member} && errors.Is(other.err, swap.ErrExhausted) && isConcurrent
	})
}

// mayBeAbandonedHandshake reports whether m may have refused an outdated Handshake, which looks like a
// rollback of partner. Only m then logs the refusal, and the pair has traded on another connection.
func (s *swarm) mayBeAbandonedHandshake(m, partner *member, logged pairError) bool {
	return m.hasRequestedBefore(partner, logged.time) &&
		!slices.ContainsFunc(s.evidence.pairErrors, func(other pairError) bool { return other.pair == pair{partner.name, m.invitation.Member} })
}

// hasRequestedBefore reports whether m requested a swap with partner before instant. Only then can the pair have one open.
func (m *member) hasRequestedBefore(partner *member, instant time.Time) (isFound bool) {
	m.visitEvents(func(event trace.Event) {
		isFound = isFound || event.Kind == trace.SwapRequested && event.Partner == partner.invitation.Member && event.Time <= instant.UnixNano()
	})
	return isFound
}

// mayLackRecordOf reports whether, by instant, m has lost a disk after a request to partner.
func (m *member) mayLackRecordOf(partner *member, instant time.Time) bool {
	return slices.ContainsFunc(m.diskFaults, func(fault audit.DiskFault) bool {
		return !fault.Time.After(instant) && m.hasRequestedBefore(partner, fault.Time)
	})
}

// hadUnansweredRequest reports whether the ledger of m may have lacked the answer to its last request to partner
// at instant. The answer can name any piece, and a removal does not wait for an absent partner.
func (m *member) hadUnansweredRequest(partner identity.MemberID, instant time.Time) bool {
	var requested, agreed, durable uint64
	m.visitEvents(func(event trace.Event) {
		switch {
		case event.Time >= instant.UnixNano():
		case event.Kind == trace.ProcessStarted:
			agreed = durable
		case event.Partner != partner:
		case event.Kind == trace.SwapRequested:
			requested = event.Sequence
		case event.Kind == trace.SwapAgreed:
			agreed = event.Sequence
		case event.Kind == trace.BlockSent:
			durable = max(durable, event.Sequence)
		}
	})
	return requested > agreed
}

// hasCrossedExpiredRequest reports whether, by instant, a request of m crossed one of partner for a
// live piece that had expired. Requests that cross agree a swap, which m cannot reject.
func (m *member) hasCrossedExpiredRequest(partner identity.MemberID, instant time.Time) (isFound bool) {
	heldTimes, requestTimes := map[uint64]int64{}, map[uint64]int64{} // by piece, and by swap number
	m.visitEvents(func(event trace.Event) {
		switch {
		case event.Content != uint64(wire.LiveContent) || event.Time > instant.UnixNano():
		case event.Kind == trace.PieceHeld:
			heldTimes[event.Piece] = event.Time
		case event.Partner != partner:
		case event.Kind == trace.SwapRequested:
			requestTimes[event.Sequence] = event.Time
		case event.Kind == trace.SwapAgreed:
			requestTime, isFirst := requestTimes[event.Sequence]
			isExpired := time.Duration(event.Time-heldTimes[event.Piece]) >= m.swarm.plan.Stream.Deadline
			isFound = isFound || isFirst && requestTime < event.Time && isExpired
			delete(requestTimes, event.Sequence)
		}
	})
	return isFound
}

// mayLackRecords reports whether a process of m has had an empty or restored disk by instant.
func (m *member) mayLackRecords(instant time.Time) bool {
	return len(m.diskFaults) > 0 && !m.diskFaults[0].Time.After(instant) || len(m.idleRuns) > 0 && !m.idleRuns[0].start.After(instant)
}

func (m *member) mayWriteOff(partner *member, instant time.Time) bool {
	isPieceLoss := func(logged pairError) bool {
		isOfPair := logged.pair == pair{m.name, partner.invitation.Member} || logged.pair == pair{partner.name, m.invitation.Member}
		return isOfPair && errors.Is(logged.err, trade.ErrPieceLost)
	}
	return m.mayLackRecordOf(partner, instant) || partner.mayLackRecordOf(m, instant) || slices.ContainsFunc(m.swarm.evidence.pairErrors, isPieceLoss)
}
