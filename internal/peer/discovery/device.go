package discovery

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

// ErrReplaced reports that a running process which started later uses the same invitation.
var ErrReplaced = errors.New("this invitation is now in use on another device, so Pollen has stopped on this one; " +
	"an invitation works on one device at a time, and starting Pollen here again stops the other. " +
	`A second computer can watch from the first ("Watch on another device" on its page, or "pollen screens on"), ` +
	"or get an invitation of its own from the organizer")

var errGenerationOutdated = errors.New("another process of this member, which may have ended, has a higher generation")

// deviceState is what the coordinators have told this process about itself and the member's other processes.
type deviceState struct {
	isLedgerVerified atomic.Bool
	isReplaced       atomic.Bool
	replaced         wait.Signal
	exitAwaited      wait.Signal // awaitedExits has grown
	exitResolved     wait.Signal // awaitedExits has shrunk

	mutex                       sync.Mutex
	firstGeneration, generation uint64            // zero until the first RegisterResponse
	firstRecord                 wire.DeviceRecord // of that response
	isFirstRecordUnknown        bool              // its wire.RegisterResponse.IsDeviceUnknown
	lastReport                  wire.LedgerReport // in the current session
	// The ledger lacks a position of each of these runs, none of which has reported a swap that it lacks.
	awaitedExits  map[uint64]wire.LedgerPosition
	exitedRuns    map[uint64]bool
	interruptions interruptions
	// queryRequested is nil without a registration at a coordinator that knows the member's record.
	queryRequested wait.Signal
}

func newDeviceState() *deviceState {
	return &deviceState{
		replaced: wait.NewSignal(), exitAwaited: wait.NewSignal(), exitResolved: wait.NewSignal(),
		awaitedExits: map[uint64]wire.LedgerPosition{}, exitedRuns: map[uint64]bool{},
	}
}

func (d *deviceState) getGenerations() (first, current uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.firstGeneration, d.generation
}

// WaitForReplacement returns ErrReplaced once a coordinator proves that a newer process of this
// member is running, or nil when ctx is done. Until then it times the wait for older ones to exit.
func (s *Service) WaitForReplacement(ctx context.Context) error {
	var exitDeadline <-chan time.Time
	for {
		select {
		case <-s.device.replaced:
			return ErrReplaced
		case <-ctx.Done():
			return nil
		case <-s.device.exitAwaited:
			exitDeadline = time.After(exitTimeout)
		case <-exitDeadline:
			s.expireAwaitedExits()
		}
	}
}

// acceptGeneration applies the generation and the device record of registration.
func (s *Service) acceptGeneration(registration *wire.RegisterResponse) error {
	s.device.mutex.Lock()
	if s.device.generation == 0 {
		s.device.firstGeneration, s.device.firstRecord = registration.Generation, registration.Device
		s.device.isFirstRecordUnknown = registration.IsDeviceUnknown
	}
	s.device.generation, s.device.lastReport = registration.Generation, wire.LedgerReport{}
	s.device.mutex.Unlock()
	return s.acceptDeviceRecord(&registration.Device)
}

// handleDeviceRecord asks whether a takeover still holds before it accepts one. A replaced
// process keeps its session until it exits, so that its last report follows its last swap.
func (s *Service) handleDeviceRecord(session *session, record *wire.DeviceRecord) error {
	if s.device.isReplaced.Load() {
		return nil
	}
	if record.Takeover.Replaces(s.device.getGenerations()) && !record.Takeover.IsAnswer {
		s.sendQuery(session)
		return nil
	}
	err := s.acceptDeviceRecord(record)
	if errors.Is(err, ErrReplaced) {
		return session.recordAnswer()
	} else if err != nil || !record.Takeover.IsAnswer {
		return err
	}
	s.recordConfirmation(time.Duration(session.queryTime.Swap(0)))
	return session.recordAnswer()
}

func (s *Service) acceptDeviceRecord(record *wire.DeviceRecord) error {
	firstGeneration, generation := s.device.getGenerations()
	if record.Takeover.Replaces(firstGeneration, generation) {
		s.device.isReplaced.Store(true)
		s.device.replaced.Notify()
		return ErrReplaced
	}
	if s.config.Ledger != nil {
		s.checkLedger(record)
	}
	if record.Generation > generation {
		return errGenerationOutdated
	}
	return nil
}
