// Package server assembles the process of an origin or a coordinator from an operator
// directory. A process learns the newest catalog from its own record and from the
// other servers before it listens, and follows both while it runs.
package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"pollen/internal/coordinator"
	"pollen/internal/coordinator/match"
	"pollen/internal/operator"
	"pollen/internal/origin"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

// Companion runs the first coordinator beside an origin until ctx is done.
type Companion func(ctx context.Context, directory *operator.Directory, running *origin.Origin, replica *catalogsync.Replica) error

// RunOrigin runs an origin, and companion unless it is nil, until ctx is done or one of them fails.
func RunOrigin(ctx context.Context, config origin.Config, companion Companion) error {
	directory := config.Directory
	config.StateDirectory = cmp.Or(config.StateDirectory, directory.IndexedStateDirectory(identity.RoleOrigin, config.Index))
	localIndexes := map[identity.Role]int{identity.RoleOrigin: config.Index}
	if companion != nil {
		localIndexes[identity.RoleCoordinator] = 0
	}
	replica := &catalogsync.Replica{Catalogs: directory.Catalogs, LocalIndexes: localIndexes, Host: config.Host, Logger: config.Logger}
	if err := catchUp(ctx, replica, directory, config.StateDirectory); err != nil {
		return err
	}
	running, err := origin.New(config)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return running.Run(ctx) })
	group.Go(func() error { directory.WatchCatalog(ctx, config.Logger); return nil })
	group.Go(func() error { replica.Run(ctx, running.Endpoint(), config.StateDirectory); return nil })
	if companion != nil {
		group.Go(func() error { return companion(ctx, directory, running, replica) })
	}
	return group.Wait()
}

// CoordinatorConfig configures RunCoordinator. Only Directory and Logger are required.
type CoordinatorConfig struct {
	Directory *operator.Directory
	// Index is this coordinator's position in the catalog's list.
	Index int
	// ListenAddress and StateDirectory have the defaults of origin.Config.
	ListenAddress  string
	StateDirectory string
	Match          match.Config
	// Meter is the budget of an origin in the same process, which then follows the catalog for both.
	Meter    transport.Meter
	Observer coordinator.Observer
	Host     host.Host
	Logger   *slog.Logger
}

// RunCoordinator runs a coordinator until ctx is done or it fails.
func RunCoordinator(ctx context.Context, config CoordinatorConfig) error {
	directory, isAlone := config.Directory, config.Meter == nil
	stateDirectory := cmp.Or(config.StateDirectory, directory.IndexedStateDirectory(identity.RoleCoordinator, config.Index))
	localIndexes := map[identity.Role]int{identity.RoleCoordinator: config.Index}
	replica := &catalogsync.Replica{Catalogs: directory.Catalogs, LocalIndexes: localIndexes, Host: config.Host, Logger: config.Logger}
	if isAlone {
		if err := catchUp(ctx, replica, directory, stateDirectory); err != nil {
			return err
		}
	}
	addresses := directory.Catalog().Coordinators
	if config.Index < 0 || config.Index >= len(addresses) {
		return fmt.Errorf("--index is %d, but the coordinators in %s are numbered 0 to %d", config.Index, operator.ConfigFileName, len(addresses)-1)
	}
	key, err := directory.LoadIdentity(identity.RoleCoordinator)
	if err != nil {
		return err
	}
	lock, err := disk.LockDirectoryIfWritable(config.Host.FS(), stateDirectory)
	if err != nil {
		return fmt.Errorf("lock the coordinator's state directory: %w", err)
	}
	defer lock.Close()
	listenAddress := cmp.Or(config.ListenAddress, transport.DeriveListenAddress(addresses[config.Index]))
	endpoint, err := transport.Listen(transport.Config{Identity: key, Host: config.Host, Address: listenAddress, Meter: config.Meter})
	if err != nil {
		return fmt.Errorf("start the coordinator: %w", err)
	}
	defer endpoint.Close()
	config.Logger.Info("coordinator listening", "address", endpoint.Address())
	running := coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: addresses[config.Index], OperatorKey: key.OperatorKey(), Catalogs: directory.Catalogs,
		RefreshCatalog: directory.RefreshCatalog, CheckReady: directory.CheckCurrent, StateDirectory: stateDirectory,
		Match: config.Match, Observer: config.Observer, Host: config.Host, Logger: config.Logger,
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return running.Run(ctx) })
	if isAlone {
		group.Go(func() error { directory.WatchCatalog(ctx, config.Logger); return nil })
		group.Go(func() error { replica.Run(ctx, endpoint, stateDirectory); return nil })
	}
	return group.Wait()
}

func catchUp(ctx context.Context, replica *catalogsync.Replica, directory *operator.Directory, stateDirectory string) error {
	return replica.CatchUp(ctx, directory.ServerKey(), append(directory.ListStateDirectories(), stateDirectory))
}
