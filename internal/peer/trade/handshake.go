package trade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// handshakeTimeout bounds the exchange of Handshake messages.
const handshakeTimeout = 10 * time.Second

var errRefused = errors.New("session refused")

// Serve trades on a connection that another member opened. It returns, having
// closed conn, when the session ends or ctx is done.
func (e *Engine) Serve(ctx context.Context, conn Conn) {
	s := e.newSession(conn)
	s.run(ctx, s.answerHandshake)
}

// initiateHandshake performs the handshake of the side that asked for the session.
func (s *session) initiateHandshake(swarm *swarmState) error {
	var own *wire.Handshake
	err := s.updateState(func() (err error) {
		if own, err = s.prepareHandshakeLocked(swarm); err == nil {
			own.IsOftenRefused, own.IsSearching = swarm.refusals.IsOftenRefused(), swarm.isSearchingLocked()
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := s.sendHandshake(own); err != nil {
		return err
	}
	remote, err := s.receiveHandshake()
	if isRefused := errors.Is(err, errRefused); !s.isUneven && (isRefused || err == nil) {
		s.engine.Submit(func() { swarm.refusals.RecordAnswer(isRefused) })
	}
	if err != nil {
		return err
	}
	if remote.Content != swarm.info.Content {
		return fmt.Errorf("%w: Handshake for content %x, expected %x", swap.ErrProtocol, remote.Content, swarm.info.Content)
	}
	s.confirmLedger(remote)
	return s.updateState(func() error {
		// The answer, or an interruption, may have outdated own. A change of either field can only refuse the session.
		own.History, own.IsUnverified = s.engine.config.Ledger.History(), own.IsUnverified || s.engine.isLedgerUnverifiedLocked(time.Now())
		return s.openSwapsLocked(own, remote)
	})
}

// answerHandshake performs the other side's handshake.
func (s *session) answerHandshake() error {
	s.stats.IsInbound = true
	remote, err := s.receiveHandshake()
	if err != nil {
		return err
	}
	s.isUneven = remote.IsUneven
	s.confirmLedger(remote)
	var own *wire.Handshake
	err = s.updateState(func() error {
		swarm, err := s.engine.findSwarmLocked(remote.Content)
		if err != nil {
			return err
		}
		if s.hasOtherDeviceLocked(remote.History) {
			return fmt.Errorf("%w: another device of the member is connected", errRefused)
		}
		own, err = s.prepareHandshakeLocked(swarm)
		if err != nil {
			return err
		}
		return s.openSwapsLocked(own, remote)
	})
	// An error that follows from the two statements is answered with own, from which the
	// initiator derives the same error.
	if err != nil && !isPairUnusable(err) && !errors.Is(err, swap.ErrUnverified) {
		return errors.Join(err, s.conn.Send(&wire.Close{}))
	}
	return errors.Join(err, s.sendHandshake(own))
}

// hasOtherDeviceLocked reports whether the member has an open session from a ledger other
// than that of history. Replacing it would write off swaps that it can still finish.
func (s *session) hasOtherDeviceLocked(history wire.LedgerHistory) bool {
	existing := s.engine.sessions[s.member]
	if existing == nil || existing.swaps == nil {
		return false
	}
	position, _ := existing.swaps.PartnerPosition()
	return history.Lacks(position)
}

// isPairUnusable reports whether err follows from the pair's two statements and
// will recur in the next session.
func isPairUnusable(err error) bool {
	return errors.Is(err, swap.ErrExhausted) || errors.Is(err, swap.ErrHistoryLost)
}

// prepareHandshakeLocked registers the session and returns this side's statement.
func (s *session) prepareHandshakeLocked(swarm *swarmState) (*wire.Handshake, error) {
	if err := s.registerSessionLocked(swarm); err != nil {
		return nil, err
	}
	ledger := s.engine.config.Ledger
	s.initialRecord = ledger.Get(s.member)
	_, stated := swap.SplitRecord(s.initialRecord)
	return &wire.Handshake{
		Content: swarm.info.Content, Account: stated, History: ledger.History(),
		IsUnverified: s.engine.isLedgerUnverifiedLocked(time.Now()), IsUneven: s.isUneven, CanOmitPadding: true,
	}, nil
}

// sendHandshake syncs the ledger first, because the partner may act on the record in own.Account.
func (s *session) sendHandshake(own *wire.Handshake) error {
	if len(own.Account) > 0 {
		if err := s.engine.config.Ledger.Sync(); err != nil {
			return err
		}
	}
	own.UploadRate = uint64(s.engine.config.Network.UploadRate())
	return s.conn.Send(own)
}

func (s *session) receiveHandshake() (*wire.Handshake, error) {
	message, err := s.conn.Receive()
	if err != nil {
		return nil, err
	}
	remote, ok := message.(*wire.Handshake)
	if !ok {
		return nil, fmt.Errorf("%w by the partner", errRefused)
	}
	return remote, nil
}

// registerSessionLocked makes s the member's only session, which gives it exclusive use
// of the ledger record.
func (s *session) registerSessionLocked(swarm *swarmState) error {
	e := s.engine
	if e.isRevoked(s.member) {
		return errRevoked
	}
	if entry := e.getBackoffLocked(swarm, s.member); s.member == e.config.Self || entry.refuseInbound && time.Now().Before(entry.until) {
		return fmt.Errorf("%w: the member is this peer, or stalled or had nothing to swap recently", errRefused)
	}
	s.swarm = swarm
	if existing := e.sessions[s.member]; existing != nil {
		if !s.isUneven && e.mayTakeSparePairLocked(swarm, existing) {
			e.sparePairTime = time.Now()
		} else if !s.shouldReplace(existing) {
			return fmt.Errorf("%w: the member is already connected", errRefused)
		}
		s.hasDisplaced = swarm.info.IsPreferred && existing.swarm != swarm
		existing.stopLocked(errSuperseded)
	}
	e.sessions[s.member] = s
	return nil
}

// shouldReplace decides between two connections to one member, alike on both
// sides. A member that connects again has lost the old connection, unless both
// connected at once; then the connection from the lower member number stays.
func (s *session) shouldReplace(existing *session) bool {
	if !s.stats.IsInbound || s.swarm.hasPriorityOver(existing.swarm) || existing.swarm.hasPriorityOver(s.swarm) {
		return s.swarm.hasPriorityOver(existing.swarm)
	}
	simultaneous := !existing.stats.IsInbound && time.Since(existing.created) < handshakeTimeout
	return !simultaneous || s.member < s.engine.config.Self
}

// openSwapsLocked reconciles the two accounts and offers the member to the swarm. A member
// that the swarm refuses still gets a session to settle open swaps.
func (s *session) openSwapsLocked(own, remote *wire.Handshake) error {
	swaps, err := s.reconcileAccountsLocked(own, remote)
	if err != nil {
		return err
	}
	now := time.Now()
	s.lastProgress, s.stats.Member, s.stats.UploadRate = now, s.member, float64(remote.UploadRate)
	s.stats.IsOftenRefused, s.stats.IsNewPair = remote.IsOftenRefused, swaps.IsUnused()
	switch policy, hasUnevenPolicy := s.swarm.Swarm.(UnevenPolicy); {
	case s.swarm.isDraining:
	case !s.isUneven:
		s.partner = s.swarm.addPartnerLocked(now, &s.stats, remote.IsSearching)
	case hasUnevenPolicy && swaps.CanDonate():
		s.partner = policy.AddUnevenPartner(now, &s.stats)
	}
	if s.partner == nil && swaps.Settled() {
		return fmt.Errorf("%w: no free slot", errRefused)
	}
	s.swaps, s.canPartnerOmitPadding = swaps, remote.CanOmitPadding
	s.resumeOpenSwapsLocked()
	s.announceHoldingsLocked()
	s.engine.Wake()
	return nil
}

func (s *session) resumeOpenSwapsLocked() {
	for _, agreement := range s.swaps.Agreements() {
		if _, isRetained := s.swaps.FindRetainedFragment(agreement.UploadPiece); isRetained {
			s.tracePiece(trace.FragmentRestored, swap.Position{Agreement: agreement}, agreement.UploadPiece, 0)
		}
		s.traceAgreement(agreement)
	}
	for _, outstanding := range s.swaps.Outstanding() {
		if outstanding.Content == s.swarm.info.Content && s.swarm.Reserve(outstanding.DownloadPiece) {
			s.reserved = append(s.reserved, outstanding.DownloadPiece)
		}
	}
	s.mayHaveLostPieces = slices.ContainsFunc(s.swaps.Unacknowledged(), func(unacknowledged swap.Swap) bool {
		return s.swarm.info.IsUrgent || unacknowledged.Content != s.swarm.info.Content
	})
}

func (s *session) reconcileAccountsLocked(local, remote *wire.Handshake) (*swap.Session, error) {
	own, err := swap.DecodeAccount(s.initialRecord)
	if err != nil {
		return nil, fmt.Errorf("read the ledger: %w", err)
	}
	if own.Banned() {
		return nil, fmt.Errorf("%w in an earlier session", errInvalidData)
	}
	stated, err := swap.DecodeAccount(remote.Account)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", swap.ErrProtocol, err)
	}
	s.lossCount, s.countedDonations = local.History.LossCount, getDonations(&own)
	// Without VerifyTag, a member could invent a position for each of its partners. All of
	// them would record a loss, and then refuse each other with swap.ErrHistoryLost.
	if position, tag := stated.PartnerPosition(); !local.History.Contains(position) && s.engine.config.Ledger.VerifyTag(position, tag) {
		s.engine.config.Ledger.CheckPosition(position)
		if lossCount := s.engine.config.Ledger.LossCount(); lossCount != s.lossCount {
			if s.engine.needsSync, s.lossCount = true, lossCount; !local.History.Lacks(position) {
				return nil, errLossRecorded // The partner cannot derive that loss from local.History.
			}
		}
	}
	swaps, err := swap.Open(
		swap.Statement{Account: own, History: local.History, IsUnverified: local.IsUnverified},
		swap.Statement{Account: stated, History: remote.History, IsUnverified: remote.IsUnverified})
	s.engine.updateVerificationLocked(time.Now(), err)
	if err != nil {
		return nil, err
	}
	for _, open := range swaps.Unsettled() {
		if _, err := s.engine.findSwarmLocked(open.Content); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnsettledContent, err)
		}
	}
	if s.engine.awaitsOwedPieceLocked(&swaps.Account) {
		return nil, fmt.Errorf("%w: a piece that this peer owes must first be fetched again", errRefused)
	}
	if s.stats.IsInbound {
		swaps.YieldFirstBlock()
		swaps.AwaitConfirmation()
	}
	return swaps, swaps.CheckLimits(s.swarm.info.PieceSize)
}
