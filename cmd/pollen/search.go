package main

import (
	"errors"

	"github.com/spf13/cobra"

	"pollen/internal/operator/roster"
)

func newSearchCommand() *cobra.Command {
	var title string
	command := &cobra.Command{
		Use:   "search DIR TEXT",
		Short: "Find members by part of their address or of any column",
		Long:  `search prints a CSV of the members in whose row each word of TEXT occurs. "pollen lookup" then prints an invitation.`,
		Example: `  pollen search festival "ann lee"
  pollen search festival A-1042 --column Order`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForReading(command, arguments[0])
			if err != nil {
				return err
			}
			if !directory.HasPersonalKey() {
				return errors.New("only a directory with private/operator.key, names.key or shop.key can read addresses")
			}
			labels, err := roster.SearchLabels(directory.State(), arguments[1], title)
			if err != nil {
				return err
			}
			return roster.WriteLabels(directory.State(), labels, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&title, "column", "", "search only the column with this `NAME`")
	return command
}
