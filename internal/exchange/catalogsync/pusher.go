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
	// roundCount counts the calls of CatchUp.
	roundCount uint64
	changed    wait.Broadcast
}

// serverCopy is what a Pusher knows about one server.
type serverCopy struct {
	// saved is the highest branch, and roundCount that of the Pusher, at the start of the last transfer that has succeeded.
	saved      *changelog.Chain
	roundCount uint64
	// heads are those that the server has stated in the last transfer. They are nil once it cannot be reached.
	heads    []changelog.Stamp
	isSilent bool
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
		var heads []changelog.Stamp
		err := runTransfer(ctx, endpoint, server, copyTimeout, func(conn *transport.Conn) (err error) {
			heads, err = p.pushUntilIdle(ctx, conn, server, func() { failureCount = 0 })
			return err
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
			p.updateCopy(server, func(known *serverCopy) { known.isSilent, known.heads = true, heads })
			wait.Sleep(ctx, pushRetryInterval)
		}
	}
}

// pushUntilIdle calls onSaved after each transfer. It returns the results of the last one.
func (p *Pusher) pushUntilIdle(ctx context.Context, conn *transport.Conn, server Server, onSaved func()) (heads []changelog.Stamp, err error) {
	for isDue := true; isDue; {
		chain, roundCount := p.Replica.Log.Highest(), p.getRoundCount()
		if heads, err = p.Replica.sendLog(conn, pollTimeout); err != nil {
			return heads, err
		}
		p.updateCopy(server, func(known *serverCopy) { *known = serverCopy{saved: chain, roundCount: roundCount, heads: heads} })
		onSaved()
		wait.Sleep(ctx, min(ComputePause(p.Replica.Catalogs.Current(), pushBytes*len(p.Replica.listRemoteServers()), forwardShare), maxPushPause))
		idleContext, cancel := context.WithTimeout(ctx, pushIdleTimeout)
		isDue = p.waitUntilDue(idleContext, server)
		cancel()
	}
	return heads, nil
}

// waitUntilDue reports true once server lacks an entry, or CatchUp has been called since its last transfer. It reports false once ctx is done.
func (p *Pusher) waitUntilDue(ctx context.Context, server Server) bool {
	for ctx.Err() == nil {
		logChanged, changed := p.Replica.Log.Changed(), p.changed.Changed()
		if known := p.getCopy(server); known.saved != p.Replica.Log.Highest() || known.roundCount != p.getRoundCount() {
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

func (p *Pusher) getRoundCount() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.roundCount
}

func (p *Pusher) startRound() (roundCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundCount++
	p.changed.Notify()
	return p.roundCount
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

// CatchUp returns nil once the Replica's log has every entry that a server which answers had before the call.
// It calls readStorage before it takes any from a server, which would pay for them.
func (p *Pusher) CatchUp(ctx context.Context, readStorage func()) error {
	roundCount := p.startRound()
	if err := p.waitForServers(ctx, func(known serverCopy) bool { return known.roundCount >= roundCount }); err != nil {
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
