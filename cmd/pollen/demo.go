package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"pollen/internal/testbed/demo"
)

const maxDemoMemberCount = 500

func newDemoCommand() *cobra.Command {
	var options demo.Config
	var isLive bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a whole swarm on this machine and verify the result",
		Long: `Demo starts an origin, a coordinator and a few dozen member processes on
loopback, kills and restarts some members, and compares every output with the
source. It needs no privileges and removes its files at the end.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("members") && (options.MemberCount < 1 || options.MemberCount > maxDemoMemberCount) {
				return fmt.Errorf("--members is %d, expected 1 to %d", options.MemberCount, maxDemoMemberCount)
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Output = command.OutOrStdout()
			if isLive {
				return demo.RunLive(command.Context(), options)
			}
			return demo.RunPack(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.SourceDirectory, "source", "", "deliver the files in `DIR` instead of a generated sample")
	command.Flags().IntVar(&options.MemberCount, "members", 0, "start `N` members (default 30, fewer for --live or a large source)")
	command.Flags().BoolVar(&options.KeepFiles, "keep", false, "keep the outputs, logs and traces")
	command.Flags().BoolVar(&isLive, "live", false, "stream a test pattern instead of delivering files")
	command.MarkFlagsMutuallyExclusive("live", "source")
	return command
}
