package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"pollen/internal/coordinator/match"
	"pollen/internal/operator"
	"pollen/internal/operator/server"
)

// coordinatorOptions are the flags of a process that contains a coordinator.
type coordinatorOptions struct {
	config   server.CoordinatorConfig
	matching string
}

func newCoordinatorCommand() *cobra.Command {
	var options coordinatorOptions
	command := &cobra.Command{
		Use:   "coordinator DIR",
		Short: "Introduce members to each other",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForServing(arguments[0])
			if err != nil {
				return err
			}
			return options.runCoordinator(command.Context(), directory, newLogger(command))
		},
	}
	options.addFlags(command)
	command.Flags().IntVar(&options.config.Index, "index", 0, "which of the coordinators in pollen.toml this is, from 0")
	command.Flags().StringVar(&options.config.ListenAddress, "listen", "", "listen on `HOST:PORT` (default: the port in pollen.toml)")
	command.Flags().StringVar(&options.config.StateDirectory, "state", "", "keep the coordinator's state in `DIRECTORY` (default: inside DIR)")
	return command
}

func (o *coordinatorOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.matching, "matching", "grouped", "match pack members by `POLICY`: grouped (by upload rate) or random")
}

func (o *coordinatorOptions) runCoordinator(ctx context.Context, directory *operator.Directory, logger *slog.Logger) error {
	policy, isKnown := map[string]match.Policy{"grouped": match.MatchByRate, "random": match.MatchRandomly}[o.matching]
	if !isKnown {
		return fmt.Errorf("--matching is %q, expected grouped or random", o.matching)
	}
	o.config.Directory, o.config.Match.Policy, o.config.Logger = directory, policy, logger
	return server.RunCoordinator(ctx, o.config)
}
