package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"pollen/internal/platform/units"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/trace"
	"pollen/internal/server"
)

// serverOptions are the flags of a process that runs an origin, a coordinator or both.
type serverOptions struct {
	config         server.Config
	traceDirectory string
	matching       string
}

func (o *serverOptions) addStateFlag(command *cobra.Command) {
	command.Flags().StringVar(&o.config.StateDirectory, "state", "", "keep the server's state in `DIRECTORY` (default: inside DIR)")
}

func (o *serverOptions) addOrigin(command *cobra.Command) *server.OriginConfig {
	o.config.Origin = &server.OriginConfig{}
	command.Flags().Var(&o.config.Origin.Budget, "budget", "egress `RATE` of all servers together, such as 72GB/h or 1.5copies/h (default: pollen.toml)")
	command.Flags().StringVar(&o.traceDirectory, "trace", "", "record events for pollen-lab audit in `DIRECTORY`")
	return o.config.Origin
}

func (o *serverOptions) addCoordinator(command *cobra.Command) *server.CoordinatorConfig {
	o.config.Coordinator = &server.CoordinatorConfig{}
	command.Flags().StringVar(&o.matching, "matching", "grouped", "match pack members by `POLICY`: grouped (by upload rate) or random")
	return o.config.Coordinator
}

// surviveClosedOutput turns the signal that ends a process whose log has no reader into an error of the write.
func surviveClosedOutput() { signal.Ignore(syscall.SIGPIPE) }

// coordinatorGCPercent trades CPU time for memory, most of which idle sessions hold (journal/coordinator-memory.md).
const coordinatorGCPercent = 25

// runServer opens the process of the operator directory at path, and passes it to run.
func (o *serverOptions) runServer(command *cobra.Command, path string, run func(context.Context, *server.Process) error) (err error) {
	settings := &o.config
	settings.Logger = newLogger(command)
	if settings.Coordinator != nil {
		policy, isKnown := map[string]match.Policy{"grouped": match.MatchByRate, "random": match.MatchRandomly}[o.matching]
		if !isKnown {
			return fmt.Errorf("--matching is %q, expected grouped or random", o.matching)
		}
		settings.Coordinator.Match.Policy = policy
		if os.Getenv("GOGC") == "" {
			defer debug.SetGCPercent(debug.SetGCPercent(coordinatorGCPercent))
		}
	}
	if command.Flags().Changed("budget") && settings.Origin.Budget == (units.Budget{}) {
		return errors.New("--budget is 0, expected a rate above 0; stop the server to send nothing")
	}
	surviveClosedOutput()
	if settings.Directory, err = openForServing(path); err != nil {
		return err
	}
	if settings.Trace, err = trace.Open(o.traceDirectory); err != nil {
		return err
	}
	process, err := server.Open(command.Context(), *settings)
	if err == nil {
		err = run(command.Context(), process)
	}
	return errors.Join(err, settings.Trace.Close())
}
