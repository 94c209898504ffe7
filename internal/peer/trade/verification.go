package trade

import (
	"cmp"
	"errors"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// verification times the wait of a peer whose ledger is unverified.
// It begins at the start, and again after each interruption.
type verification struct {
	interruptionCount uint64
	deadline          time.Time // zero until the first session
	isolatedSince     time.Time // of the first refusal since the last session
}

func (e *Engine) isLedgerUnverifiedLocked(now time.Time) bool {
	isVerified := e.config.IsLedgerVerified == nil || e.config.IsLedgerVerified()
	if e.config.CountInterruptions != nil {
		if count := e.config.CountInterruptions(); count != e.verification.interruptionCount {
			e.verification = verification{interruptionCount: count}
		}
	}
	hasTimedOut := !e.verification.deadline.IsZero() && !now.Before(e.verification.deadline)
	return e.config.Ledger.IsUnconfirmedCopy() || !hasTimedOut && !isVerified
}

// confirmLedger calls Config.ConfirmLedger if this side's record alone would bound the pair of remote.
// Among other sessions it does so only for a stale partner: after an outage many are unverified, and each would cost a query.
func (s *session) confirmLedger(remote *wire.Handshake) {
	e := s.engine
	own, ownErr := swap.DecodeAccount(e.config.Ledger.Get(s.member))
	stated, statedErr := swap.DecodeAccount(remote.Account)
	if e.config.ConfirmLedger == nil || ownErr != nil || statedErr != nil { // reconcileAccountsLocked reports the errors.
		return
	}
	isPartnerStale := (&swap.Statement{Account: stated, History: remote.History}).IsStale(&swap.Statement{Account: own})
	if !isPartnerStale && !remote.IsUnverified {
		return
	}
	e.mutex.Lock()
	isNeeded := !e.isLedgerUnverifiedLocked(time.Now()) && (isPartnerStale || len(e.listOpenSessionsLocked()) == 0)
	e.mutex.Unlock()
	if isNeeded {
		e.config.ConfirmLedger()
	}
}

// updateVerificationLocked records the result of swap.Open.
func (e *Engine) updateVerificationLocked(now time.Time, openErr error) {
	v := &e.verification
	switch {
	case openErr == nil:
		v.isolatedSince = time.Time{}
		v.deadline = cmp.Or(v.deadline, now.Add(wire.VerificationTimeout))
	case !errors.Is(openErr, swap.ErrUnverified):
	case len(e.listOpenSessionsLocked()) > 0: // They may be older than the interruption.
		v.deadline = cmp.Or(v.deadline, now.Add(wire.VerificationTimeout))
	case v.isolatedSince.IsZero():
		v.isolatedSince = now
	case now.Sub(v.isolatedSince) >= wire.ShortVerificationTimeout:
		v.deadline = now
	}
}

// stopStaleSessionsLocked ends the sessions that opened before a loss was recorded. Only
// a new handshake can tell whether either side still has a complete record of the pair.
func (e *Engine) stopStaleSessionsLocked() {
	lossCount := e.config.Ledger.LossCount()
	for _, s := range e.sessions {
		if s.swaps != nil && s.lossCount != lossCount {
			s.stopLocked(errLossRecorded)
		}
	}
}
