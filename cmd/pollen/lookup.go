package main

import (
	"github.com/spf13/cobra"

	"pollen/internal/operator"
)

func newLookupCommand() *cobra.Command {
	return addSelectionWithOpener(&cobra.Command{
		Use:     "lookup",
		Short:   "Print lost invitations again, by email address or member number",
		Example: "  pollen lookup festival one@example.org",
	}, openWithoutLock, func(command *cobra.Command, directory *operator.Directory, selection operator.Selection) error {
		members, err := directory.FindMembers(selection)
		if err != nil {
			return err
		}
		return printInvitations(command, directory, selection, members)
	})
}
