package main

import (
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/peer/install"
)

// A lock taken in init keeps main on the main thread, which peer.ReexecuteTuned requires.
func init() { runtime.LockOSThread() }

// tuneProcess may start the program again, so main calls it before any side effect.
func tuneProcess(root *cobra.Command, arguments []string) {
	defer runtime.UnlockOSThread()
	if isMemberCommand(root, arguments) && !install.ReadStart().IsTrial { // The path of a trial may name another build by now.
		peer.ReexecuteTuned()
	}
}

// isMemberCommand reports whether arguments select a command that runs one peer.
func isMemberCommand(root *cobra.Command, arguments []string) bool {
	command, _, err := root.Find(arguments)
	return err == nil && slices.Contains([]string{root.Name(), "start", "join"}, command.Name())
}
