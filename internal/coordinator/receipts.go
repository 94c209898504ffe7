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
		if !period.LacksReceipt() {
			continue
		}
		if known := slices.IndexFunc(session.report.Periods, func(other wire.Period) bool { return other.ID == period.ID }); known >= 0 {
			period.Receipt = session.report.Periods[known].Receipt // The report has crossed the answer to the previous one.
			continue
		}
		if isRevoked && period.Content != 0 {
			continue
		}
		if err := c.memberMessages.WaitForTokens(ctx, session.member, 1); err != nil {
			return err
		}
		period.Receipt = period.IssueReceipt(c.config.Endpoint.Identity(), session.member, c.config.Host.WallTime().Unix(), c.config.Catalogs.Current().Sequence)
		answer.ByPeriod[period.ID] = period.Receipt
	}
	session.report, session.reportTime = report, time.Now()
	if !isRevoked && (len(answer.ByPeriod) > 0 || time.Since(session.clockTime) > clockRefreshInterval) {
		answer.TimeMilli, session.clockTime = c.config.Host.WallTime().UnixMilli(), time.Now()
		session.outbox.Enqueue(answer)
	}
	return nil
}
