package coordinator

import (
	"time"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// recordHours counts the last report of session, and sends the swarm's hours if they are due. The hours are recorded
// whatever the settings, so that uneven swaps can be enabled during a release.
func (c *Coordinator) recordHours(session *session) {
	current, claims, now := c.config.Catalogs.Current(), &c.unevenSwaps.claims, time.Now()
	isDue := session.report.TradesPack && current.PredictsHours() && now.Sub(session.hoursTime) >= uneven.ComputeSwarmInterval(claims.census.Day)
	var message wire.SwarmHours
	claims.useTable(current, session.report.Content, func(table *evidence.Table) {
		if pack, _ := current.FindContent(uint64(session.report.Content)); pack.IsEdition() { // Its end is not that of the member's download.
			claims.census.RecordOnline(now, session.member, 0)
		} else {
			table.AddOwnReport(now, session.member, &session.report)
		}
		if isDue {
			message.Swarm = claims.census.DrawSwarm(now)
		}
	})
	if len(message.Swarm) > 0 && session.outbox.Enqueue(&message) {
		session.hoursTime = now
	}
}

// recordStatement must be called by the goroutine that receives for session.
func (c *claimChecker) recordStatement(session *session) {
	if schedule, isStated := session.report.BuildStatedSchedule(time.Now()); isStated {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.census.SetStatement(time.Now(), session.member, schedule)
	}
}
