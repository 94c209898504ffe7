// Package trade runs a peer's sessions with its partners.
//
// It is the I/O around package swap. Each session has a receiving and a sending
// goroutine. One further goroutine runs rounds: it asks every Swarm what to
// request, writes the resulting records to the ledger with a single sync, and
// only then releases the requests and blocks that depend on them. A crash at any
// instant therefore leaves a ledger that covers everything sent.
//
// A member has at most one session, whatever the number of swarms, so the pair
// balance spans all content. One mutex guards all session state; hashing, disk
// and network I/O happen outside it. An Engine is safe for concurrent use.
package trade

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Ledger stores one record per partner. Sync makes every earlier change durable;
// no other method may block.
type Ledger interface {
	Get(member identity.MemberID) []byte
	Put(member identity.MemberID, record []byte)
	Members() []identity.MemberID
	Sync() error
	History() wire.LedgerHistory
	// VerifyTag reports whether History once returned tag with position.
	VerifyTag(position wire.LedgerPosition, tag uint64) bool
	// CheckPosition counts a loss if History lacks position.
	CheckPosition(position wire.LedgerPosition)
}

// Network finds partners.
type Network interface {
	// Connect blocks until it has connected to a member that trades content and
	// for which skip returns false.
	Connect(ctx context.Context, content wire.ContentID, skip func(identity.MemberID) bool) (Conn, error)
	// UploadRate returns the uplink's capacity in bytes per second, or zero if
	// it is unknown.
	UploadRate() float64
}

// Conn is an authenticated connection to a member.
type Conn interface {
	Member() identity.MemberID
	Send(messages ...wire.Message) error
	// Receive returns the next message of the trading protocol. Its byte slices
	// are valid until the next call.
	Receive() (wire.Message, error)
	// Establish reports that the handshake succeeded. The connection may then
	// use post, which never blocks, to send messages of other protocols, until
	// the session calls detach.
	Establish(terms Terms, post func(wire.Message)) (detach func())
	// SetExpedited gives the connection more than an equal share of a busy uplink.
	SetExpedited(expedited bool)
	// Close unblocks Send and Receive. It may be called more than once.
	Close() error
}

// Config holds an Engine's dependencies. Only IsLedgerVerified and Trace may be nil.
type Config struct {
	Self    identity.MemberID
	Ledger  Ledger
	Network Network
	// IsLedgerVerified reports whether a coordinator has excluded an unknown loss. It must not block.
	IsLedgerVerified func() bool
	Trace            *trace.Recorder
	Logger           *slog.Logger
}

// Engine trades the pieces of its swarms with other members.
type Engine struct {
	config     Config
	wake       wait.Signal // starts a round once the round interval has passed
	swarmAdded wait.Signal // starts a round at once

	mutex        sync.Mutex
	swarms       map[wire.ContentID]*swarmState
	sessions     map[identity.MemberID]*session
	backoffs     map[identity.MemberID]backoff
	totals       Totals
	verification verification
	// needsSync makes the next round sync the ledger even if no message waits for it.
	needsSync bool
}

// swarmState is the engine's state for one Swarm.
type swarmState struct {
	Swarm
	terms    Terms
	volatile VolatileStorage // nil unless the swarm implements it
	buffers  sync.Pool       // of *[]byte, each one piece long

	// Guarded by Engine.mutex.
	plan         Plan
	retiring     bool
	dialCount    int
	lastFreeSlot time.Time
	dialContext  context.Context
	cancelDials  context.CancelFunc
}

func (m *swarmState) getBuffer() *[]byte {
	if buffer, ok := m.buffers.Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, m.terms.PieceSize))
}

// Totals counts an engine's payload since it was created.
type Totals struct {
	SentBytes     int64
	ReceivedBytes int64
}

// NewEngine returns an Engine without swarms.
func NewEngine(config Config) *Engine {
	return &Engine{
		config:     config,
		wake:       wait.NewSignal(),
		swarmAdded: wait.NewSignal(),
		swarms:     map[wire.ContentID]*swarmState{},
		sessions:   map[identity.MemberID]*session{},
		backoffs:   map[identity.MemberID]backoff{},
	}
}

// AddSwarm starts trading swarm's content.
func (e *Engine) AddSwarm(swarm Swarm) {
	state := &swarmState{Swarm: swarm, terms: swarm.Terms()}
	state.volatile, _ = swarm.(VolatileStorage)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state.plan = swarm.Plan(time.Now())
	e.swarms[state.terms.Content] = state
	e.swarmAdded.Notify()
	e.Wake()
}

// RemoveSwarm stops agreeing swaps of content, waits until those already
// agreed have finished or stalled, and forgets the swarm. Once ctx is done it
// interrupts the remaining sessions instead of waiting.
func (e *Engine) RemoveSwarm(ctx context.Context, content wire.ContentID) {
	for _, s := range e.retireSwarm(content) {
		select {
		case <-s.finished:
		case <-ctx.Done():
			s.stop(ctx.Err())
			<-s.finished
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.swarms, content)
}

func (e *Engine) retireSwarm(content wire.ContentID) (sessions []*session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	swarm := e.swarms[content]
	if swarm == nil {
		return nil
	}
	swarm.retiring = true
	swarm.stopDialing()
	for _, s := range e.sessions {
		if s.swarm == swarm {
			sessions = append(sessions, s)
		}
	}
	e.Wake()
	return sessions
}

// Wake schedules a round. A swarm calls it when it has something new to
// announce or request. It never blocks.
func (e *Engine) Wake() { e.wake.Notify() }

// DecisionLock returns the lock under which the engine calls a Policy. A swarm
// that gains pieces other than the reserved ones holds it while it does, so that
// no round requests a piece that has just become held.
func (e *Engine) DecisionLock() sync.Locker { return &e.mutex }

// Totals returns the payload traded so far.
func (e *Engine) Totals() Totals {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.totals
}

// findSwarm requires e.mutex.
func (e *Engine) findSwarm(content wire.ContentID) (*swarmState, error) {
	swarm := e.swarms[content]
	if swarm == nil {
		return nil, fmt.Errorf("%w: content %x is not traded here", errRefused, content)
	}
	return swarm, nil
}
