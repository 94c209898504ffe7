package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// copyTimeout is the most that a server delays CatchUp or WaitForCopies. It then delays no other call until it has caught up.
	copyTimeout       = 2 * time.Second
	pushRetryInterval = time.Second
	// pushBytes is about what a server sends for one transfer. Pauses of up to maxPushPause keep that within forwardShare of the budget.
	pushBytes    = 400
	maxPushPause = time.Second
	// pushIdleTimeout ends a connection before the server's pollTimeout does.
	pushIdleTimeout = pollTimeout / 2
)

// ErrKeyRevoked reports a Pusher from which no server that has the newest catalog takes an entry.
var ErrKeyRevoked = errors.New(`this machine's server key is revoked; start the process again with a new one from "pollen key"`)

// Pusher reconciles the log of a writer that runs for long with that of every server. It keeps one connection to each. It is safe for concurrent use.
type Pusher struct {
	Replica *Replica
	// Identity authenticates the connections.
	Identity *identity.Identity

	mutex  sync.Mutex
	copies map[Server]serverCopy
	// round counts the calls of StartRound, and dueRound is the highest argument of CatchUp.
	round, dueRound uint64
	changed         wait.Broadcast
}

// serverCopy is what a Pusher knows about one server.
type serverCopy struct {
	// saved is the highest branch at the start of the last transfer that has succeeded.
	saved *changelog.Chain
	// heads are those that the server has stated in a transfer which began in round. They are nil once it cannot be reached.
	heads                []changelog.Stamp
	round                uint64
	needsWholeAmendments bool
	isSilent             bool
}

// Run pushes until ctx is done, or returns ErrKeyRevoked once a catalog revokes Identity.
func (p *Pusher) Run(ctx context.Context) error {
	return errors.Join(p.Replica.runWithEndpoint(ctx, p.Identity, func(endpoint *transport.Endpoint) {
		stops := map[Server]func(){}
		for isRunning := true; isRunning; {
			changed, servers := p.Replica.Catalogs.Changed(), p.Replica.listRemoteServers()
			RefuseRevokedKeys(endpoint, p.Replica.Catalogs.List()...)
			for _, server := range servers {
				if stops[server] == nil {
					stops[server] = wait.StartTask(ctx, func(ctx context.Context) { p.followServer(ctx, endpoint, server) })
				}
			}
			if p.checkKey() == nil {
				select {
				case <-ctx.Done():
				case <-changed:
				}
			}
			if servers, isRunning = p.Replica.listRemoteServers(), ctx.Err() == nil && p.checkKey() == nil; !isRunning {
				servers = nil
			}
			for server, stop := range stops {
				if !slices.Contains(servers, server) {
					stop()
					delete(stops, server)
				}
			}
		}
	}), p.checkKey())
}

func (p *Pusher) checkKey() error {
	if p.Replica.isKeyRevoked(p.Identity) {
		return ErrKeyRevoked
	}
	return nil
}

// followServer connects whenever a transfer to server is due. One failure does not make it silent: a restart ends the connection too.
func (p *Pusher) followServer(ctx context.Context, endpoint *transport.Endpoint, server Server) {
	for failureCount := 0; p.waitUntilDue(ctx, server); {
		initialRound := p.StartRound()
		err := runTransfer(ctx, endpoint, server, copyTimeout, func(conn *transport.Conn) error {
			return p.pushUntilIdle(ctx, conn, server, func() { failureCount = 0 })
		})
		if err == nil || ctx.Err() != nil {
			continue
		}
		if errors.Is(err, errKeyRefused) { // The exchange takes the catalog that proves it.
			p.Replica.askServer(ctx, endpoint, server, &wire.Document{}, copyTimeout)
		}
		if failureCount++; failureCount == 2 {
			p.Replica.Logger.Warn("a server gets no changes, so they are confirmed without it", "error", err)
		}
		if failureCount >= 2 {
			p.updateCopy(server, func(known *serverCopy) {
				if known.isSilent = true; known.round < initialRound {
					known.heads = nil
				}
			})
			wait.Sleep(ctx, pushRetryInterval)
		}
	}
}

