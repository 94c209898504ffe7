package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
)

func newAssistCommand() *cobra.Command {
	var isRemoval bool
	command := addSelection(&cobra.Command{
		Use:   "assist",
		Short: "Have the origin serve these members first if they would miss the deadline",
	}, func(command *cobra.Command, directory *operator.Directory, selection roster.Selection) error {
		previous := directory.Catalog().PriorityMembers
		members, err := roster.SetPriority(directory, selection, !isRemoval)
		if err != nil {
			return err
		}
		removed := slices.DeleteFunc(slices.Clone(previous), directory.Catalog().HasPriority)
		printMembers(command.OutOrStdout(), "No longer served first:", directory, removed)
		fmt.Fprintf(command.OutOrStdout(), "Members served first, within the assist limit of %v: %v\n", directory.Config.AssistLimit, members)
		printMembers(command.OutOrStdout(), " ", directory, members)
		return nil
	})
	command.Flags().BoolVar(&isRemoval, "remove", false, "treat these members like all others again")
	return command
}
