package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

func newApplyCommand() *cobra.Command {
	var total totalOptions
	command := &cobra.Command{
		Use:   "apply DIR",
		Short: "Sign the settings in pollen.toml after editing it",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			if err := total.applySettings(command, directory); err != nil {
				return err
			}
			current := directory.Catalog()
			fmt.Fprintf(command.OutOrStdout(), "Catalog %d: name %q, budget %v, assist limit %v\n", current.Sequence, current.Name, directory.Config.Budget, directory.Config.AssistLimit)
			for _, entry := range current.ListServerEntries(identity.RoleCoordinator) {
				fmt.Fprintf(command.OutOrStdout(), "  coordinator %v\n", entry)
			}
			for index, entry := range current.ListServerEntries(identity.RoleOrigin) {
				fmt.Fprintf(command.OutOrStdout(), "  origin %v, %.4g%% of the budget\n", entry, 100*current.Origins[index].Share)
			}
			fmt.Fprintln(command.OutOrStdout(), directory.DescribeTotal())
			printNotice(command.OutOrStdout(), current.Notice)
			printOrder(command.OutOrStdout(), directory)
			return nil
		},
	}
	total.addFlags(command)
	return command
}

func printNotice(output io.Writer, notice catalog.Notice) {
	if notice.Message != "" || notice.Support != "" {
		fmt.Fprintf(output, "Members see the message %q and the support address %q.\n", notice.Message, notice.Support)
	}
	if notice.MinVersion != "" {
		fmt.Fprintf(output, "Builds below %s pause, and link to %s\n", notice.MinVersion, notice.DownloadURL)
	}
	if notice.InvitationPage != "" {
		fmt.Fprintf(output, "Invitations are links to %s\n", notice.InvitationPage)
	}
	if ceremony := describeCeremony(notice.CeremonyTitle, notice.CeremonyStart); notice.CeremonyStart > time.Now().Unix() {
		fmt.Fprintf(output, "Members see a countdown to %s.\n", ceremony)
	} else if notice.CeremonyStart != 0 {
		fmt.Fprintf(output, "The start of %s has passed, so members see no countdown.\n", ceremony)
	}
	if notice.End != 0 {
		fmt.Fprintf(output, "The release ends at %s.\n", time.Unix(notice.End, 0).Format(deadlineLayout))
	}
}
