package main

import "github.com/spf13/cobra"

func newOriginCommand() *cobra.Command {
	var options standaloneOptions
	command := options.newCommand("origin DIR", "Serve the pack and the live stream within the egress budget")
	origin := options.addOrigin(command)
	addRoleFlags(command, &origin.Name, &origin.Index, &origin.ListenAddress)
	return command
}
