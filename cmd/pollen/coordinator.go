package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pollen/internal/coordinator"
	"pollen/internal/coordinator/match"
	"pollen/internal/operator"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

// coordinatorOptions are the flags of a process that contains a coordinator.
type coordinatorOptions struct {
	index          int
	listenAddress  string
	matching       string
	stateDirectory string
}

func newCoordinatorCommand() *cobra.Command {
	var options coordinatorOptions
	command := &cobra.Command{
		Use:   "coordinator DIR",
		Short: "Introduce members to each other",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runAlone(command.Context(), arguments[0], newLogger(command))
		},
	}
	options.addFlags(command)
	command.Flags().IntVar(&options.index, "index", 0, "which of the coordinators in pollen.toml this is, from 0")
	command.Flags().StringVar(&options.listenAddress, "listen", "", "listen on `HOST:PORT` (default: the port in pollen.toml)")
	command.Flags().StringVar(&options.stateDirectory, "state", "", "keep the coordinator's state in `DIRECTORY` (default: inside DIR)")
	return command
}

func (o *coordinatorOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.matching, "matching", "grouped", "match pack members by `POLICY`: grouped (by upload rate) or random")
}

func (o *coordinatorOptions) getStateDirectory(directory *operator.Directory) string {
	return cmp.Or(o.stateDirectory, directory.IndexedStateDirectory(identity.RoleCoordinator, o.index))
}

// runAlone runs a coordinator without an origin until ctx is done.
func (o *coordinatorOptions) runAlone(ctx context.Context, path string, logger *slog.Logger) error {
	directory, err := openForServing(path)
	if err != nil {
		return err
	}
	replica, err := newReplica(ctx, directory, o.getStateDirectory(directory), map[identity.Role]int{identity.RoleCoordinator: o.index}, logger)
	if err != nil {
		return err
	}
	return o.runCoordinator(ctx, directory, replica, nil, nil, logger)
}

// runCoordinator serves until ctx is done. Beside an origin, which follows the
// catalog for both, replica is nil; otherwise meter and observer are.
func (o *coordinatorOptions) runCoordinator(
	ctx context.Context, directory *operator.Directory, replica *catalogsync.Replica,
	meter transport.Meter, observer coordinator.Observer, logger *slog.Logger,
) error {
	policy, isKnown := map[string]match.Policy{"grouped": match.MatchByRate, "random": match.MatchRandomly}[o.matching]
	if !isKnown {
		return fmt.Errorf("--matching is %q, expected grouped or random", o.matching)
	}
	addresses := directory.Catalog().Coordinators
	if o.index < 0 || o.index >= len(addresses) {
		return fmt.Errorf("--index is %d, but the coordinators in %s are numbered 0 to %d", o.index, operator.ConfigFileName, len(addresses)-1)
	}
	key, err := directory.LoadIdentity(identity.RoleCoordinator)
	if err != nil {
		return err
	}
	stateDirectory := o.getStateDirectory(directory)
	lock, err := disk.LockDirectoryIfWritable(disk.OS{}, stateDirectory)
	if err != nil {
		return fmt.Errorf("lock the coordinator's state directory: %w", err)
	}
	defer lock.Close()
	listenAddress := cmp.Or(o.listenAddress, transport.DeriveListenAddress(addresses[o.index]))
	endpoint, err := transport.Listen(transport.Config{Identity: key, Address: listenAddress, Meter: meter})
	if err != nil {
		return fmt.Errorf("start the coordinator: %w", err)
	}
	defer endpoint.Close()
	logger.Info("coordinator listening", "address", endpoint.Address())
	server := coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: addresses[o.index], OperatorKey: key.OperatorKey(), Catalogs: directory.Catalogs,
		RefreshCatalog: directory.RefreshCatalog, CheckReady: directory.CheckCurrent, StateDirectory: stateDirectory,
		Match: match.Config{Policy: policy}, Observer: observer, Logger: logger,
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Run(ctx) })
	if replica != nil {
		group.Go(func() error { directory.WatchCatalog(ctx, logger); return nil })
		group.Go(func() error { replica.Run(ctx, endpoint, stateDirectory); return nil })
	}
	return group.Wait()
}
