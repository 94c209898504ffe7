// Package trade runs a peer's sessions with its partners.
//
// It is the I/O around package swap. The Engine is the only owner of the trading state:
// its sessions, and the Policy of each Swarm. One private mutex guards that state, and is
// never held during hashing, disk or network I/O. Other packages change it through Submit.
//
// Run applies submitted events and runs rounds, which decide what to request. The committer
// writes the resulting records to the ledger with one sync, and only then releases the
// requests and blocks that depend on them, so after a crash the ledger covers everything
// sent. Each session has a receiving and a sending goroutine.
//
// A member has at most one session, whatever the number of swarms, so the pair
// balance spans all content. An Engine is safe for concurrent use.
package trade

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/peer/blocklist"
	"pollen/internal/peer/partners"
	"pollen/internal/peer/swap"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// Ledger stores one record per partner. Sync makes every earlier change durable;
// no other method may block.
type Ledger interface {
	Get(member identity.MemberID) []byte
	Put(member identity.MemberID, record []byte)
	Members() []identity.MemberID
	Sync() error
	// GetSyncError returns the error of the latest Sync, which each round then repeats.
	GetSyncError() *ledger.SyncError
	History() wire.LedgerHistory
	// VerifyTag reports whether History once returned tag with position.
	VerifyTag(position wire.LedgerPosition, tag uint64) bool
	// CheckPosition counts a loss if the ledger lacks position.
	CheckPosition(position wire.LedgerPosition)
	LossCount() uint32
	// IsUnconfirmedCopy keeps the ledger unverified without a timeout.
	IsUnconfirmedCopy() bool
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
	// the session calls detach. It is not called for an uneven swap.
	Establish(info SwarmInfo, post func(wire.Message)) (detach func())
	// SetExpedited gives the connection more than an equal share of a busy uplink.
	SetExpedited(expedited bool)
	// Close unblocks Send and Receive. It may be called more than once.
	Close() error
}

// Config holds an Engine's dependencies. Only BlockPool, Trace and the functions may be nil.
type Config struct {
	Self      identity.MemberID
	Ledger    Ledger
	Network   Network
	BlockPool *blocklist.Pool
	// IsLedgerVerified reports whether a coordinator has excluded an unknown loss. It must not block.
	IsLedgerVerified func() bool
	// CountInterruptions returns a number that grows whenever IsLedgerVerified may have become false again. It must not block.
	CountInterruptions func() uint64
	// ConfirmLedger asks a coordinator for evidence of a loss, and waits briefly. Without an answer it counts an interruption.
	ConfirmLedger func()
	// Random is part of the trading state, so the swarms' policies may share it.
	Random *rand.Rand
	Trace  *trace.Recorder
	Logger *slog.Logger
}

// Engine trades the pieces of its swarms with other members.
type Engine struct {
	config            Config
	wake              wait.Signal // starts a round once the round interval has passed
	swarmAdded        wait.Signal // starts a round at once
	roundEnded        wait.Signal // wakes the committer
	unusablePairTime  atomic.Pointer[time.Time]
	blockedStreamTime atomic.Pointer[time.Time]
	timerDelay        atomic.Int64 // mean, in nanoseconds

	eventMutex     sync.Mutex // no other mutex is taken while it is held
	events         []func()
	eventSubmitted wait.Signal

	mutex        sync.Mutex
	swarms       map[wire.ContentID]*swarmState
	sessions     map[identity.MemberID]*session
	isRevoked    func(identity.MemberID) bool
	roundTime    time.Time // of the last round
	totals       Totals
	donatedBytes map[swap.PackKey]int64
	verification verification
	// unsettledMembers are those whose record in the ledger has open swaps.
	unsettledMembers map[identity.MemberID]struct{}
	// packRefusals has the backoffs with refuseInbound of all packs.
	packRefusals map[identity.MemberID]backoff
	// sparePairTime is when a session of a pack last replaced one of the stream.
	sparePairTime time.Time
	// fragmentTime is when a record with retained fragments was last stored or loaded, or zero after DiscardFragments.
	fragmentTime time.Time
	// needsSync makes the next round sync the ledger even if no message waits for it.
	needsSync bool
}

// swarmState is the engine's state for one Swarm.
type swarmState struct {
	Swarm
	info SwarmInfo

	// Guarded by Engine.mutex.
	config       RoundConfig
	isDraining   bool
	dialCount    int
	backoffs     map[identity.MemberID]backoff
	refusals     partners.RefusalMeter
	lastFreeSlot time.Time
	dialContext  context.Context
	cancelDials  context.CancelFunc
	deliveries   []wire.Delivery // since the last TakeDeliveries
}

