package coordinator

import (
	"context"
	"slices"
	"time"

	"pollen/internal/protocol/wire"
)

// clockRefreshInterval keeps the drift of a member's uptime against this clock far below a second.
const clockRefreshInterval = 15 * time.Minute

// acceptReport makes report the session's, with a receipt for each period, and sends the new receipts. A revoked member gets no signed one.
func (c *Coordinator) acceptReport(ctx context.Context, session *session, report wire.Report) error {
	isRevoked := c.config.Catalogs.IsRevoked(session.member)
	if !isRevoked {
		c.updates.recordReport(c.config.Catalogs.Current(), session.member, &report)
	}
	answer := &wire.Receipts{ByPeriod: map[uint32]wire.Receipt{}}
	for index := range report.Periods {
		period := &report.Periods[index]
		period.LastTime = min(period.LastTime, c.config.Host.WallTime().Unix())
		if period.IsOwnReceipt = false; session.restoreReceipt(period) || !period.LacksReceipt() || isRevoked && period.Content != 0 {
			continue
		}
		if err := c.memberMessages.WaitForTokens(ctx, session.member, 1); err != nil {
			return err
		}
		period.Receipt = period.IssueReceipt(c.config.Endpoint.Identity(), session.member, c.config.Host.WallTime().Unix(), c.config.Catalogs.Current().Sequence)
		answer.ByPeriod[period.ID], period.IsOwnReceipt = period.Receipt, period.Content != 0
	}
	session.report, session.reportTime = report, time.Now()
	if !isRevoked && (len(answer.ByPeriod) > 0 || time.Since(session.clockTime) > clockRefreshInterval) {
		answer.TimeMilli, session.clockTime = c.config.Host.WallTime().UnixMilli(), time.Now()
		session.outbox.Enqueue(answer)
	}
	return nil
}

// restoreReceipt reports whether the session's last report had period, and then takes over what is known of its receipt.
func (s *session) restoreReceipt(period *wire.Period) bool {
	index := slices.IndexFunc(s.report.Periods, func(other wire.Period) bool { return other.ID == period.ID })
	if index < 0 {
		return false
	}
	known := s.report.Periods[index]
	if period.LacksReceipt() { // The report has crossed the answer to the previous one.
		period.Receipt = known.Receipt
	}
	period.IsOwnReceipt = known.IsOwnReceipt && known.HasSameStatement(*period)
	return true
}
