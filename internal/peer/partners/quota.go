package partners

import (
	"time"

	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

const (
	// quotaAllowance is the share of the pack by which a member may run ahead of its quota.
	quotaAllowance = 0.02
	// deadlineMargin multiplies a member's remaining time before it is compared with the deadline.
	deadlineMargin = 1.25
)

// QuotaTerms is what a member's quota depends on.
type QuotaTerms struct {
	// Share is a coordinator's last result of match.Matcher.ComputeQuotaShare.
	Share                  float64
	PackSize, MissingBytes int64
	// DownloadRate is the recent rate in bytes per second.
	DownloadRate float64
	// TimeLeft is the time until the deadline, and negative after it.
	TimeLeft time.Duration
}

// quota limits the bytes traded with partners that are not restricted.
type quota struct {
	share       float64
	excessBytes float64
	// lastDelivery is when a restricted partner last sent data.
	lastDelivery time.Time
	isEnforced   bool
}

func (q *quota) recordDelivery(now time.Time, partner *Partner, byteCount int64) {
	if !partner.isRestricted {
		q.excessBytes += float64(byteCount) * q.share
	} else if byteCount > 0 {
		q.excessBytes, q.lastDelivery = max(0, q.excessBytes-float64(byteCount)*(1-q.share)), now
	}
}

// SetReachability records the class that the partner claims.
func (p *Partner) SetReachability(class wire.Reachability) { p.isRestricted = class == wire.Restricted }

// UpdateQuota decides what MayTrade returns until the next call. A member
// never waits for restricted partners that do not deliver, or at the risk of
// missing the deadline itself.
func (s *Set) UpdateQuota(now time.Time, terms QuotaTerms) {
	q := &s.quota
	isAtRisk := terms.TimeLeft > 0 && deadlineMargin*float64(terms.MissingBytes) > terms.DownloadRate*terms.TimeLeft.Seconds()
	q.share = min(terms.Share, match.MaxQuotaShare)
	q.isEnforced = q.share > 0 && !isAtRisk && now.Sub(q.lastDelivery) < s.timers.Rotation &&
		q.excessBytes > quotaAllowance*float64(terms.PackSize)
}

// MayTrade reports whether the quota permits another swap with partner.
func (s *Set) MayTrade(partner *Partner) bool {
	return !s.quota.isEnforced || partner.isRestricted
}
