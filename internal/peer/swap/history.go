package swap

import (
	"errors"
	"slices"

	"pollen/internal/protocol/wire"
)

// ErrHistoryLost reports a pair whose balance neither side can bound.
var ErrHistoryLost = errors.New("both members have lost ledger records since their last session")

// ErrUnverified reports a pair that must wait until one side can rely on its record.
var ErrUnverified = errors.New("neither member can yet exclude a loss of ledger records")

// Statement is what one side states in its Handshake.
type Statement struct {
	Account      Account
	History      wire.LedgerHistory
	IsUnverified bool
}

// PartnerPosition returns the ledger position that the partner stated in the last
// recorded session, and its tag.
func (a *Account) PartnerPosition() (position wire.LedgerPosition, tag uint64) {
	return a.partnerPosition, a.partnerTag
}

// IsStale reports whether s.Account may lack swaps: its ledger has recorded a loss
// since it last received a piece of the pair, or lacks the position that it stated in the last session.
func (s *Statement) IsStale(other *Statement) bool {
	return s.Account.lossCount != s.History.LossCount || s.History.Lacks(other.Account.partnerPosition)
}

// prepareAccount returns a copy of s.Account for the session that s and other open.
func (s *Statement) prepareAccount(other *Statement) Account {
	account := s.Account
	account.log = slices.Clone(account.log)
	account.stale = s.IsStale(other)
	account.partnerPosition, account.partnerTag = other.History.LastPosition(), other.History.Tag
	return account
}
