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
		summary := fmt.Sprintf("%d invitations", len(members))
		if len(members) == 1 {
			summary = fmt.Sprintf("member %d", members[0])
		}
		fmt.Fprintf(command.OutOrStdout(), "Revoked %s. Servers that read %s pass this on to the swarm.\n", summary, directory.Path)
		return nil
	})
}
