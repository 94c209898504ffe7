package swap

import (
	"errors"
	"fmt"

	"pollen/internal/protocol/wire"
)

// ErrExhausted reports a pair in which neither side may send first any more.
var ErrExhausted = errors.New("write-offs have exhausted the limits of the pair")

// ErrInitiatorExhausted reports a pair that can trade only if the responder asks for the session.
var ErrInitiatorExhausted = errors.New("write-offs keep the initiator from sending the first block")

// Open starts a session from the records that the two sides stated in their
// Handshake messages, each of which must be durable before it is sent. Both sides
// reach the same decision: to resume the recorded swaps, or to write them off if
// one side has abandoned them or has lost or falsified its ledger. One record that
// lacks no swap bounds both balances; without one, Open returns ErrHistoryLost.
func Open(ownStatement, partnerStatement Statement) (*Session, error) {
	own, partner := ownStatement.prepareAccount(&partnerStatement), partnerStatement.prepareAccount(&ownStatement)
	if partner.lastRequested() > maxCounter/2 {
		return nil, fmt.Errorf("%w: implausible swap number %d", ErrProtocol, partner.lastRequested())
	}
	if own.stale && partner.stale {
		return nil, ErrHistoryLost
	}
	if (own.stale || ownStatement.IsUnverified) && (partner.stale || partnerStatement.IsUnverified) {
		return nil, ErrUnverified
	}
	isResumed := own.canResume(&partner) && partner.canResume(&own)
	if isResumed {
		own.adoptWriteOffs(&partner)
		partner.adoptWriteOffs(&own)
		own.resumeSwaps(&partner)
	} else {
		own, partner = own.writeOff(&partner), partner.writeOff(&own)
	}
	session := &Session{
		Account: own, partner: partner, ledgerLossCount: ownStatement.History.LossCount,
		confirmed: ownStatement.Account.agreed, partnerConfirmed: partnerStatement.Account.agreed,
		sent: own.acknowledged, resumed: own.agreed, dirty: !own.Settled(),
	}
	discardsSwaps := func(stated *Account) bool { return !isResumed || stated.lastRequested() > own.agreed }
	session.hasDiscardedSwaps = discardsSwaps(&ownStatement.Account)
	if discardsSwaps(&partnerStatement.Account) {
		session.uncommitted = []wire.Message{&wire.Confirm{}} // for the partner's AwaitConfirmation
	}
	session.skipEmptyTransfers()
	return session, nil
}

// AwaitConfirmation makes the session provisional until the partner's first Confirm, if Open has written
// off a swap or withdrawn a request. The responder calls it, because a kernel can deliver
// the Handshake of an abandoned connection after the pair has traded on another.
func (s *Session) AwaitConfirmation() { s.isProvisional = s.hasDiscardedSwaps }

// IsProvisional reports whether the ledger must keep its record from before the session.
func (s *Session) IsProvisional() bool { return s.isProvisional }

// CheckLimits returns ErrExhausted unless the write-offs leave one side enough of
// its limits to begin a swap of pieces of pieceSize bytes. It returns ErrInitiatorExhausted
// if only a yielding side has, and must follow YieldFirstBlock.
func (s *Session) CheckLimits(pieceSize int) error {
	canSendFirst := func(lostPieces, otherLostPieces uint64, credit int64) bool {
		requiredBytes := min(pieceSize, wire.BlockSize)
		if otherLostPieces == MaxBalance { // The other side must first receive a whole piece.
			requiredBytes = pieceSize
		}
		return lostPieces < MaxBalance && credit >= int64(requiredBytes)
	}
	canBegin := canSendFirst(s.lostPieces, s.partnerLostPieces, s.availableCredit()+s.computeRecipientCredit(pieceSize)+s.sumDueDonationBytes())
	if canBegin && !s.isYielding() || canSendFirst(s.partnerLostPieces, s.lostPieces, s.computePartnerCredit(pieceSize)+s.partner.sumDueDonationBytes()) {
		return nil
	}
	if canBegin {
		return ErrInitiatorExhausted
	}
	return fmt.Errorf("%w: %d and %d pieces written off, piece size %d", ErrExhausted, s.lostPieces, s.partnerLostPieces, pieceSize)
}

