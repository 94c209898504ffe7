package server

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"pollen/internal/coordinator"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/origin"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// runUntilMoved waits until the process may send, and calls runRoles. It ends both when a role gets a new address.
func (p *Process) runUntilMoved(ctx context.Context, observer coordinator.Observer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.restartRoles.Store(&cancel)
	if !p.waitUntilAllowed(ctx) {
		return nil
	}
	return p.runRoles(ctx, observer)
}

// runRoles serves until ctx is done, the process has a cause to stop or a role fails.
func (p *Process) runRoles(ctx context.Context, observer coordinator.Observer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, served := range p.roles {
		if served.identity.Role() == identity.RoleOrigin {
			running, err := p.openOrigin(served)
			if err != nil {
				return err
			}
			group.Go(func() error { return p.superviseOrigin(ctx, served, running) })
		} else {
			group.Go(func() error { return p.runCoordinator(ctx, served, observer) })
		}
	}
	if cause := p.waitForStopCause(ctx, p.findStopCause, nil); cause != nil { // waitUntilAllowed logs it.
		p.waitForLastPages(ctx, cause)
		p.openDiscardingListeners()
	}
	cancel()
	return group.Wait()
}

// superviseOrigin runs the origin whenever it has a share, until ctx is done or it fails. running is the result of openOrigin.
func (p *Process) superviseOrigin(ctx context.Context, served *role, running *origin.Origin) (err error) {
	for err == nil {
		if running == nil {
			p.waitForShare(ctx, served)
		} else {
			err = p.runOrigin(ctx, running)
		}
		if err != nil || ctx.Err() != nil {
			break
		}
		p.isResumed = true
		running, err = p.openOrigin(served)
	}
	return err
}

// waitForShare holds the ports of served, the origin. Meanwhile only the coordinator sends.
func (p *Process) waitForShare(ctx context.Context, served *role) {
	cause := p.checkShare()
	if cause == nil {
		return
	}
	p.config.Logger.Error("the origin has stopped sending", "cause", cause)
	p.loans.SetOriginRate(0)
	defer p.holdPorts(ctx, served)()
	_ = p.waitForStopCause(ctx, p.checkShare, cause) // checkShare has only one kind of error.
}

// openOrigin returns nil and no error if the origin has no share.
func (p *Process) openOrigin(served *role) (running *origin.Origin, err error) {
	address := served.getAddress()
	if share, _ := p.findUsableShare(p.config.Directory.Catalog()); share == 0 || address == "" {
		return running, nil
	}
	if err := budget.CheckCongestionControl(); err != nil && p.config.Host.Network == nil {
		p.config.Logger.Warn("packet loss will slow this origin's transfers", "error", err)
	}
	running, err = origin.New(origin.Config{
		Directory: p.config.Directory, Catalogs: p.config.Directory.Catalogs, Address: address, ListenAddress: served.getListenAddress(), StateDirectory: served.stateDirectory,
		Budget: p.config.Origin.Budget, Limiter: p.limiter, Loans: p.loans, Account: p.account, DescribeServer: p.describeServer, ServeLog: p.serveLog,
		FindUsableShare:     func(current *catalog.Catalog) float64 { share, _ := p.findUsableShare(current); return share },
		ComputeAssistOffset: p.computeAssistOffset,
		RecordAssistBytes:   func(address string, byteCount int64) { p.raiseAssistCounts(map[string]int64{address: byteCount}) },
		IsResumed:           p.isResumed, Host: p.config.Host, Logger: p.config.Logger,
	})
	if err == nil {
		p.storeName(served)
	}
	p.origin.Store(running)
	p.raiseAssistCounts(nil)
	p.applyAssistCounts(p.assistCounts.getByteCounts())
	return running, err
}

func (p *Process) runOrigin(ctx context.Context, running *origin.Origin) error {
	defer p.origin.Store(nil)
	defer p.recordOwnAssist(running)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer wait.StartTask(ctx, func(ctx context.Context) {
		_ = p.waitForStopCause(ctx, p.checkShare, nil) // waitForShare logs it.
		if p.config.Coordinator != nil && !p.isCoordinatorListed() {
			wait.Sleep(ctx, originCloseDelay)
		}
		cancel()
	})()
	if p.config.Coordinator == nil {
		defer p.startPolling(ctx, running.Endpoint())()
	}
	defer p.startRefusingKeys(ctx, running.Endpoint())()
	defer p.startAdmittingServers(ctx, running.Endpoint())()
	defer wait.StartTask(ctx, func(ctx context.Context) { p.loans.OfferLinks(ctx, running.Endpoint()) })()
	return running.Run(ctx)
}

