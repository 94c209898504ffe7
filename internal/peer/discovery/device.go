package discovery

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

// maxPositionInterval is the interval beyond which reports alone carry the position as often.
const maxPositionInterval = time.Minute

// ErrReplaced reports that a running process which started later uses the same invitation.
var ErrReplaced = errors.New("this invitation is now in use on another device, so Pollen has stopped on this one; " +
	"an invitation works on one device at a time, and starting Pollen here again stops the other")

var errGenerationOutdated = errors.New("another process of this member, which may have ended, has a higher generation")

// Ledger is the member's ledger, whose position the coordinators remember so that
// the member can detect a wipe or a rollback.
type Ledger interface {
	// Position returns false while no position may be reported.
	Position() (wire.LedgerPosition, bool)
	History() wire.LedgerHistory
	// Synced signals each change of Position.
	Synced() <-chan struct{}
	// CheckPosition receives a position that a process of this member has reported.
	CheckPosition(wire.LedgerPosition)
	Sync() error
}

// deviceState is what the coordinators have told this process about itself.
type deviceState struct {
	isLedgerVerified atomic.Bool
	isReplaced       atomic.Bool
	replaced         wait.Signal

	mutex                       sync.Mutex
	firstGeneration, generation uint64 // zero until the first RegisterResponse
	// reportedPosition is the last one sent in the current session.
	reportedPosition wire.LedgerPosition
}

func newDeviceState() *deviceState { return &deviceState{replaced: wait.NewSignal()} }

func (d *deviceState) getGenerations() (first, current uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.firstGeneration, d.generation
}

// IsLedgerVerified reports whether Config.Ledger has been checked against the
// position at which the member's previous process ended.
func (s *Service) IsLedgerVerified() bool { return s.device.isLedgerVerified.Load() }

// WaitForReplacement returns ErrReplaced once a coordinator proves that a newer process
// of this member is running, or nil when ctx is done.
func (s *Service) WaitForReplacement(ctx context.Context) error {
	select {
	case <-s.device.replaced:
		return ErrReplaced
	case <-ctx.Done():
		return nil
	}
}

// acceptGeneration applies the generation and the device record of registration.
func (s *Service) acceptGeneration(registration *wire.RegisterResponse) error {
	s.device.mutex.Lock()
	isFirst := s.device.generation == 0
	s.device.firstGeneration = cmp.Or(s.device.firstGeneration, registration.Generation)
	s.device.generation, s.device.reportedPosition = registration.Generation, wire.LedgerPosition{}
	s.device.mutex.Unlock()
	if err := s.acceptDeviceRecord(&registration.Device); err != nil {
		return err
	}
	if isFirst && s.config.Ledger != nil && coversPreviousProcess(&registration.Device, s.config.Ledger.History()) {
		s.device.isLedgerVerified.Store(true)
	}
	return nil
}

// coversPreviousProcess reports whether record accounts for all that the member did
// before the last run of history, which is this process's.
func coversPreviousProcess(record *wire.DeviceRecord, history wire.LedgerHistory) bool {
	if history.Lacks(record.Position) {
		return true // The loss is recorded, so no earlier record is relied on.
	}
	earlierRuns := history.Runs[:max(0, len(history.Runs)-1)]
	if len(earlierRuns) == 0 {
		return record.IsFinal || record.PositionGeneration == 0
	}
	return record.IsFinal && record.Position.Run == earlierRuns[len(earlierRuns)-1].Run
}

func (s *Service) acceptDeviceRecord(record *wire.DeviceRecord) error {
	firstGeneration, generation := s.device.getGenerations()
	if record.Takeover.Replaces(firstGeneration, generation) {
		s.device.isReplaced.Store(true)
		s.device.replaced.Notify()
		return ErrReplaced
	}
	if s.config.Ledger != nil {
		s.config.Ledger.CheckPosition(record.Position)
		if _, mayReport := s.config.Ledger.Position(); !mayReport {
			_ = s.config.Ledger.Sync() // After a failure, positions wait for the engine's next sync.
		}
	}
	if record.Generation > generation {
		return errGenerationOutdated
	}
	return nil
}

// appendPosition appends the ledger's position to messages if the coordinator lacks it.
func (s *Service) appendPosition(messages ...wire.Message) []wire.Message {
	if s.config.Ledger == nil {
		return messages
	}
	position, mayReport := s.config.Ledger.Position()
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	if !mayReport || position == s.device.reportedPosition {
		return messages
	}
	s.device.reportedPosition = position
	return append(messages, &position)
}

// sendPositions sends each new position of the ledger, at least interval apart, until
// the session ends. Reports carry the position too, at no cost in acknowledgements.
// The first is sent at any interval, because a takeover waits for the first message.
func (s *Service) sendPositions(session *session, interval time.Duration) {
	if s.config.Ledger == nil {
		return
	}
	for {
		messages := s.appendPosition()
		if len(messages) > 0 {
			_ = session.conn.Send(messages...) // A failure ends the session.
		}
		if interval > maxPositionInterval {
			return
		}
		select {
		case <-session.closed:
			return
		case <-time.After(interval):
		}
		select {
		case <-session.closed:
			return
		case <-s.config.Ledger.Synced():
		}
	}
}

func (s *Service) handleDeviceRecord(_ *session, record *wire.DeviceRecord) error {
	return s.acceptDeviceRecord(record)
}

func (s *Service) sendLastLedgerReport(_ context.Context, session *session) {
	if messages := s.appendPosition(); len(messages) > 0 {
		_ = session.conn.Send(messages...) // The session ends either way.
	}
}
