package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
)

func newAssistCommand() *cobra.Command {
	var isRemoval bool
	command := addSelection(&cobra.Command{
		Use:   "assist",
		Short: "Have the origin serve these members first if they would miss the deadline",
	}, func(command *cobra.Command, directory *operator.Directory, selection operator.Selection) error {
		previous := directory.Catalog().PriorityMembers
		members, err := directory.SetPriority(selection, !isRemoval)
		if err != nil {
			return err
		}
		removed := slices.DeleteFunc(slices.Clone(previous), directory.Catalog().HasPriority)
		if err := printMembers(command.OutOrStdout(), "No longer served first:", directory, removed); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Members served first, within the assist limit of %v: %v\n", directory.Config.AssistLimit, members)
		return printMembers(command.OutOrStdout(), " ", directory, members)
	})
	command.Flags().BoolVar(&isRemoval, "remove", false, "treat these members like all others again")
	return command
}