func (p *Process) runCoordinator(ctx context.Context, served *role, observer coordinator.Observer) error {
	config := p.config
	endpoint, err := transport.Listen(transport.Config{
		Identity: served.identity, Host: config.Host, Address: served.getListenAddress(), Meter: p.limiter, FindOrigin: p.findOriginEndpoint,
	})
	if err != nil {
		return fmt.Errorf("start the coordinator: %w", err)
	}
	defer endpoint.Close()
	p.coordinatorEndpoint.Store(endpoint)
	defer p.coordinatorEndpoint.Store(nil)
	p.storeName(served)
	defer p.startRefusingKeys(ctx, endpoint)()
	defer p.startAdmittingServers(ctx, endpoint)()
	defer p.startPolling(ctx, endpoint)()
	defer wait.StartTask(ctx, func(ctx context.Context) { p.loans.MaintainLinks(ctx, endpoint) })()
	config.Logger.Info("coordinator listening", "address", endpoint.Address())
	patches := &origin.PatchServer{
		Directory: config.Directory, BuildPatch: config.Directory.BuildTablePatch, Logger: config.Logger,
		ComputeRate: func(current *catalog.Catalog) int64 { return current.Budget / int64(max(len(current.Coordinators), 1)) },
	}
	return coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: served.getAddress(), OperatorKey: served.identity.OperatorKey(), Catalogs: config.Directory.Catalogs,
		RefreshCatalog: config.Directory.RefreshCatalog, CheckCaughtUp: config.Directory.CheckCaughtUp, DescribeServer: p.describeServer, ServeLog: p.serveLog, StateDirectory: served.stateDirectory,
		ListPredecessors: func(member identity.MemberID) []identity.MemberID {
			return config.Directory.State().ListPredecessors(member, wire.MaxPredecessorCount)
		},
		OriginRestarts:  p.originRestarted,
		Registrations:   p.registrations,
		RecordCurrent:   p.replica.RecordCurrent,
		HasRemoteOrigin: p.replica.HasRemoteOrigin,
		AskFirstOrigin:  func(ctx context.Context) { p.replica.AskFirstOrigin(ctx, endpoint) },
		ServeLoans:      p.loans.AcceptOffer,
		ServePatch:      patches.ServeRequest,
		IsCutOff:        p.replica.IsCutOff, Match: config.Coordinator.Match, Observer: observer, Host: config.Host, Logger: config.Logger,
	}).Run(ctx)
}

// serveLog paces the reads, because an operator's command sends its log without a budget.
func (p *Process) serveLog(conn *transport.Conn, first wire.Message) error {
	budget.PaceReads(conn.NetConn())
	return p.replica.ServeLog(conn, first)
}

func (p *Process) findOriginEndpoint() *transport.Endpoint {
	if running := p.origin.Load(); running != nil {
		return running.Endpoint()
	}
	return nil
}

func (p *Process) startRefusingKeys(ctx context.Context, endpoint *transport.Endpoint) (stop func()) {
	return p.startFollowing(ctx, func(*catalog.Catalog) {
		catalogsync.RefuseRevokedKeys(endpoint, p.config.Directory.Catalogs.List()...)
	})
}

// startFollowing passes each current catalog to apply.
func (p *Process) startFollowing(ctx context.Context, apply func(*catalog.Catalog)) (stop func()) {
	return wait.StartTask(ctx, func(ctx context.Context) {
		p.config.Directory.Catalogs.Follow(ctx, 0, func(current *catalog.Catalog) error { apply(current); return nil })
	})
}

func (p *Process) startPolling(ctx context.Context, endpoint *transport.Endpoint) (stop func()) {
	return wait.StartTask(ctx, func(ctx context.Context) { p.replica.PollServers(ctx, endpoint) })
}
