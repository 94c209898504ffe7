package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
)

func newGroupCommand() *cobra.Command {
	var name string
	var isRemoval bool
	command := addSelection(&cobra.Command{
		Use:     "group",
		Short:   "Add members to a group, which can be the audience of a pack",
		Example: "  pollen group festival --name jury --file jury.csv",
	}, func(command *cobra.Command, directory *operator.Directory, selection roster.Selection) error {
		members, err := roster.SetGroup(directory, name, selection, !isRemoval)
		if err != nil {
			return err
		}
		prefix := fmt.Sprintf("In %q:", name)
		if isRemoval {
			prefix = fmt.Sprintf("Not in %q:", name)
		}
		printMembers(command.OutOrStdout(), prefix, directory, slices.DeleteFunc(members, directory.Catalog().IsRevoked))
		if isRemoval {
			warnOfUnlabelledMembers(command, directory)
		}
		return nil
	})
	command.Flags().StringVar(&name, "name", "", "`NAME` of the group")
	command.Flags().BoolVar(&isRemoval, "remove", false, "remove these members from the group; they keep what they have")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}
