package discovery

import (
	"context"
	"errors"
	"time"

	"pollen/internal/protocol/wire"
)

// maxPositionInterval is the interval beyond which reports alone carry the position as often.
const maxPositionInterval = time.Minute

// takeLedgerReport returns the latest report that may be sent, and whether the session has yet to
// send it. A report replaces the coordinator's evidence of a loss, so none is made while one is undecided.
func (s *Service) takeLedgerReport() (report wire.LedgerReport, isNew bool) {
	if s.config.Ledger == nil {
		return report, false
	}
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	report, mayReport := s.config.Ledger.Report()
	if !mayReport || len(s.device.awaitedExits) > 0 || report == s.device.lastReport {
		return s.device.lastReport, false
	}
	s.device.lastReport = report
	return report, true
}

// appendPosition appends the ledger's report to messages if the coordinator lacks it.
func (s *Service) appendPosition(messages ...wire.Message) []wire.Message {
	if report, isNew := s.takeLedgerReport(); isNew {
		return append(messages, &report)
	}
	return messages
}

// sendPositions reports each new position of the ledger, at least interval apart, until the
// session ends. A wire.Report carries the position too, at no cost in acknowledgements. The
// process's first position and first change are sent at any interval; see wire.LedgerReport.
func (s *Service) sendPositions(session *session, interval time.Duration) {
	if s.config.Ledger == nil {
		return
	}
	for {
		report, isNew := s.takeLedgerReport()
		if isNew {
			_ = session.conn.Send(&report) // A failure ends the session.
		}
		if report.Position.Sequence > 0 && report.LastChange == report.Position {
			if interval > maxPositionInterval {
				return
			}
			select {
			case <-session.closed:
				return
			case <-time.After(interval):
			}
		}
		select {
		case <-session.closed:
			return
		case <-s.config.Ledger.Synced():
		case <-s.device.exitResolved:
		}
	}
}

// sendLastLedgerReport precedes the close of the session's connection, which a coordinator takes for the
// exit of the process. It repeats a report that another goroutine has taken, since the close may cancel that write.
func (s *Service) sendLastLedgerReport(ctx context.Context, session *session) {
	report, _ := s.takeLedgerReport()
	cause := context.Cause(ctx)
	report.KeepsRunning = !errors.Is(cause, context.Canceled) && !errors.Is(cause, ErrReplaced)
	defer time.AfterFunc(finalReportTimeout, func() { session.conn.Close() }).Stop()
	_ = session.conn.Send(&report) // The session ends either way.
}
