package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
)

func newRevokeCommand() *cobra.Command {
	return addSelection(&cobra.Command{
		Use:   "revoke",
		Short: "Exclude members, given by email address or number, from the swarm",
	}, func(command *cobra.Command, directory *operator.Directory, selection operator.Selection) error {
		members, err := directory.RevokeMembers(selection)
		if err != nil {
			return err
		}
		if err := printMembers(command.OutOrStdout(), "Revoked", directory, members); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Servers that read %s pass this on to the swarm.\n", directory.Path)
		return warnOfUnlabelledMembers(command, directory)
	})
}

// warnOfUnlabelledMembers follows a command that removes access by address.
func warnOfUnlabelledMembers(command *cobra.Command, directory *operator.Directory) error {
	count, err := directory.CountUnlabelledMembers()
	if count > 0 {
		fmt.Fprintf(command.OutOrStdout(), "Warning: %d valid members from before the recovery have no name here, and one may be a replacement or a device of this person.\n"+
			"Run \"pollen invite\" on the CSV with their invitations, and repeat this command.\n", count)
	}
	return err
}
