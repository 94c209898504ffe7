package main

import (
	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
)

func newLookupCommand() *cobra.Command {
	return addSelectionWithOpener(&cobra.Command{
		Use:     "lookup",
		Short:   "Print lost invitations again, by email address or member number",
		Example: "  pollen lookup festival one@example.org",
	}, openForReading, func(command *cobra.Command, directory *operator.Directory, selection roster.Selection) error {
		members, err := roster.FindMembers(directory, selection)
		if err != nil {
			return err
		}
		return printInvitations(command, directory, selection, members)
	})
}
