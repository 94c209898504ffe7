package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/server"
	"pollen/internal/origin"
	"pollen/internal/platform/trace"
)

// originOptions are the flags of a process that contains an origin.
type originOptions struct {
	config         origin.Config
	budget         config.Budget
	traceDirectory string
}

func newOriginCommand() *cobra.Command {
	var options originOptions
	command := &cobra.Command{
		Use:   "origin DIR",
		Short: "Serve the pack and the live stream within the egress budget",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runOrigin(command.Context(), arguments[0], newLogger(command), nil)
		},
	}
	options.addFlags(command)
	command.Flags().IntVar(&options.config.Index, "index", 0, "which of the origins in pollen.toml this is, from 0")
	command.Flags().StringVar(&options.config.ListenAddress, "listen", "", "listen on `HOST:PORT` (default: the port in pollen.toml)")
	return command
}

func (o *originOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Var(&o.budget, "budget", "egress `RATE` of all origins together, such as 72GB/h or 1.5copies/h (default: pollen.toml)")
	flags.StringVar(&o.config.StateDirectory, "state", "", "keep the origin's state in `DIRECTORY` (default: inside DIR)")
	flags.StringVar(&o.traceDirectory, "trace", "", "record events for pollen-lab audit in `DIRECTORY`")
}

// runOrigin runs the origin of the operator directory at path, and companion
// unless it is nil, until ctx is done or one of them fails.
func (o *originOptions) runOrigin(ctx context.Context, path string, logger *slog.Logger, companion server.Companion) (err error) {
	settings := o.config
	settings.Logger = logger
	if settings.Directory, err = openForServing(path); err != nil {
		return err
	}
	settings.Budget = o.resolveBudget(settings.Directory)
	if settings.Trace, err = trace.Open(o.traceDirectory); err != nil {
		return err
	}
	return errors.Join(server.RunOrigin(ctx, settings, companion), settings.Trace.Close())
}

// resolveBudget returns --budget in bytes per second, or zero if it is not given.
func (o *originOptions) resolveBudget(directory *operator.Directory) int64 {
	if o.budget == (config.Budget{}) {
		return 0
	}
	return max(int64(o.budget.Rate(directory.Catalog().PackSize())), 1)
}
