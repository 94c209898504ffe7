package discovery

import (
	"maps"
	"time"

	"pollen/internal/protocol/wire"
)

// exitTimeout is the time in which a replaced process may prove, by exiting, that it has made no swap.
const exitTimeout = 2 * time.Second

// Ledger is the member's ledger, whose position the coordinators remember so that
// the member can detect a wipe or a rollback.
type Ledger interface {
	// Report returns false while nothing may be reported.
	Report() (wire.LedgerReport, bool)
	FullHistory() wire.LedgerHistory
	// Synced signals each change of Report.
	Synced() <-chan struct{}
	// CheckPosition receives a position that a process of this member has reported.
	CheckPosition(wire.LedgerPosition)
	// ResolveCopy receives whether a coordinator saw the ledger's previous process end with nothing that it lacks.
	ResolveCopy(isComplete bool)
	Sync() error
}

// IsLedgerVerified reports whether Config.Ledger has been checked against the
// position at which the member's previous process ended, and again after every interruption.
func (s *Service) IsLedgerVerified() bool {
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	return s.device.isLedgerVerified.Load() && !s.isInterruptedLocked()
}

// checkLedger records a loss if the ledger lacks the position of record, unless
// the process that reported it exits without a swap that the ledger lacks.
func (s *Service) checkLedger(record *wire.DeviceRecord) {
	history, run := s.config.Ledger.FullHistory(), record.Position.Run
	switch {
	case !history.Lacks(record.Position):
	case !history.Contains(record.LastChange):
		s.recordLoss(record.Position)
	default:
		s.device.mutex.Lock()
		if record.HasExited {
			s.device.exitedRuns[run] = true
			s.device.resolveExitLocked(run)
		} else if !s.device.exitedRuns[run] {
			s.device.awaitedExits[run] = record.Position
			s.device.exitAwaited.Notify()
		}
		s.device.mutex.Unlock()
	}
	s.config.Ledger.ResolveCopy(s.updateVerification())
	s.syncRecordedLoss()
}

func (s *Service) syncRecordedLoss() {
	if _, mayReport := s.config.Ledger.Report(); !mayReport {
		_ = s.config.Ledger.Sync() // After a failure, reports wait for the engine's next sync.
	}
}

func (s *Service) expireAwaitedExits() {
	s.device.mutex.Lock()
	expired := maps.Clone(s.device.awaitedExits)
	s.device.mutex.Unlock()
	for _, position := range expired {
		s.recordLoss(position)
	}
}

func (s *Service) recordLoss(position wire.LedgerPosition) {
	s.config.Ledger.CheckPosition(position)
	s.syncRecordedLoss()
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	s.device.resolveExitLocked(position.Run)
	if position.Run == s.device.firstRecord.Position.Run {
		s.device.isLedgerVerified.Store(true) // No earlier record is relied on.
	}
}

func (d *deviceState) resolveExitLocked(run uint64) {
	delete(d.awaitedExits, run)
	d.exitResolved.Notify()
}

// updateVerification verifies the ledger if the first record accounts for all that the
// member did before the last run of the history, which is this process's.
func (s *Service) updateVerification() (isCovered bool) {
	history := s.config.Ledger.FullHistory()
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	record := &s.device.firstRecord
	isCovered = record.PositionGeneration == 0 || s.device.exitedRuns[record.Position.Run]
	if runCount := len(history.Runs); runCount > 1 {
		isCovered = record.IsFinal && record.Position.Run == history.Runs[runCount-2].Run && !history.Lacks(record.Position)
	}
	if isCovered = isCovered && !s.device.isFirstRecordUnknown; isCovered {
		s.device.isLedgerVerified.Store(true)
	}
	return isCovered
}
