package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newApplyCommand() *cobra.Command {
	var accountID string
	command := &cobra.Command{
		Use:   "apply DIR",
		Short: "Sign the settings in pollen.toml after editing it",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("new-total") {
				err = directory.StartNewTotal(accountID)
			} else {
				err = directory.Apply()
			}
			if err != nil {
				return err
			}
			current := directory.Catalog()
			fmt.Fprintf(command.OutOrStdout(), "Catalog %d: name %q, budget %v, assist limit %v\n", current.Sequence, current.Name, directory.Config.Budget, directory.Config.AssistLimit)
			for _, address := range current.Coordinators {
				fmt.Fprintf(command.OutOrStdout(), "  coordinator %s\n", address)
			}
			for _, origin := range current.Origins {
				fmt.Fprintf(command.OutOrStdout(), "  origin %s, %.4g%% of the budget\n", origin.Address, 100*origin.Share)
			}
			fmt.Fprintln(command.OutOrStdout(), directory.DescribeTotal())
			printOrder(command.OutOrStdout(), directory)
			return nil
		},
	}
	command.Flags().StringVar(&accountID, "new-total", "", "count the egress total anew, in the `ACCOUNT` that a first origin without its count shows")
	return command
}
