package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/protocol/identity"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "Give a server its own keys, or revoke leaked ones",
		Args:  cobra.NoArgs, // Cobra checks them only for a command that can run.
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newKeyIssueCommand(), newKeyRevokeCommand())
	return command
}

func newKeyIssueCommand() *cobra.Command {
	var roleNames []string
	command := &cobra.Command{
		Use:     "issue DIR SERVER OUTPUT_DIRECTORY",
		Short:   "Write the keys of the server called SERVER",
		Example: "  pollen key issue festival b.example.org b-keys\n  pollen key issue festival venue venue-keys --role feed",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			roles, err := parseServerRoles(roleNames)
			if err != nil {
				return err
			}
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			if err := directory.IssueServerKeys(arguments[1], roles, arguments[2]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Move %s to %s, as the subdirectory \"keys\" of its operator directory.\n", arguments[2], arguments[1])
			return err
		},
	}
	command.Flags().StringSliceVar(&roleNames, "role", []string{"origin", "coordinator"}, "write the key for each `ROLE`: origin, coordinator or feed")
	return command
}

func parseServerRoles(names []string) (roles []identity.Role, err error) {
	for _, name := range names {
		role := map[string]identity.Role{"origin": identity.RoleOrigin, "coordinator": identity.RoleCoordinator, "feed": identity.RoleFeed}[name]
		if role == 0 {
			return nil, fmt.Errorf("--role is %q, expected origin, coordinator or feed", name)
		}
		roles = append(roles, role)
	}
	return roles, nil
}

func newKeyRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke DIR [SERVER]",
		Short: "Revoke the keys of SERVER, or replace those in DIR itself; invitations stay valid",
		Args: cobra.MatchAll(cobra.RangeArgs(1, 2), func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 1 && arguments[1] == "" {
				return errors.New("SERVER is empty; omit it to replace the keys in DIR itself")
			}
			return nil
		}),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			name, result := "", "Replaced the keys in "+directory.Path+". Restart its servers, and give new keys to every machine that had a copy of them."
			if len(arguments) > 1 {
				name, result = arguments[1], "Revoked the keys of "+arguments[1]+`. "pollen key issue" now writes new ones.`
			}
			if err := directory.RevokeServerKeys(name); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
			return err
		},
	}
}
