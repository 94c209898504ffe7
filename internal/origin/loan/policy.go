package loan

import (
	"time"

	"pollen/internal/protocol/wire"
)

// All coordinators together have these fractions of each origin's rate, in equal parts (journal/one-budget.md).
const (
	// BaseFraction is theirs without a loan. It is what they have while the origin is lost, and what the origin lacks while they are.
	BaseFraction = 0.10
	// MinFraction is never lent, so a restarted coordinator may use it at once.
	MinFraction = 0.01
	// MaxFraction is the most that they borrow, so a restarted origin may use the rest at once.
	MaxFraction = 0.80
	// MaxPartCount is the most of the equal parts of MaxFraction that one coordinator borrows while others need less than theirs.
	// A restarted origin must assume that much for each coordinator that is down.
	MaxPartCount = 2
	// unlistedFraction is for a coordinator that the catalog no longer lists. It fits in the headroom of package budget.
	unlistedFraction = 0.001
)

const (
	// Duration is how long a lender is bound. The borrower stops expiryMargin sooner, which covers late timers and the clocks' drift.
	Duration     = 5 * time.Second
	expiryMargin = 200 * time.Millisecond
	// renewalInterval fits twice in Duration, because an origin counts a loan from its previous response.
	renewalInterval    = 1500 * time.Millisecond
	maxRenewalInterval = 2 * time.Second
	// linkTimeout ends a link without an answer. The loans need none, since they expire by themselves.
	linkTimeout = 30 * time.Second
	// exchangeBytes is what a request and its response take on the wire, with their acknowledgements.
	exchangeBytes = 350
	// minLoanRate, in bytes per second, is the smallest loan to an origin that is worth four times its renewals.
	minLoanRate = 4 * exchangeBytes * float64(time.Second) / float64(renewalInterval)
)

// share is a part of one origin's rate, in units of 1/wire.LoanShareScale.
type share uint32

func convertFraction(fraction float64) share {
	return share(min(max(fraction, 0), 1) * wire.LoanShareScale)
}

func (s share) applyTo(bytesPerSecond int64) int64 {
	return int64(float64(s) / wire.LoanShareScale * float64(bytesPerSecond))
}

// shareRange has one coordinator's part of MinFraction and BaseFraction, and MaxPartCount parts of MaxFraction.
type shareRange struct{ minimum, base, maximum share }

// computeShareRange takes the number of listed coordinators, and whether this one is among them.
func computeShareRange(coordinatorCount int, isListed bool) shareRange {
	if !isListed {
		unlisted := convertFraction(unlistedFraction)
		return shareRange{unlisted, unlisted, unlisted}
	}
	count := float64(coordinatorCount)
	return shareRange{convertFraction(MinFraction / count), convertFraction(BaseFraction / count), convertFraction(MaxFraction * min(MaxPartCount/count, 1))}
}

// term is a coordinator's share of one origin's rate until expiry. Afterwards the coordinator has its base share.
type term struct {
	share  share
	expiry time.Time
}

func (t term) getShare(now time.Time, base share) share {
	if now.Before(t.expiry) {
		return t.share
	}
	return base
}
