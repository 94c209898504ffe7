package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
)

func newRevokeCommand() *cobra.Command {
	return addSelection(&cobra.Command{
		Use:   "revoke",
		Short: "Exclude members, given by email address or number, from the swarm",
	}, func(command *cobra.Command, directory *operator.Directory, selection roster.Selection) error {
		members, err := editMembers(directory, selection, (*roster.Editor).RevokeMembers)
		if err != nil {
			return err
		}
		printMembers(command.OutOrStdout(), "Revoked", directory, members)
		warnOfUnlabelledMembers(command, directory)
		return nil
	})
}

// warnOfUnlabelledMembers follows a command that removes access by address.
func warnOfUnlabelledMembers(command *cobra.Command, directory *operator.Directory) {
	if count := roster.CountUnlabelledMembers(directory.State()); count > 0 && len(directory.State().Labels) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "Warning: %d valid members from before the recovery have no name here, and one may be a replacement or a device of this person.\n"+
			"Run \"pollen invite\" on the CSV with their invitations, and repeat this command.\n", count)
	}
}
