package coordinator

import (
	"slices"
	"sync"
	"time"

	"pollen/internal/protocol/wire"
)

// A process that ends unverified leaves the next one unverified. So that a member that restarts
// every few seconds does not stay so, the wait is shorter if no coordinator has further evidence.

// ledgerCheck is a session's search for evidence beyond its RegisterResponse.
type ledgerCheck struct {
	mutex sync.Mutex
	// answered has the address of each coordinator that has sent its record since the registration.
	answered []string
	// hasLateEvidence reports a pushed position, which the process may not have read.
	hasLateEvidence bool
}

func (s *session) wasVerifiedAtStart() bool {
	previous := s.initialDevice
	return previous.IsFinal || previous.PositionGeneration == 0 || previous.PositionGeneration == s.generation
}

// hasVerifiedLedger reports whether the session's process has waited long enough for the proof of a loss.
func (c *Coordinator) hasVerifiedLedger(s *session) bool {
	check, timeout := &s.ledgerCheck, wire.ShortVerificationTimeout
	check.mutex.Lock()
	defer check.mutex.Unlock()
	isUnanswered := func(address string) bool {
		return address != c.config.Address && !slices.Contains(check.answered, address)
	}
	if check.hasLateEvidence || slices.ContainsFunc(s.catalogs.Current().Coordinators, isUnanswered) {
		timeout = wire.VerificationTimeout
	}
	return s.wasVerifiedAtStart() || time.Since(s.started) >= timeout
}

// queryDeviceRecords asks the other coordinators for their records of an unverified member.
func (c *Coordinator) queryDeviceRecords(s *session) {
	if s.wasVerifiedAtStart() {
		return
	}
	for _, link := range c.shardLinks.Range {
		link.(*shardLink).outbox.Enqueue(&wire.DevicePage{Query: &wire.DeviceQuery{Member: s.member, Generation: s.generation}})
	}
}

// handleDeviceQuery must follow the records of the page that has query.
func (c *Coordinator) handleDeviceQuery(link *shardLink, query wire.DeviceQuery) {
	if !query.IsAnswer {
		record := c.devices.getRecord(query.Member)
		record.Member, record.Takeover, query.IsAnswer = query.Member, wire.Takeover{}, true
		link.outbox.Enqueue(&wire.DevicePage{Records: []wire.DeviceRecord{record}, Query: &query})
	} else if s := c.directory.findSession(query.Member); s != nil && s.generation == query.Generation {
		s.ledgerCheck.mutex.Lock()
		defer s.ledgerCheck.mutex.Unlock()
		s.ledgerCheck.answered = append(s.ledgerCheck.answered, link.address)
	}
}

// recordPushedPosition ignores a position that the RegisterResponse covered.
func (s *session) recordPushedPosition(position wire.LedgerPosition) {
	if known := s.initialDevice.Position; position.Sequence > 0 && (position.Run != known.Run || position.Sequence > known.Sequence) {
		s.ledgerCheck.mutex.Lock()
		defer s.ledgerCheck.mutex.Unlock()
		s.ledgerCheck.hasLateEvidence = true
	}
}
