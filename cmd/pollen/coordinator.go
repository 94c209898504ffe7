package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pollen/internal/coordinator"
	"pollen/internal/disk"
	"pollen/internal/identity"
	"pollen/internal/operator"
	"pollen/internal/schedule"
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
			directory, err := operator.Open(arguments[0])
			if err != nil {
				return err
			}
			if err := directory.CheckApplied(); err != nil {
				return err
			}
			logger := newLogger(command)
			group, ctx := errgroup.WithContext(command.Context())
			group.Go(func() error { directory.WatchCatalog(ctx, logger); return nil })
			group.Go(func() error { return options.runCoordinator(ctx, directory, nil, nil, logger) })
			return group.Wait()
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

// runCoordinator serves until ctx is done. meter and observer may be nil.
func (o *coordinatorOptions) runCoordinator(
	ctx context.Context, directory *operator.Directory, meter transport.Meter, observer coordinator.Observer, logger *slog.Logger,
) error {
	policy, isKnown := map[string]schedule.MatchPolicy{"grouped": schedule.MatchByRate, "random": schedule.MatchRandomly}[o.matching]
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
	stateDirectory := cmp.Or(o.stateDirectory, filepath.Join(directory.StateDirectory(identity.RoleCoordinator), strconv.Itoa(o.index)))
	lock, err := disk.LockDirectory(stateDirectory)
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
	return coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: addresses[o.index], OperatorKey: key.OperatorKey(), Catalogs: directory.Catalogs,
		StateDirectory: stateDirectory, Match: schedule.MatchConfig{Policy: policy}, Observer: observer, Logger: logger,
	}).Run(ctx)
}
