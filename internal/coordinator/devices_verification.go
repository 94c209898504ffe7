package coordinator

import (
	"sync/atomic"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// linkTimeout is how long after the load of its file, or a new list of coordinators, a coordinator waits for its links before it answers a member.
	linkTimeout = 2 * time.Second
	// queryTimeout is the most that a silent coordinator delays a registration.
	queryTimeout = time.Second
)

// A process that ends unverified leaves the next one unverified. So that a member that restarts
// every few seconds does not stay so, the wait is shorter if no coordinator has further evidence.

// ledgerCheck is a session's search for evidence of a loss.
type ledgerCheck struct {
	// query is nil if the replicas were not asked.
	query *deviceQuery
	// isRecordUnknown gives wire.RegisterResponse.IsDeviceUnknown.
	isRecordUnknown bool
	// hasLateEvidence reports a pushed position, which the process may not have read.
	hasLateEvidence atomic.Bool
}

// catchUpDevice brings the record of the member on conn up to date, unless this coordinator is a replica that is known to have
// every change. It returns nil in that case. The member must be pinned.
func (c *Coordinator) catchUpDevice(conn *transport.Conn) *deviceQuery {
	for changed, deadline := c.devices.awaitLinks(); changed != nil; changed, deadline = c.devices.awaitLinks() {
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
		case <-conn.Done():
			return nil
		}
	}
	if c.devices.isAuthoritative(conn.Remote().Member) {
		return nil
	}
	query := c.devices.startQuery(conn.Remote().Member)
	select {
	case <-query.answered:
	case <-time.After(queryTimeout):
	case <-conn.Done():
	}
	return query
}

func (s *session) wasVerifiedAtStart() bool {
	previous := s.initialDevice
	return !s.ledgerCheck.isRecordUnknown && (previous.IsFinal || previous.PositionGeneration == 0 || previous.PositionGeneration == s.generation)
}

// hasVerifiedLedger reports whether the session's process has waited long enough for the proof of a loss.
func (c *Coordinator) hasVerifiedLedger(s *session) bool {
	if s.wasVerifiedAtStart() {
		return true
	}
	timeout := wire.ShortVerificationTimeout
	if s.ledgerCheck.hasLateEvidence.Load() || !c.devices.hasAllEvidence(s.ledgerCheck.query) {
		timeout = wire.VerificationTimeout
	}
	return time.Since(s.started) >= timeout
}

// queryDeviceRecords asks the replicas for their records of an unverified member, unless its registration has.
func (c *Coordinator) queryDeviceRecords(s *session) {
	if !s.wasVerifiedAtStart() && s.ledgerCheck.query == nil {
		s.ledgerCheck.query = c.devices.startQuery(s.member)
	}
}

// recordPushedPosition ignores a position that the RegisterResponse covered.
func (s *session) recordPushedPosition(position wire.LedgerPosition) {
	if known := s.initialDevice.Position; position.Sequence > 0 && (position.Run != known.Run || position.Sequence > known.Sequence) {
		s.ledgerCheck.hasLateEvidence.Store(true)
	}
}
