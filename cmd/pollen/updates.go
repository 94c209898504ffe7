package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/peer/install"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/release"
)

// packager is set by the linker in a build that something else installs and updates, such as "debian".
var packager string

func getRunningProgram() release.Program {
	return release.GetRunningProgram(buildversion.Version(version))
}

// openInstaller connects a new installer to options. profileDirectory may be empty.
func openInstaller(command *cobra.Command, options *peer.Config, profileDirectory string) (*install.Installer, error) {
	installer, err := install.Open(install.Config{Program: getRunningProgram(), Packager: packager, ProfileDirectory: profileDirectory, Logger: newLogger(command)})
	if err == nil {
		options.DescribeProgram, options.Installer = installer.Status, installer
	}
	return installer, err
}

// restartIfUpdated returns the result of a member's command, unless that asks for the restart.
func restartIfUpdated(ctx context.Context, installer *install.Installer, result error, environment ...string) error {
	switch {
	case !errors.Is(result, install.ErrRestart):
		return result
	case ctx.Err() != nil:
		return nil
	}
	return installer.Restart(ctx, environment...)
}

func newAutoUpdateCommand() *cobra.Command {
	var profileDirectory string
	command := &cobra.Command{
		Use:   "auto-update [on|off]",
		Short: "Show whether this program updates itself, or turn that on or off",
		Long: `Show whether this program updates itself, or turn that on or off.

The choice holds for every member that runs from this file, and for the member's page. A running member follows it within seconds.`,
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"on", "off"},
		RunE: func(command *cobra.Command, arguments []string) error {
			if defaultDirectory, err := ui.FindProfileDirectory(); err == nil && profileDirectory == "" {
				profileDirectory = defaultDirectory
			}
			installer, err := openInstaller(command, new(peer.Config), profileDirectory)
			if err == nil && len(arguments) > 0 {
				err = installer.SetEnabled(arguments[0] == "on")
			}
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), describeProgramStatus(peer.Status{Program: installer.Status()}))
			}
			return err
		},
	}
	command.Flags().StringVar(&profileDirectory, "profile", "", "the `directory` that \"pollen start\" was given")
	return command
}

func describeProgramStatus(status peer.Status) string {
	text, _ := status.DescribeUpdate()
	return fmt.Sprintf("Pollen %s: %s", status.Program.Version, text)
}
