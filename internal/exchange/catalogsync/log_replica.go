package catalogsync

import (
	"context"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// forwardDelay lets a command deliver its entry itself, which costs no egress.
	forwardDelay = 250 * time.Millisecond
	// forwardShare is the most of the budget that the offers of forwardLog take.
	forwardShare = 0.05
	// acknowledgementDivisor converts received bytes to an upper bound on the TCP acknowledgements that they cause.
	acknowledgementDivisor = 16
)

// ListLogHeads returns wire.ServerStatus.LogHeads.
func (r *Replica) ListLogHeads() []wire.LogStamp { return encodeStamps(r.Log.ListHeads()) }

func (r *Replica) applyLog() error {
	if r.ApplyLog == nil {
		return nil
	}
	return r.ApplyLog()
}

// pullNewBranches takes what the last answers show that Log lacks. It asks one server at a time, so that each branch is sent once.
func (r *Replica) pullNewBranches(ctx context.Context, endpoint *transport.Endpoint) {
	for _, result := range r.ListResults() {
		if !r.lacksBranch(result) {
			continue
		}
		if err := r.pullLog(ctx, endpoint, result.Server, pollTimeout); err != nil && ctx.Err() == nil {
			r.Logger.Warn("a server has changes that could not be copied", "error", err)
		}
	}
}

func (r *Replica) lacksBranch(result Result) bool {
	return r.Log != nil && result.Status != nil && r.lacksHead(decodeStamps(result.Status.LogHeads))
}

func (r *Replica) lacksHead(heads []changelog.Stamp) bool {
	return slices.ContainsFunc(heads, func(head changelog.Stamp) bool { return !r.Log.IncludesEntry(head) })
}

// pushLog returns nil once server has saved every branch of Log.
func (r *Replica) pushLog(ctx context.Context, endpoint *transport.Endpoint, server Server, timeout time.Duration) error {
	if r.Log == nil || r.Log.Highest() == nil {
		return nil
	}
	return runTransfer(ctx, endpoint, server, timeout, func(conn *transport.Conn) error { return r.sendLog(conn, timeout, nil) })
}

// forwardLog offers each change of Log to the other servers, which would otherwise pull it after their next poll.
// A silent server delays no other.
func (r *Replica) forwardLog(ctx context.Context, endpoint *transport.Endpoint) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	// A server has an entry while a push to it runs. Its value says that Log has changed since that began.
	var mutex sync.Mutex
	isOutdated := map[Server]bool{}
	pushUntilCurrent := func(server Server) {
		for isRepeated := true; isRepeated; {
			if err := r.pushLog(ctx, endpoint, server, pollTimeout); err != nil {
				r.Logger.Debug("no transfer of the change log", "error", err)
			}
			mutex.Lock()
			if isRepeated, isOutdated[server] = isOutdated[server], false; !isRepeated {
				delete(isOutdated, server)
			}
			mutex.Unlock()
		}
	}
	for wait.Sleep(ctx, forwardDelay) { // The first round covers what changed while the server was stopped.
		changed, servers := r.Log.Changed(), r.listRemoteServers()
		mutex.Lock()
		for _, server := range servers {
			_, isRunning := isOutdated[server]
			if isOutdated[server] = isRunning; !isRunning {
				pushes.Go(func() { pushUntilCurrent(server) })
			}
		}
		mutex.Unlock()
		serverCount := len(r.LocalServers) + len(servers)
		wait.Sleep(ctx, ComputePause(r.Catalogs.Current(), serverCount*len(servers)*exchangeBytes, forwardShare))
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}
