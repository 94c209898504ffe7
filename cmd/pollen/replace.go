package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

func newReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "replace",
		Short:   "Revoke invitations and print new ones under the same names",
		Example: "  pollen replace festival --file leaked.csv > replacements.csv",
	}
	mayReadmit := command.Flags().Bool("readmit", false, "also give revoked members a new invitation")
	return addSelection(command, func(command *cobra.Command, directory *operator.Directory, selection roster.Selection) error {
		members, err := roster.Edit(directory, func(editor *roster.Editor) ([]identity.MemberID, error) {
			return editor.ReplaceMembers(selection, *mayReadmit)
		})
		if err != nil {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), `Earlier invitations are revoked. "pollen lookup" prints the replacements again.`)
		return printInvitations(command, directory, selection, members)
	})
}
