package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/platform/units"
)

func newInitCommand() *cobra.Command {
	var options operator.InitOptions
	var address string
	command := &cobra.Command{
		Use:   "init DIR",
		Short: "Create an operator directory with keys and pollen.toml",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := new(units.Budget).Set(options.Budget); err != nil {
				return fmt.Errorf("--budget: %w", err)
			}
			options.Coordinators = []string{address}
			directory, err := operator.Init(arguments[0], options)
			if err != nil {
				return err
			}
			output, current := command.OutOrStdout(), directory.Catalog()
			fmt.Fprintf(output, "Created %s: coordinator %s, origin %s, budget %v.\n",
				filepath.Join(directory.Path, operator.ConfigFileName), current.Coordinators[0], current.Origins[0].Address, directory.Config.Budget)
			if address == operator.DefaultAddress {
				fmt.Fprintln(output, "Only this machine can reach these addresses. Change them before you invite other machines.")
			}
			fmt.Fprintf(output, "Back up %s: the key in %s cannot be replaced.\n", directory.Path, filepath.Join(directory.Path, operator.PrivateDirectoryName))
			return nil
		},
	}
	command.Flags().StringVar(&address, "address", operator.DefaultAddress, "`HOST:PORT` at which members reach the coordinator; the origin takes the next port")
	command.Flags().StringVar(&options.Budget, "budget", operator.DefaultBudget, "egress limit of all origins and coordinators together, a `RATE` such as 72GB/h")
	command.Flags().StringVar(&options.Name, "name", "", "`TITLE` that members see")
	return command
}