// Totals counts an engine's payload since it was created, and the donations in its ledger.
type Totals struct {
	SentBytes     int64
	ReceivedBytes int64
	Donations
}

// NewEngine returns an Engine without swarms.
func NewEngine(config Config) *Engine {
	e := &Engine{
		config:         config,
		wake:           wait.NewSignal(),
		swarmAdded:     wait.NewSignal(),
		roundEnded:     wait.NewSignal(),
		eventSubmitted: wait.NewSignal(),
		isRevoked:      func(identity.MemberID) bool { return false },
		swarms:         map[wire.ContentID]*swarmState{},
		sessions:       map[identity.MemberID]*session{},

		donatedBytes:     map[swap.PackKey]int64{},
		packRefusals:     map[identity.MemberID]backoff{},
		unsettledMembers: map[identity.MemberID]struct{}{},
	}
	e.loadAccounts()
	return e
}

// AddSwarm starts trading swarm's content.
func (e *Engine) AddSwarm(swarm Swarm) {
	state := &swarmState{Swarm: swarm, info: swarm.Info(), backoffs: map[identity.MemberID]backoff{}}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for member := range e.unsettledMembers {
		if account, err := swap.DecodeAccount(e.config.Ledger.Get(member)); err == nil {
			state.deferOutstandingLocked(&account)
		}
	}
	state.config = swarm.PlanRound(time.Now())
	e.swarms[state.info.Content] = state
	e.swarmAdded.Notify()
	e.Wake()
}

// RemoveSwarm stops agreeing swaps of content, waits until those already
// agreed have finished or stalled, and forgets the swarm. Once ctx is done it
// interrupts the remaining sessions instead of waiting.
func (e *Engine) RemoveSwarm(ctx context.Context, content wire.ContentID) {
	for _, s := range e.drainSwarm(content) {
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

func (e *Engine) drainSwarm(content wire.ContentID) []*session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	swarm := e.swarms[content]
	if swarm == nil {
		return nil
	}
	swarm.isDraining = true
	swarm.stopDialingLocked()
	e.Wake()
	return e.listSessionsLocked(func(s *session) bool { return s.swarm == swarm })
}

// SetRevoked ends and refuses the sessions of the members for which isRevoked returns true.
func (e *Engine) SetRevoked(isRevoked func(identity.MemberID) bool) {
	e.Submit(func() {
		e.isRevoked = isRevoked
		for _, s := range e.listSessionsLocked(func(s *session) bool { return isRevoked(s.member) }) {
			s.stopLocked(errRevoked)
		}
	})
}

// Wake schedules a round. A swarm calls it when it has something new to
// announce or request. It never blocks.
func (e *Engine) Wake() { e.wake.Notify() }

// Submit queues event and never blocks. Run calls the events in order, as soon as no
// round is in progress. Like a Policy method, an event may use the policies' state and
// must not block. Run never waits for I/O, so the queue stays short.
func (e *Engine) Submit(event func()) {
	e.eventMutex.Lock()
	defer e.eventMutex.Unlock()
	e.events = append(e.events, event)
	e.eventSubmitted.Notify()
}

func (e *Engine) applyEvents() {
	e.eventMutex.Lock()
	events := e.events
	e.events = nil
	e.eventMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, event := range events {
		event()
	}
}

// Totals returns the payload traded so far.
func (e *Engine) Totals() Totals {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.totals
}

// listSessionsLocked returns the sessions that satisfy matches, ordered by member.
func (e *Engine) listSessionsLocked(matches func(*session) bool) []*session {
	sessions := slices.SortedFunc(maps.Values(e.sessions), func(a, b *session) int { return cmp.Compare(a.member, b.member) })
	return slices.DeleteFunc(sessions, func(s *session) bool { return !matches(s) })
}

// listOpenSessionsLocked omits the sessions whose handshake is incomplete.
func (e *Engine) listOpenSessionsLocked() []*session {
	return e.listSessionsLocked(func(s *session) bool { return s.swaps != nil })
}

func (e *Engine) findSwarmLocked(content wire.ContentID) (*swarmState, error) {
	swarm := e.swarms[content]
	if swarm == nil {
		return nil, fmt.Errorf("%w: content %x is not traded here", errRefused, content)
	}
	return swarm, nil
}