// pushUntilIdle calls onSaved after each transfer.
func (p *Pusher) pushUntilIdle(ctx context.Context, conn *transport.Conn, server Server, onSaved func()) error {
	for isDue := true; isDue; {
		chain, round := p.Replica.Log.Highest(), p.StartRound()
		err := p.Replica.sendLog(conn, pollTimeout, func(request *wire.LogRequest) { // The next batch need not wait for the server's disk.
			p.updateCopy(server, func(known *serverCopy) {
				known.heads, known.round, known.needsWholeAmendments = decodeStamps(request.Heads), round, !request.ReadsAmendmentDeltas
			})
		})
		if err != nil {
			return err
		}
		p.updateCopy(server, func(known *serverCopy) { known.saved, known.isSilent = chain, false })
		onSaved()
		wait.Sleep(ctx, min(ComputePause(p.Replica.Catalogs.Current(), pushBytes*len(p.Replica.listRemoteServers()), forwardShare), maxPushPause))
		idleContext, cancel := context.WithTimeout(ctx, pushIdleTimeout)
		isDue = p.waitUntilDue(idleContext, server)
		cancel()
	}
	return nil
}

// waitUntilDue reports true once server lacks an entry, or CatchUp awaits a later round than that of its last transfer. It reports false once ctx is done.
func (p *Pusher) waitUntilDue(ctx context.Context, server Server) bool {
	for ctx.Err() == nil {
		logChanged, changed := p.Replica.Log.Changed(), p.changed.Changed()
		if known := p.getCopy(server); known.saved != p.Replica.Log.Highest() || known.round < p.getDueRound() {
			return true
		}
		select {
		case <-ctx.Done():
		case <-logChanged:
		case <-changed:
		}
	}
	return false
}

// StartRound returns an argument for CatchUp that stands for the present. It starts no transfer.
func (p *Pusher) StartRound() (round uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.round++
	return p.round
}

func (p *Pusher) getDueRound() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.dueRound
}

func (p *Pusher) requireRound(round uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dueRound = max(p.dueRound, round)
	p.changed.Notify()
}

func (p *Pusher) getCopy(server Server) serverCopy {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.copies[server]
}

func (p *Pusher) updateCopy(server Server, update func(*serverCopy)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.copies == nil {
		p.copies = map[Server]serverCopy{}
	}
	known := p.copies[server]
	update(&known)
	p.copies[server] = known
	p.changed.Notify()
}

// CatchUp returns nil once the Replica's log has every entry that a server which answers had before StartRound returned round.
// It calls readStorage before it takes any from a server, which would pay for them.
func (p *Pusher) CatchUp(ctx context.Context, round uint64, readStorage func()) error {
	p.requireRound(round)
	if err := p.waitForServers(ctx, func(known serverCopy) bool { return known.round >= round }); err != nil {
		return err
	}
	for _, server := range p.Replica.listRemoteServers() {
		heads := p.getCopy(server).heads
		if p.Replica.lacksHead(heads) {
			readStorage()
		}
		if !p.Replica.lacksHead(heads) {
			continue
		}
		var pullErr error
		err := p.Replica.runWithEndpoint(ctx, p.Identity, func(endpoint *transport.Endpoint) { pullErr = p.Replica.pullLog(ctx, endpoint, server, copyTimeout) })
		if err := errors.Join(err, pullErr); err != nil {
			return fmt.Errorf("a server has entries that the storage lacks: %w", err)
		}
	}
	return nil
}

// WaitForCopies returns nil once every server that answers has saved chain, which the Replica's log must include.
func (p *Pusher) WaitForCopies(ctx context.Context, chain *changelog.Chain) error {
	return p.waitForServers(ctx, func(known serverCopy) bool { return known.saved.Includes(chain) })
}

// NeedsWholeAmendments reports whether the last answer of any server was that of a version which ignores a delta of an amendment.
func (p *Pusher) NeedsWholeAmendments() bool {
	return slices.ContainsFunc(p.Replica.listRemoteServers(), func(server Server) bool { return p.getCopy(server).needsWholeAmendments })
}

// ComputeIdleInterval returns the time between the calls of CatchUp by a writer that has nothing to write.
func (p *Pusher) ComputeIdleInterval() time.Duration {
	return ComputeInterval(p.Replica.Catalogs.Current(), len(p.Replica.listRemoteServers()))
}

// waitForServers returns once each server is silent or isDone. It returns ErrKeyRevoked if silence may be a refusal.
func (p *Pusher) waitForServers(ctx context.Context, isDone func(serverCopy) bool) error {
	timer := time.NewTimer(copyTimeout)
	defer timer.Stop()
	for ctx.Err() == nil && p.checkKey() == nil {
		changed := p.changed.Changed()
		awaited := slices.DeleteFunc(p.Replica.listRemoteServers(), func(server Server) bool {
			known := p.getCopy(server)
			return known.isSilent || isDone(known)
		})
		if len(awaited) == 0 {
			break
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-timer.C:
			for _, server := range awaited {
				p.updateCopy(server, func(known *serverCopy) { known.isSilent = true })
			}
			return p.checkKey()
		}
	}
	return errors.Join(ctx.Err(), p.checkKey())
}
