package coordinator

import (
	"context"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// clockRefreshInterval keeps the drift of a member's uptime against this clock far below a second.
const clockRefreshInterval = 15 * time.Minute

// acceptReport makes report the session's, with a receipt for each period, and sends the new receipts.
// A revoked member gets a signed one only in the last reports of a session from before its revocation.
func (c *Coordinator) acceptReport(ctx context.Context, session *session, report wire.Report) error {
	isRevoked := c.config.Catalogs.IsRevoked(session.member)
	if !isRevoked {
		c.updates.recordReport(c.config.Catalogs.Current(), session.member, &report)
	}
	answer := &wire.Receipts{ByPeriod: map[uint32]wire.Receipt{}}
	for index := range report.Periods {
		period := &report.Periods[index]
		period.LastTime = min(period.LastTime, c.config.Host.WallTime().Unix())
		age := min(period.Age, time.Since(session.started)) // A modified member gains nothing that it could not have claimed then.
		period.Age, period.IsOwnReceipt = 0, false
		session.restoreReceipt(period)
		isDatedEarlier := age > 0 && c.config.Host.WallTime().Add(-age).Unix() < period.Receipt.Time
		if !period.LacksReceipt() && !isDatedEarlier || isRevoked && !session.hasAnswered && period.Content != 0 {
			continue
		}
		if err := c.memberMessages.WaitForTokens(ctx, session.member, 1); err != nil {
			return err
		}
		period.Receipt = c.issueReceipt(session.member, *period, age)
		answer.ByPeriod[period.ID], period.IsOwnReceipt = period.Receipt, period.Content != 0
	}
	session.report, session.reportTime = report, time.Now()
	if !isRevoked && (len(answer.ByPeriod) > 0 || time.Since(session.clockTime) > clockRefreshInterval) {
		answer.TimeMilli, session.clockTime = c.config.Host.WallTime().UnixMilli(), time.Now()
		session.outbox.Enqueue(answer)
	}
	return nil
}

// issueReceipt dates period age before now.
func (c *Coordinator) issueReceipt(member identity.MemberID, period wire.Period, age time.Duration) wire.Receipt {
	sequence, now := c.config.Catalogs.Current().Sequence, c.config.Host.WallTime()
	startTime := now.Add(-age).Unix()
	if startTime < now.Unix() { // The catalog may not have existed then.
		sequence = 0
	}
	return period.IssueReceipt(c.config.Endpoint.Identity(), member, startTime, sequence)
}

// restoreReceipt takes over what the session's last report has shown of the receipt of period.
func (s *session) restoreReceipt(period *wire.Period) {
	index := slices.IndexFunc(s.report.Periods, func(other wire.Period) bool { return other.ID == period.ID })
	if index < 0 {
		return
	}
	known := s.report.Periods[index]
	if period.LacksReceipt() || known.IsOwnReceipt && known.Receipt.Time < period.Receipt.Time { // The report has crossed the answer to an earlier one.
		period.Receipt = known.Receipt
	}
	period.IsOwnReceipt = known.IsOwnReceipt && known.HasSameStatement(*period)
}
