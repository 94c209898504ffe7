// Command pollen-lab is Pollen's test bed: it runs scenarios with real
// processes or in simulation, and audits their records.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "pollen-lab", Short: "Run, simulate and audit Pollen swarms", SilenceUsage: true}
	root.SetErrPrefix("pollen-lab:")
	root.AddCommand(newSimCommand(), newMergeCommand(), newAuditCommand(), newLoadCommand(), newMisbehaveCommand())
	root.AddCommand(newPlatformCommands()...)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
