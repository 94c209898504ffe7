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
	Share float64
	// MinProgress is its last result of match.Matcher.ComputeMinProgress.
	MinProgress            int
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
	minProgress int
	// lastDelivery is when a served partner last sent data.
	lastDelivery time.Time
	// isActive is set while served partners deliver, and isEnforced while the others have also had more than their share.
	isActive, isEnforced bool
}

// isServed reports whether the quota is for partner.
func (q *quota) isServed(partner *Partner) bool {
	return partner.isRestricted && partner.progress >= q.minProgress
}

func (q *quota) recordDelivery(now time.Time, partner *Partner, byteCount int64) {
	if !q.isServed(partner) {
		q.excessBytes += float64(byteCount) * q.share
	} else if byteCount > 0 {
		q.excessBytes, q.lastDelivery = max(0, q.excessBytes-float64(byteCount)*(1-q.share)), now
	}
}

// SetReachability records the class that the partner claims.
func (p *Partner) SetReachability(class wire.Reachability) { p.isRestricted = class == wire.Restricted }

// SetProgress records the part of the pack that the partner has announced, from 0 to wire.FullProgress.
func (p *Partner) SetProgress(progress int) { p.progress = progress }

// UpdateQuota decides what MayTrade returns until the next call. A member
// never waits for restricted partners that do not deliver, or at the risk of
// missing the deadline itself.
func (s *Set) UpdateQuota(now time.Time, terms QuotaTerms) {
	q := &s.quota
	isAtRisk := terms.TimeLeft > 0 && deadlineMargin*float64(terms.MissingBytes) > terms.DownloadRate*terms.TimeLeft.Seconds()
	q.share, q.minProgress = min(terms.Share, match.MaxQuotaShare), terms.MinProgress
	q.isActive = q.share > 0 && !isAtRisk && now.Sub(q.lastDelivery) < s.timers.Rotation
	q.isEnforced = q.isActive && q.excessBytes > quotaAllowance*float64(terms.PackSize)
}

// MayTrade reports whether the quota permits another swap with partner.
func (s *Set) MayTrade(partner *Partner) bool {
	if partner.isRestricted {
		return !s.quota.isActive || s.quota.isServed(partner)
	}
	return !s.quota.isEnforced
}
