package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/platform/textfile"
	"pollen/internal/protocol/identity"
	"pollen/internal/scenario"
	"pollen/internal/testbed/lab/misbehave"
)

// newMisbehaveCommand returns what "run" starts in place of "pollen join" for a
// dishonest member. It takes the flags that the lab passes to that command.
func newMisbehaveCommand() *cobra.Command {
	var options peer.Config
	var behavior string
	command := &cobra.Command{
		Use:    "misbehave INVITATION_FILE --behavior KIND --output DIR",
		Short:  "Run one dishonest member of a lab swarm",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			text, err := textfile.ReadFile(arguments[0], identity.MaxInvitationSize)
			if err != nil {
				return err
			}
			if options.Invitation, err = identity.ParseInvitation(string(text)); err != nil {
				return err
			}
			options.Logger = slog.Default()
			return misbehave.Run(command.Context(), scenario.Behavior(behavior), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&behavior, "behavior", "", "a `KIND` of misbehavior, as in a scenario file")
	flags.StringVar(&options.OutputDirectory, "output", "", "as for pollen join")
	flags.StringVar(&options.StateDirectory, "state", "", "as for pollen join")
	flags.StringVar(&options.ListenAddress, "listen", "", "as for pollen join")
	flags.StringVar(&options.TraceDirectory, "trace", "", "as for pollen join")
	flags.BoolVar(&options.ExitOnComplete, "exit-on-complete", false, "as for pollen join")
	flags.BoolVar(&options.Watch, "watch", false, "as for pollen join")
	flags.Float64Var(&options.EntryRateScale, "entry-rate-scale", 1, "as for pollen join")
	flags.Bool("no-port-mapping", true, "ignored; ports are never mapped")
	return command
}
