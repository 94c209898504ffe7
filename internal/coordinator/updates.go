package coordinator

import (
	"cmp"
	"io"
	"sync"
	"time"

	"pollen/internal/coordinator/permits"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// If every member repeats its wire.UpdateQuery, the answers take updateBudgetShare of the budget.
const (
	updateBudgetShare = 0.05
	// The bytes on the wire for one answer, in a session and on a connection of its own.
	sessionAnswerBytes    = 170
	connectionAnswerBytes = 4000
	minUpdateRetryDelay   = 3 * time.Second
)

// updateTable is what a coordinator knows about the rollout of a build.
type updateTable struct {
	mutex sync.Mutex
	// rolloutTime and revokedCount are those of the catalog that permits has.
	rolloutTime  int64
	revokedCount int
	permits      permits.Table
	// queries has the last changed query of each member without a session, for the observers.
	queries  map[identity.MemberID]updateEntry
	revision uint64
}

type updateEntry struct {
	query     wire.UpdateQuery
	queryTime time.Time
	revision  uint64
}

// followCatalogLocked ignores a catalog that another goroutine has overtaken, and the many that only add members.
func (u *updateTable) followCatalogLocked(current *catalog.Catalog) {
	if rolloutTime := current.GetRollout().GetTime(); rolloutTime > u.rolloutTime || rolloutTime == u.rolloutTime && len(current.Revoked) != u.revokedCount {
		u.rolloutTime, u.revokedCount = rolloutTime, len(current.Revoked)
		u.permits.SetRollout(current.GetRollout(), current.IsRevoked)
	}
}

// recordReport takes the report of a member that is not revoked.
func (u *updateTable) recordReport(current *catalog.Catalog, member identity.MemberID, report *wire.Report) {
	if report.Update == nil {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.followCatalogLocked(current)
	u.permits.RecordState(member, report.ClientVersion, *report.Update)
	delete(u.queries, member)
}

// answerQuery takes the size of one answer on the wire.
func (u *updateTable) answerQuery(current *catalog.Catalog, member identity.MemberID, query *wire.UpdateQuery, answerBytes int) *wire.UpdateAnswer {
	seconds := float64(current.MemberCount) * float64(answerBytes) / (updateBudgetShare * float64(cmp.Or(current.Budget, wire.AssumedUploadRate)))
	answer := &wire.UpdateAnswer{RetryAfter: max(time.Duration(seconds*float64(time.Second)), minUpdateRetryDelay)}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.followCatalogLocked(current); !current.IsRevoked(member) {
		answer.IsHalted, answer.HasPermit = u.permits.AnswerQuery(time.Now(), member, query)
	}
	return answer
}

func (u *updateTable) putQuery(member identity.MemberID, query wire.UpdateQuery) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.queries == nil {
		u.queries = map[identity.MemberID]updateEntry{}
	}
	if previous, exists := u.queries[member]; !exists || previous.query != query {
		u.revision++
		u.queries[member] = updateEntry{query, time.Now(), u.revision}
	}
}

// takeRows returns the queries that changed after revision, and advances it.
func (u *updateTable) takeRows(revision *uint64) (rows []wire.UpdateRow) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if *revision == u.revision {
		return nil
	}
	for member, entry := range u.queries {
		if entry.revision > *revision {
			rows = append(rows, wire.UpdateRow{Member: member, Query: entry.query, Age: time.Since(entry.queryTime)})
		}
	}
	*revision = u.revision
	return rows
}

func (c *Coordinator) handleUpdateQuery(session *session, query *wire.UpdateQuery) error {
	err := query.Validate()
	if err == nil {
		session.outbox.Enqueue(c.updates.answerQuery(c.config.Catalogs.Current(), session.member, query, sessionAnswerBytes))
	}
	return err
}

// serveUpdateConnection answers the one query of a member's connection under wire.UpdateProtocol. It returns io.EOF after that.
func (c *Coordinator) serveUpdateConnection(conn *transport.Conn) error {
	query, err := receiveFirst[*wire.UpdateQuery](conn)
	if err == nil {
		err = query.Validate()
	}
	member, current := conn.Remote().Member, c.config.Catalogs.Current()
	if err != nil || c.config.Catalogs.IsRevoked(member) {
		return cmp.Or(err, io.EOF)
	}
	c.updates.putQuery(member, *query)
	answer := c.updates.answerQuery(current, member, query, connectionAnswerBytes)
	if rollout := current.GetRollout(); rollout.GetTime() > query.RolloutTime {
		answer.Rollout = rollout.Signed()
	}
	answer.Budget, answer.OriginShares = current.Budget, map[string]float64{}
	for _, origin := range current.Origins {
		answer.OriginShares[origin.Address] = origin.Share
	}
	return cmp.Or(conn.Send(answer), io.EOF)
}
