package main

import (
	"os/exec"

	"github.com/spf13/cobra"

	"pollen/internal/testbed/lab"
)

// newPlatformCommands returns the commands that need namespaces and traffic control.
func newPlatformCommands() []*cobra.Command {
	return []*cobra.Command{newRunCommand(), newLibtorrentCommand()}
}

// runIsolated is lab.Isolate without a second copy of the error that the
// isolated process has printed.
func runIsolated(command *cobra.Command, isolation lab.Isolation, action func(scratchDirectory string) error) error {
	err := lab.Isolate(command.Context(), isolation, action)
	_, command.SilenceErrors = err.(*exec.ExitError) //nolint:errorlint // a wrapped one is from another program
	return err
}
