package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

func newInviteCommand() *cobra.Command {
	var count int
	var name string
	var areNewRowsConfirmed bool
	options := listOptions{status: &roster.StatusColumn{}}
	command := &cobra.Command{
		Use:   "invite DIR (--count N | ADDRESS | MEMBERS.csv | -)",
		Short: "Issue invitations, one for each device",
		Long: `With --count, invite prints one new invitation per line. With an email address,
it prints that person's.

With a spreadsheet's CSV export, or - for standard input, it prints the same rows
with the columns pollen_member and pollen_invitation appended, ready for mail
merge. A member who was invited before gets the same invitation again.

Each invitation is a link if pollen.toml has invitation_page.

With --status-column it follows a ticket export: it invites everybody with a valid
row, and revokes those who have a refunded row and no valid one.`,
		Example: `  pollen invite festival one@example.org --name "Member One"
  pollen invite festival members.csv > invitations.csv
  pollen invite festival orders.csv --status-column Status --valid paid --refunded refunded,cancelled > invitations.csv`,
		Args: func(command *cobra.Command, arguments []string) error {
			hasCount := command.Flags().Changed("count")
			if hasCount && count < 1 {
				return fmt.Errorf("--count is %d, expected at least 1", count)
			}
			if (hasCount && len(arguments) == 1) || (!hasCount && len(arguments) == 2) {
				return checkInviteFlags(command, len(arguments) == 2 && isAddressArgument(arguments[1]))
			}
			return errors.New("expected DIR and an email address, or DIR and either --count or a CSV file")
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				return inviteCount(command, arguments[0], count)
			}
			if isAddressArgument(arguments[1]) {
				return invitePerson(command, arguments[0], arguments[1], name, areNewRowsConfirmed)
			}
			options.path = arguments[1]
			return options.processList(command, func(list *roster.MemberList) error {
				return inviteList(command, arguments[0], list, areNewRowsConfirmed)
			})
		},
	}
	flags := command.Flags()
	flags.IntVar(&count, "count", 0, "invite `N` members without names")
	flags.StringVar(&name, "name", "", "the `NAME` of the person with ADDRESS")
	flags.BoolVar(&areNewRowsConfirmed, "new-people", false, "confirm that the new rows are not members who were invited by another key column or address")
	flags.StringVar(&options.status.Title, "status-column", "", "`NAME` of the column with each ticket's status")
	flags.StringSliceVar(&options.status.Valid, "valid", nil, "each `STATUS` of a ticket that admits its holder")
	flags.StringSliceVar(&options.status.Refunded, "refunded", nil, "each `STATUS` of a ticket that no longer does")
	flags.StringSliceVar(&options.status.Ignored, "ignored", nil, "each `STATUS` of a row that has no effect, such as pending; '\"\"' is the empty one")
	flags.BoolVarP(&options.status.AreRefundsConfirmed, "yes", "y", false, "revoke the refunded members, instead of only listing them")
	options.addFlags(command)
	for _, flag := range []string{"bad-rows", "key-column", "status-column"} {
		command.MarkFlagsMutuallyExclusive("count", flag)
	}
	command.MarkFlagsRequiredTogether("status-column", "valid")
	return command
}

// isAddressArgument is false for the name of a list, even a mistyped one.
func isAddressArgument(argument string) bool {
	_, err := os.Stat(argument)
	isListName := slices.Contains([]string{".csv", ".tsv", ".txt"}, strings.ToLower(filepath.Ext(argument)))
	return strings.Contains(argument, "@") && err != nil && !isListName
}

func checkInviteFlags(command *cobra.Command, hasAddress bool) error {
	isSet := command.Flags().Changed
	switch title, _ := command.Flags().GetString("status-column"); {
	case hasAddress && slices.ContainsFunc([]string{"bad-rows", "key-column", "status-column"}, isSet):
		return errors.New("--bad-rows, --key-column and --status-column need a CSV file, not an address")
	case !hasAddress && isSet("name"):
		return errors.New("--name needs an email address")
	case title == "" && slices.ContainsFunc([]string{"valid", "refunded", "ignored", "yes"}, isSet):
		return errors.New("--valid, --refunded, --ignored and --yes need --status-column")
	}
	return nil
}

func invitePerson(command *cobra.Command, path, address, name string, isNewConfirmed bool) error {
	list, isAddress := roster.NewAddressList(address, name)
	if !isAddress {
		return fmt.Errorf("%.80q is neither one email address nor a file", address)
	}
	directory, err := openForSigning(command, path)
	if err != nil {
		return err
	}
	reference := roster.Reference(list.Labels()[0])
	members, result, err := roster.RegisterList(directory, list, isNewConfirmed)
	if err == nil && result.RevokedCount > 0 {
		members, err = roster.FindMembers(directory, reference) // It fails unless another device is valid.
	}
	if err != nil {
		return explainKeyColumn(err)
	}
	return printInvitations(command, directory, reference, members[:1])
}

func inviteCount(command *cobra.Command, path string, count int) error {
	directory, err := openForSigning(command, path)
	if err != nil {
		return err
	}
	members, err := roster.AddMembers(directory, count)
	if err != nil {
		return err
	}
	invitations, err := roster.IssueInvitations(directory, members)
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
	members, result, err := roster.RegisterList(directory, list, areNewRowsConfirmed)
	output, refunded := command.ErrOrStderr(), list.RefundedMembers()
	if errors.Is(err, roster.ErrUnconfirmedRefunds) {
		printMembers(output, "Would revoke", directory, refunded)
		return fmt.Errorf("%w; repeat the command with --yes to revoke these %d members and invite %d new ones", err, len(refunded), result.NewCount)
	}
	if err != nil {
		return explainKeyColumn(err)
	}
	if err := roster.WriteMailMerge(directory, list, members, command.OutOrStdout()); err != nil {
		return err
	}
	fmt.Fprintf(output, "Invited %d new and %d existing members; left out %d revoked.\n", result.NewCount, result.ExistingCount, result.RevokedCount)
	if printMembers(output, "Revoked", directory, refunded); result.RevokedCount > 0 && command.Flags().Changed("status-column") {
		fmt.Fprintf(output, "These have a valid ticket, but stay revoked until \"pollen replace --readmit\":\n")
		printMembers(output, " ", directory, slices.DeleteFunc(members, func(member identity.MemberID) bool { return !directory.Catalog().IsRevoked(member) }))
	}
	if list.HasUnrecordedColumns {
		fmt.Fprintf(output, "Only addresses and names can be searched, because all columns would exceed %d MiB. Delete those that you need not search.\n", roster.MaxColumnsSize>>20)
	}
	return nil
}

func explainKeyColumn(err error) error {
	if errors.Is(err, roster.ErrOtherKeyColumn) {
		return fmt.Errorf("%w\nUse the earlier --key-column, or add --new-people if nobody in the new rows was invited before", err)
	}
	return err
}
