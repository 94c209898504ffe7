package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pollen/internal/peer/ui"
	"pollen/internal/platform/buildversion"
)

// newOpenCommand returns the command that the system runs for a link. The member is a process of its
// own, so that the link does not stay in arguments that other users can read.
func newOpenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "open LINK",
		Short: "Show an invitation link on the member's page, which asks before it joins",
		Long: `Show an invitation link on the member's page, which asks before it joins.

If Pollen is not running, it is started in the background with these flags.`,
		Args: cobra.MinimumNArgs(1), // Windows splits a link that has quotation marks.
		RunE: func(command *cobra.Command, arguments []string) error {
			flags := command.Flags()
			profileDirectory, err := resolveProfileDirectory(flags.Lookup("profile").Value.String())
			if err != nil {
				return err
			}
			url, err := ui.OfferLink(command.Context(), profileDirectory, buildversion.Version(version), strings.Join(arguments, " "), func() <-chan error {
				return startInBackground(flags)
			})
			if err == nil {
				noBrowser, _ := flags.GetBool("no-browser") // The flag exists.
				showPage(command, url, !noBrowser)
			}
			return err
		},
	}
	command.Flags().AddFlagSet(newStartCommand().Flags())
	return command
}

// startInBackground runs "pollen start" with the flags that are set, and without a terminal.
func startInBackground(flags *pflag.FlagSet) <-chan error {
	arguments := []string{"start"}
	flags.Visit(func(flag *pflag.Flag) { arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value)) })
	result := make(chan error, 1)
	executable, err := os.Executable()
	if err != nil {
		result <- err
		return result
	}
	member := exec.Command(executable, append(arguments, "--no-browser")...)
	member.SysProcAttr = getDetachedAttributes()
	go func() { result <- member.Run() }()
	return result
}
