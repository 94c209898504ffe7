package coordinator

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// The acknowledgements of the members' LedgerReport messages, of
	// acknowledgementBytes each, may take positionBudgetShare of the egress budget.
	acknowledgementBytes = 80
	positionBudgetShare  = 0.005
	minPositionInterval  = 50 * time.Millisecond
	// positionReplicationFactor is the number of position intervals between two
	// transfers of the changed positions to another coordinator.
	positionReplicationFactor = 4
	// queryBatchDelay lets the queries and answers of many registrations share a packet.
	queryBatchDelay = 50 * time.Millisecond
)

// ComputePositionInterval returns the least time between two LedgerReport
// messages that a member sends apart from its reports.
func ComputePositionInterval(current *catalog.Catalog) time.Duration {
	if current == nil || current.Budget <= 0 {
		return minPositionInterval
	}
	seconds := float64(current.MemberCount) * acknowledgementBytes / (positionBudgetShare * float64(current.Budget))
	return max(minPositionInterval, time.Duration(min(seconds, time.Hour.Seconds())*float64(time.Second)))
}

// recordGeneration tells the member's other processes of current, now that its process
// has answered its RegisterResponse. previous is the session that it replaces, or nil.
func (c *Coordinator) recordGeneration(current, previous *session, firstGeneration uint64) {
	record := wire.DeviceRecord{Member: current.member, Generation: current.generation}
	if current.initialDevice.Generation != 0 {
		record.Takeover = wire.Takeover{FirstGeneration: firstGeneration, PreviousGeneration: current.initialDevice.Generation}
	}
	record = c.devices.mergeRecord(record)
	c.forwardDeviceRecord(record)
	if displaced, ok := c.devices.takeDisplacedRecord(current.member, current.generation); ok {
		current.pushDeviceRecord(displaced)
	}
	if previous != nil {
		previous.pushDeviceRecord(record)
	}
}

func (c *Coordinator) handleLedgerReport(session *session, report *wire.LedgerReport) {
	report.KeepsRunning = report.KeepsRunning || session.position.KeepsRunning // Another goroutine's report may follow the last.
	session.position = *report
	record := c.devices.mergeRecord(c.buildDeviceRecord(session, nil))
	if report.IsQuery {
		record.Takeover.IsAnswer = true
		session.outbox.Enqueue(&record)
	}
}

// recordSessionEnd also tells the member's next process, which may be waiting for the last report of this one.
func (c *Coordinator) recordSessionEnd(session *session, cause error) {
	c.devices.expireTakeover(session.member, session.generation)
	c.forwardDeviceRecord(c.devices.mergeRecord(c.buildDeviceRecord(session, cause)))
}

// buildDeviceRecord returns what the session has reported. endCause is nil while it runs.
func (c *Coordinator) buildDeviceRecord(s *session, endCause error) wire.DeviceRecord {
	report := s.position
	if report.Position.Sequence == 0 {
		return wire.DeviceRecord{Member: s.member}
	}
	return wire.DeviceRecord{
		Member: s.member, Position: report.Position, LastChange: report.LastChange, PositionGeneration: s.generation,
		IsFinal: endCause != nil && !report.KeepsRunning && isClosedByMember(endCause) && c.hasVerifiedLedger(s),
		// Unlike a reset, the end of the stream follows all that the process has written.
		HasExited: errors.Is(endCause, io.EOF) && !report.KeepsRunning,
	}
}

func isClosedByMember(cause error) bool {
	return !os.IsTimeout(cause) && !errors.Is(cause, net.ErrClosed) && !errors.Is(cause, context.Canceled)
}

// sendDevicePages sends what reader has for another coordinator, until conn fails or ctx is done.
func (c *Coordinator) sendDevicePages(ctx context.Context, conn *transport.Conn, reader *deviceReader) error {
	for positionsSent := time.Now(); ; {
		current := c.documents.Snapshot().Catalog
		arePositionsDue := time.Since(positionsSent) >= positionReplicationFactor*ComputePositionInterval(current)
		if arePositionsDue {
			positionsSent = time.Now()
		}
		pages, hasBacklog := c.devices.takePages(reader, arePositionsDue)
		for _, page := range pages {
			if err := conn.Send(page); err != nil {
				return err
			}
		}
		if hasBacklog {
			continue
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(computeShardInterval(current)):
		case <-reader.link.isUrgent:
			wait.Sleep(ctx, queryBatchDelay)
		}
	}
}

// applyDevicePage merges another coordinator's records. A member that registered
// here before they arrived still learns what they say of its other processes.
func (c *Coordinator) applyDevicePage(reader *deviceReader, page *wire.DevicePage) error {
	if err := page.Validate(); err != nil {
		return err
	}
	c.devices.mergePage(reader, page)
	for _, record := range page.Records {
		c.forwardDeviceRecord(record)
	}
	return c.devices.recordAnswers(reader, page.AnswerCount) // Only now has a session seen the evidence.
}

// forwardDeviceRecord offers record to its member's latest session, if there is one.
func (c *Coordinator) forwardDeviceRecord(record wire.DeviceRecord) {
	if session := c.directory.findSession(record.Member); session != nil {
		session.pushDeviceRecord(record)
	}
}

// pushDeviceRecord queues record if it tells the member's process anything that its
// RegisterResponse did not.
func (s *session) pushDeviceRecord(record wire.DeviceRecord) {
	hasOtherPosition := record.PositionGeneration != s.generation &&
		(record.Position != s.initialDevice.Position || record.HasExited && !s.initialDevice.HasExited)
	if hasOtherPosition {
		s.recordPushedPosition(record.Position)
	}
	if s.generation != 0 && (record.Generation > s.generation || hasOtherPosition) {
		s.outbox.Enqueue(&record)
	}
}
