package server

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"pollen/internal/coordinator"
	"pollen/internal/origin"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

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
			group.Go(func() error { return p.runOrigin(ctx, running) })
		} else {
			group.Go(func() error { return p.runCoordinator(ctx, served, observer) })
		}
	}
	_ = p.waitForStopCause(ctx, nil) // Run logs it.
	cancel()
	return group.Wait()
}

func (p *Process) openOrigin(served *role) (*origin.Origin, error) {
	if err := budget.CheckCongestionControl(); err != nil && p.config.Host.Network == nil {
		p.config.Logger.Warn("packet loss will slow this origin's transfers", "error", err)
	}
	running, err := origin.New(origin.Config{
		Directory: p.config.Directory, Address: served.getAddress(), ListenAddress: served.listenAddress, StateDirectory: served.stateDirectory,
		Budget: p.config.Origin.Budget, Limiter: p.limiter, Account: p.account, DescribeServer: p.describeServer,
		FindUsableShare:     func(current *catalog.Catalog) float64 { share, _ := p.findUsableShare(current); return share },
		ComputeAssistExcess: p.computeAssistExcess, IsResumed: p.isResumed, Host: p.config.Host, Logger: p.config.Logger,
	})
	if err == nil {
		p.storeAddress(served, served.getAddress())
	}
	p.origin.Store(running)
	return running, err
}

func (p *Process) runOrigin(ctx context.Context, running *origin.Origin) error {
	defer p.origin.Store(nil)
	defer p.startPolling(ctx, running.Endpoint())()
	defer p.startRefusingKeys(ctx, running.Endpoint())()
	return running.Run(ctx)
}

func (p *Process) runCoordinator(ctx context.Context, served *role, observer coordinator.Observer) error {
	config := p.config
	endpoint, err := transport.Listen(transport.Config{Identity: served.identity, Host: config.Host, Address: served.listenAddress, Meter: p.limiter})
	if err != nil {
		return fmt.Errorf("start the coordinator: %w", err)
	}
	defer endpoint.Close()
	p.storeAddress(served, served.getAddress())
	defer p.startRefusingKeys(ctx, endpoint)()
	if config.Origin == nil {
		defer p.startPolling(ctx, endpoint)()
	}
	config.Logger.Info("coordinator listening", "address", endpoint.Address())
	return coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: served.getAddress(), OperatorKey: served.identity.OperatorKey(), Catalogs: config.Directory.Catalogs,
		RefreshCatalog: config.Directory.RefreshCatalog, DescribeServer: p.describeServer, StateDirectory: served.stateDirectory,
		IsCutOff: p.replica.IsCutOff, Match: config.Coordinator.Match, Observer: observer, Host: config.Host, Logger: config.Logger,
	}).Run(ctx)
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
