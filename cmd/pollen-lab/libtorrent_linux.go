package main

import (
	"github.com/spf13/cobra"

	"pollen/internal/operator/config"
	"pollen/internal/testbed/lab"
)

type libtorrentOptions struct {
	runOptions
	lab.LibtorrentOptions
}

func newLibtorrentCommand() *cobra.Command {
	options := libtorrentOptions{LibtorrentOptions: lab.LibtorrentOptions{PieceSize: 256 << 10}}
	command := &cobra.Command{
		Use:   "libtorrent SCENARIO.toml",
		Short: `Run a scenario with libtorrent on the test bed of "run", for comparison`,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runIsolated(command, lab.Isolation{Network: len(options.hostNames) == 0}, func(scratchDirectory string) error {
				return options.runScenario(command, arguments[0], scratchDirectory)
			})
		},
	}
	options.addFlags(command)
	options.addMachineFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.Python, "python", "python3", "`interpreter` that can import libtorrent")
	flags.Var((*config.Size)(&options.PieceSize), "piece-size", "piece size of the torrent, a power of two from 16KiB")
	flags.IntVar(&options.OriginSlots, "origin-slots", 32, "number of members that the origin unchokes")
	flags.BoolVar(&options.SuperSeeding, "super-seeding", false, "make the origin avoid sending a piece twice")
	flags.BoolVar(&options.Encrypted, "encrypt", false, "require RC4 on every connection")
	return command
}

func (o *libtorrentOptions) runScenario(command *cobra.Command, path, scratchDirectory string) error {
	if err := o.completeConfig(command, path, scratchDirectory); err != nil {
		return err
	}
	result, err := lab.RunLibtorrent(command.Context(), o.Config, o.LibtorrentOptions)
	if err != nil {
		return err
	}
	o.Plan.Scenario.Name += " with libtorrent"
	return o.printResult(command, result)
}
