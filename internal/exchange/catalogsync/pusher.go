package catalogsync

import (
	"context"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

const (
	// copyTimeout is the most that a server delays WaitForCopies. It then delays no other call until it has caught up.
	copyTimeout       = 2 * time.Second
	pushRetryInterval = time.Second
	// pushBytes is about what a server sends for one transfer. Pauses of up to maxPushPause keep that within forwardShare of the budget.
	pushBytes    = 400
	maxPushPause = time.Second
	// pushIdleTimeout ends a connection before the server's pollTimeout does.
	pushIdleTimeout = pollTimeout / 2
)

// Pusher gives every server each change of a writer that runs for long. It keeps one connection to each. It is safe for concurrent use.
type Pusher struct {
	Replica *Replica

	mutex   sync.Mutex
	copies  map[Server]serverCopy
	changed wait.Broadcast
}

// serverCopy is what a Pusher knows about one server.
type serverCopy struct {
	saved    *changelog.Chain
	isSilent bool
}

// Run pushes, authenticated as self, until ctx is done.
func (p *Pusher) Run(ctx context.Context, self *identity.Identity) error {
	return p.Replica.runWithEndpoint(ctx, self, func(endpoint *transport.Endpoint) {
		stops := map[Server]func(){}
		for isRunning := true; isRunning; {
			changed, servers := p.Replica.Catalogs.Changed(), p.Replica.listRemoteServers()
			RefuseRevokedKeys(endpoint, p.Replica.Catalogs.List()...)
			for _, server := range servers {
				if stops[server] == nil {
					stops[server] = wait.StartTask(ctx, func(ctx context.Context) { p.followServer(ctx, endpoint, server) })
				}
			}
			select {
			case <-ctx.Done():
				servers, isRunning = nil, false
			case <-changed:
				servers = p.Replica.listRemoteServers()
			}
			for server, stop := range stops {
				if !slices.Contains(servers, server) {
					stop()
					delete(stops, server)
				}
			}
		}
	})
}

// followServer connects whenever server lacks an entry. One failure does not make it silent: a restart ends the connection too.
func (p *Pusher) followServer(ctx context.Context, endpoint *transport.Endpoint, server Server) {
	for failureCount, mayHaveOtherBranch := 0, true; p.waitForMissingEntry(ctx, server); {
		var err error
		if mayHaveOtherBranch { // The writer may run from a restored disk, which only this server shows.
			err = p.Replica.pullLog(ctx, endpoint, server, copyTimeout)
		}
		if err == nil {
			err = runTransfer(ctx, endpoint, server, copyTimeout, func(conn *transport.Conn) error {
				return p.pushUntilIdle(ctx, conn, server, func() { failureCount = 0 })
			})
		}
		if mayHaveOtherBranch = err != nil; err == nil || ctx.Err() != nil {
			continue
		}
		if failureCount++; failureCount == 2 {
			p.Replica.Logger.Warn("a server gets no changes, so they are confirmed without it", "error", err)
		}
		if failureCount >= 2 {
			p.updateCopy(server, func(known *serverCopy) { known.isSilent = true })
			wait.Sleep(ctx, pushRetryInterval)
		}
	}
}

// pushUntilIdle calls onSaved after each transfer.
func (p *Pusher) pushUntilIdle(ctx context.Context, conn *transport.Conn, server Server, onSaved func()) error {
	for isNeeded := true; isNeeded; {
		chain := p.Replica.Log.Highest()
		if err := p.Replica.sendLog(conn, pollTimeout); err != nil {
			return err
		}
		p.updateCopy(server, func(known *serverCopy) { *known = serverCopy{saved: chain} })
		onSaved()
		wait.Sleep(ctx, min(ComputePause(p.Replica.Catalogs.Current(), pushBytes*len(p.Replica.listRemoteServers()), forwardShare), maxPushPause))
		idleContext, cancel := context.WithTimeout(ctx, pushIdleTimeout)
		isNeeded = p.waitForMissingEntry(idleContext, server)
		cancel()
	}
	return nil
}

// waitForMissingEntry reports false once ctx is done.
func (p *Pusher) waitForMissingEntry(ctx context.Context, server Server) bool {
	for ctx.Err() == nil {
		changed := p.Replica.Log.Changed()
		if p.getCopy(server).saved != p.Replica.Log.Highest() {
			return true
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return false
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

// WaitForCopies returns once every server that answers has saved chain, which the Replica's log must include.
func (p *Pusher) WaitForCopies(ctx context.Context, chain *changelog.Chain) {
	timer := time.NewTimer(copyTimeout)
	defer timer.Stop()
	for ctx.Err() == nil {
		changed := p.changed.Changed()
		awaited := slices.DeleteFunc(p.Replica.listRemoteServers(), func(server Server) bool {
			known := p.getCopy(server)
			return known.isSilent || known.saved.Includes(chain)
		})
		if len(awaited) == 0 {
			return
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-timer.C:
			for _, server := range awaited {
				p.updateCopy(server, func(known *serverCopy) { known.isSilent = true })
			}
			return
		}
	}
}
