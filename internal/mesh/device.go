package mesh

import (
	"context"
	"errors"
	"sync"
	"time"

	"pollen/internal/wire"
)

// ErrReplaced reports that a process which started later uses the same invitation.
var ErrReplaced = errors.New("this invitation is now in use on another device, so Pollen has stopped on this one; " +
	"an invitation works on one device at a time, and starting Pollen here again stops the other")

// Ledger is the member's ledger, whose position the coordinators remember so that
// the member can detect a wipe or a rollback.
type Ledger interface {
	// Position returns false while no position may be reported.
	Position() (wire.LedgerPosition, bool)
	// Synced signals each change of Position.
	Synced() <-chan struct{}
	// CheckPosition receives a position that a process of this member has reported.
	CheckPosition(wire.LedgerPosition)
}

// deviceState is what the coordinators have told this process about itself.
type deviceState struct {
	checked, replaced         chan struct{}
	markChecked, markReplaced func() // close those channels, once

	mutex      sync.Mutex
	generation uint64 // zero until the first Welcome
	// reportedPosition is the last one sent in the current session.
	reportedPosition wire.LedgerPosition
}

func newDeviceState() *deviceState {
	d := &deviceState{checked: make(chan struct{}), replaced: make(chan struct{})}
	d.markChecked = sync.OnceFunc(func() { close(d.checked) })
	d.markReplaced = sync.OnceFunc(func() { close(d.replaced) })
	return d
}

func (d *deviceState) getGeneration() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.generation
}

// AwaitLedgerCheck blocks until Config.Ledger has been checked against a
// coordinator's record, or every coordinator has failed once. It fails only when ctx is done.
func (m *Mesh) AwaitLedgerCheck(ctx context.Context) error {
	select {
	case <-m.device.checked:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AwaitReplacement returns ErrReplaced once a coordinator knows of a newer process
// of this member, or nil when ctx is done.
func (m *Mesh) AwaitReplacement(ctx context.Context) error {
	select {
	case <-m.device.replaced:
		return ErrReplaced
	case <-ctx.Done():
		return nil
	}
}

// acceptGeneration applies the generation and the device record of welcome.
func (m *Mesh) acceptGeneration(welcome *wire.Welcome) error {
	m.device.mutex.Lock()
	m.device.generation, m.device.reportedPosition = welcome.Generation, wire.LedgerPosition{}
	m.device.mutex.Unlock()
	if err := m.acceptDeviceRecord(&welcome.Device); err != nil {
		return err
	}
	m.device.markChecked()
	return nil
}

func (m *Mesh) acceptDeviceRecord(record *wire.DeviceRecord) error {
	if record.Generation > m.device.getGeneration() {
		m.device.markReplaced()
		return ErrReplaced
	}
	if m.config.Ledger != nil {
		m.config.Ledger.CheckPosition(record.Position)
	}
	return nil
}

// appendPosition appends the ledger's position to messages if the coordinator lacks it.
func (m *Mesh) appendPosition(messages ...wire.Message) []wire.Message {
	if m.config.Ledger == nil {
		return messages
	}
	position, mayReport := m.config.Ledger.Position()
	m.device.mutex.Lock()
	defer m.device.mutex.Unlock()
	if !mayReport || position == m.device.reportedPosition {
		return messages
	}
	m.device.reportedPosition = position
	return append(messages, &position)
}

// sendPositions sends each new position of the ledger, at least interval apart, until
// the session ends. Reports carry the position too, at no cost in acknowledgements.
func (m *Mesh) sendPositions(session *session, interval time.Duration) {
	if m.config.Ledger == nil {
		return
	}
	for {
		messages := m.appendPosition()
		if len(messages) > 0 {
			_ = session.conn.Send(messages...) // A failure ends the session.
		}
		select {
		case <-session.closed:
			return
		case <-time.After(interval):
		}
		select {
		case <-session.closed:
			return
		case <-m.config.Ledger.Synced():
		}
	}
}
