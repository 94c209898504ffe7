package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"pollen/internal/platform/units"
	"pollen/internal/testbed/lab"
)

type libtorrentOptions struct {
	scenarioOptions
	lab.LibtorrentOptions
}

func newLibtorrentCommand() *cobra.Command {
	options := libtorrentOptions{LibtorrentOptions: lab.LibtorrentOptions{PieceSize: 256 << 10}}
	command := &cobra.Command{
		Use:   "libtorrent SCENARIO.toml",
		Short: `Run a scenario with libtorrent on the test bed of "run", for comparison`,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runIsolated(command, lab.Isolation{Network: true}, func(scratchDirectory string) error {
				return options.runScenario(command, arguments[0], scratchDirectory)
			})
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.Python, "python", "python3", "`interpreter` that can import libtorrent")
	flags.Var((*units.Size)(&options.PieceSize), "piece-size", "piece size of the torrent, a power of two from 16KiB")
	flags.IntVar(&options.OriginSlots, "origin-slots", 32, "number of members that the origin unchokes")
	flags.BoolVar(&options.SuperSeeding, "super-seeding", false, "make the origin avoid sending a piece twice")
	flags.BoolVar(&options.Encrypted, "encrypt", false, "require RC4 on every connection")
	flags.BoolVar(&options.UsesDeadlines, "deadlines", false, "play a film with piece deadlines instead of the sequential mode")
	return command
}

func (o *libtorrentOptions) runScenario(command *cobra.Command, path, scratchDirectory string) error {
	plan, err := o.loadPlan(path)
	if err != nil {
		return err
	}
	measurements, err := lab.RunLibtorrent(command.Context(), lab.Config{
		Plan: plan, Progress: command.ErrOrStderr(),
		RecordDirectory: filepath.Join(scratchDirectory, "records"), DataDirectory: filepath.Join(scratchDirectory, "data"),
	}, o.LibtorrentOptions)
	if err != nil {
		return err
	}
	plan.Scenario.Name += " with libtorrent"
	return o.printSummary(command, plan, measurements)
}
