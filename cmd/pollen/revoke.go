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
		return nil
	})
}
