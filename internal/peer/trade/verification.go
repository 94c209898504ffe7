package trade

import (
	"errors"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// verification times the wait of a peer whose ledger is unverified.
type verification struct {
	deadline      time.Time // zero until the first session
	isolatedSince time.Time // of the first refusal since the last session
}

func (e *Engine) isLedgerUnverifiedLocked(now time.Time) bool {
	hasTimedOut := !e.verification.deadline.IsZero() && !now.Before(e.verification.deadline)
	return e.config.Ledger.IsUnconfirmedCopy() || !hasTimedOut && e.config.IsLedgerVerified != nil && !e.config.IsLedgerVerified()
}

// updateVerificationLocked records the result of swap.Open.
func (e *Engine) updateVerificationLocked(now time.Time, openErr error) {
	v := &e.verification
	switch {
	case openErr == nil:
		v.isolatedSince = time.Time{}
		if v.deadline.IsZero() {
			v.deadline = now.Add(wire.VerificationTimeout)
		}
	case !errors.Is(openErr, swap.ErrUnverified) || len(e.listOpenSessionsLocked()) > 0:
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