// computePartnerCredit returns the bytes that the partner could send ahead, in pieces of pieceSize bytes, when the session opened.
func (s *Session) computePartnerCredit(pieceSize int) int64 {
	return s.partner.availableCredit() + s.partner.computeRecipientCredit(pieceSize)
}

// adoptWriteOffs restores the write-offs that only other has recorded.
func (a *Account) adoptWriteOffs(other *Account) {
	a.partnerLostPieces = max(a.partnerLostPieces, other.lostPieces)
	if other.partnerLostPieces > a.lostPieces {
		a.lostPieces, a.lostBytes = other.partnerLostPieces, a.creditWindow()
	}
}

// canResume reports whether a has every swap that other has agreed or still
// awaits, with the same pieces, and has not abandoned them.
func (a *Account) canResume(other *Account) bool {
	return !a.abandoned && !a.lacksSwapsOf(other) && other.received >= a.acknowledged
}

// lacksSwapsOf reports whether other has answered a request or received a transfer
// that a does not record. Both are durable before they are sent, so no crash causes that.
func (a *Account) lacksSwapsOf(other *Account) bool {
	if other.agreed > a.lastRequested() || other.received > a.agreed {
		return true
	}
	for sequence := max(a.pruned, other.pruned) + 1; sequence <= other.agreed; sequence++ {
		own, mirrored := a.getEntry(sequence), other.getEntry(sequence)
		if own.Content != mirrored.Content || own.DownloadPiece != mirrored.UploadPiece || own.DownloadPiece.IsFragment() != mirrored.DownloadPiece.IsFragment() {
			return true
		}
	}
	return false
}

// resumeSwaps completes the requests that the partner had answered and withdraws the
// rest.
func (a *Account) resumeSwaps(partner *Account) {
	for a.agreed < partner.agreed {
		a.agreed++
		a.getEntry(a.agreed).UploadPiece = partner.getEntry(a.agreed).DownloadPiece
	}
	a.withdrawRequests()
	a.started = a.agreed // A restored record can match the partner's and still understate it.
	a.acknowledgeReceipt(partner.received)
}

// writeOff returns an account without open swaps that continues above every number
// that either side has used. What was sent in those swaps and not reciprocated counts
// against the limits permanently.
func (a *Account) writeOff(partner *Account) Account {
	settled, last := *a, max(a.lastRequested(), partner.lastRequested())
	settled.log, settled.abandoned, settled.stale = nil, false, false
	settled.pruned, settled.agreed, settled.received, settled.acknowledged, settled.started = last, last, last, last, last
	settled.lostPieces, settled.lostBytes = a.computeLoss(partner)
	settled.partnerLostPieces, _ = partner.computeLoss(a)
	return settled
}

// computeLoss returns upper bounds on a's pair balance and used credit. If a has an old
// or empty ledger, it may have started every transfer that other has agreed, so other's
// counters raise the bounds. They never lower them.
func (a *Account) computeLoss(other *Account) (pieceCount uint64, byteCount int64) {
	started := max(a.started, a.received)
	if a.abandoned || other.abandoned {
		// Matching logs do not exclude an old ledger, whose started counter is too low.
		started = max(a.agreed, min(other.agreed, a.lastRequested()))
	}
	pieceCount = min(a.lostPieces+started-a.received, MaxBalance)
	var largestSize int64
	for _, entry := range a.Outstanding() {
		largestSize = max(largestSize, int64(entry.PieceSize))
	}
	byteCount = min(a.lostBytes+int64(pieceCount-a.lostPieces)*largestSize, a.creditWindow())
	statedCount := min(other.partnerLostPieces+other.agreed-other.acknowledged, MaxBalance)
	switch {
	case a.stale: // Unlike the pair balance, the credit window covers one ledger only.
		return max(pieceCount, statedCount), byteCount
	case statedCount > pieceCount && (a.lacksSwapsOf(other) || other.acknowledged > a.received):
		return statedCount, a.creditWindow()
	}
	return pieceCount, byteCount
}
