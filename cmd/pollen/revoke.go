package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke DIR MEMBER",
		Short: "Exclude a member, given by number or email address, from the swarm",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			member, err := directory.Revoke(arguments[1])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Revoked member %d. Servers that read %s pass this on to the swarm.\n", member, directory.Path)
			return nil
		},
	}
}
