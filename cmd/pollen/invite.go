package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pollen/internal/operator/roster"
)

func newInviteCommand() *cobra.Command {
	var count int
	var areNewRowsConfirmed bool
	var options listOptions
	command := &cobra.Command{
		Use:   "invite DIR (--count N | MEMBERS.csv)",
		Short: "Issue invitations, one for each device",
		Long: `With --count, invite prints one new invitation per line.

With a spreadsheet's CSV export, it prints the same rows with the columns
pollen_member and pollen_invitation appended, ready for mail merge. A member who
was invited before gets the same invitation again.`,
		Example: "  pollen invite festival members.csv > invitations.csv",
		Args: func(command *cobra.Command, arguments []string) error {
			hasCount := command.Flags().Changed("count")
			if hasCount && count < 1 {
				return fmt.Errorf("--count is %d, expected at least 1", count)
			}
			if (hasCount && len(arguments) == 1) || (!hasCount && len(arguments) == 2) {
				return nil
			}
			return errors.New("expected DIR and either --count or a CSV file")
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				return inviteCount(command, arguments[0], count)
			}
			options.path = arguments[1]
			return options.processList(func(list *roster.MemberList) error {
				return inviteList(command, arguments[0], list, areNewRowsConfirmed)
			})
		},
	}
	command.Flags().IntVar(&count, "count", 0, "invite `N` members without names")
	command.Flags().BoolVar(&areNewRowsConfirmed, "new-people", false, "confirm that the new rows are not members who were invited by another key column or address")
	options.addFlags(command)
	command.MarkFlagsMutuallyExclusive("count", "bad-rows")
	command.MarkFlagsMutuallyExclusive("count", "key-column")
	return command
}

func inviteCount(command *cobra.Command, path string, count int) error {
	directory, err := openForSigning(command, path)
	if err != nil {
		return err
	}
	members, err := directory.AddMembers(count)
	if err != nil {
		return err
	}
	invitations, err := directory.IssueInvitations(members)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(invitations, "\n"))
	return err
}

func inviteList(command *cobra.Command, path string, list *roster.MemberList, areNewRowsConfirmed bool) error {
	directory, err := openForSigning(command, path)
	if err != nil {
		return err
	}
	result, err := directory.InviteList(list, areNewRowsConfirmed, command.OutOrStdout())
	if errors.Is(err, roster.ErrOtherKeyColumn) {
		return fmt.Errorf("%w\nUse the earlier --key-column, or add --new-people if nobody in the new rows was invited before", err)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Invited %d new and %d existing members; left out %d revoked.\n", result.NewCount, result.ExistingCount, result.RevokedCount)
	return nil
}
