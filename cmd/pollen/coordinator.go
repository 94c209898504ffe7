package main

import "github.com/spf13/cobra"

func newCoordinatorCommand() *cobra.Command {
	var options standaloneOptions
	command := options.newCommand("coordinator DIR", "Introduce members to each other")
	coordinator := options.addCoordinator(command)
	addRoleFlags(command, &coordinator.Name, &coordinator.Index, &coordinator.ListenAddress)
	options.dashboard.addFlags(command, "off")
	return command
}
