// Command pollen distributes a signed pack of files, and a live stream, to the
// members of an organization by barter.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/peer/install"
	"pollen/internal/platform/disk"
)

// Exit codes.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// version is set by the linker in a release.
var version = "development"

func main() {
	if detachFromBundle() {
		return
	}
	install.StartSideBySideBuild(getRunningProgram())
	root := newRootCommand()
	tuneProcess(root, os.Args[1:])
	cobra.MousetrapHelpText = "" // A double click in Windows Explorer is the normal start.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if !install.HasParent() { // A parent repeats the signal, and takes the second one itself.
		context.AfterFunc(ctx, stop) // a second signal ends the process at once
	}
	os.Exit(executeCommand(install.FollowParent(ctx), root))
}

// executeCommand runs the command line and maps its outcome to an exit code.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	isUsageValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isUsageValid = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	switch err = finishSession(command, err); {
	case err == nil:
		return exitSuccess
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return exitInterrupted
	case !isUsageValid:
		fmt.Fprintf(root.ErrOrStderr(), "pollen: %v\nUsage: %s\nRun \"%s --help\" for details.\n", err, command.UseLine(), command.CommandPath())
		return exitUsage
	}
	fmt.Fprintf(root.ErrOrStderr(), "pollen: %v\n", err)
	showErrorDialog(err)
	if install.HasParent() && (errors.Is(err, peer.ErrReplaced) || errors.Is(err, peer.ErrRevoked) || errors.Is(err, errIncomplete) || errors.Is(err, disk.ErrLocked)) {
		return install.ExitNotAtFault
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	defaultCommand := newStartCommand()
	root := &cobra.Command{
		Use:           "pollen",
		Short:         "Deliver files and a live stream to many members by barter",
		Version:       version,
		RunE:          defaultCommand.RunE,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.Flags().AddFlagSet(defaultCommand.Flags())
	root.PersistentFlags().BoolP("verbose", "v", false, "log debug messages")
	root.PersistentFlags().Bool("log-json", false, "write logs as JSON lines")
	root.AddCommand(
		newDemoCommand(), newStatusCommand(),
		newInitCommand(), newApplyCommand(), newPublishCommand(), newRecoverCommand(), newBucketCommand(), newForecastCommand(),
		newInviteCommand(), newAddDeviceCommand(), newAddressCommand(), newGroupCommand(), newReleaseCommand(), newTakedownCommand(),
		newLookupCommand(), newSearchCommand(), newReplaceCommand(), newRevokeCommand(), newAssistCommand(),
		newUpdateCommand(), newServeCommand(), newKeyCommand(), newShopCommand(), newOriginCommand(), newCoordinatorCommand(), newBroadcastCommand(),
		defaultCommand, newJoinCommand(), newWatchCommand(), newScreensCommand(), newVerifyCommand(), newFilesCommand(), newAutoUpdateCommand(),
		newOpenCommand(), newPasswordCommand(),
	)
	return root
}

// newLogger returns the structured logger on stderr that the flags select.
func newLogger(command *cobra.Command) *slog.Logger {
	options := &slog.HandlerOptions{}
	if verbose, _ := command.Flags().GetBool("verbose"); verbose {
		options.Level = slog.LevelDebug
	}
	if useJSON, _ := command.Flags().GetBool("log-json"); useJSON {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}
