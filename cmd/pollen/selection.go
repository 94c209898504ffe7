package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

// listMemoryLimit is a soft limit, in bytes, that keeps the longest list within 1.5 GiB.
const listMemoryLimit = 500 << 20

// listOptions are the options of every command that reads a member list.
type listOptions struct {
	path, keyColumn, badRowsPath string
	// status is nil, except for invite.
	status *roster.StatusColumn
}

func (o *listOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.keyColumn, "key-column", "", "`NAME` of the column that identifies a member (default: the email column)")
	command.Flags().StringVar(&o.badRowsPath, "bad-rows", "", "if the list has bad rows, write all of them to the CSV `FILE`")
}

// processList loads the list, calls action and exports the bad rows of either step.
func (o *listOptions) processList(command *cobra.Command, action func(*roster.MemberList) error) error {
	name, input := "standard input", command.InOrStdin()
	if o.path != "-" {
		file, err := os.Open(o.path)
		if err != nil {
			return err
		}
		defer file.Close()
		name, input = o.path, file
	}
	if file, isFile := input.(*os.File); isFile {
		listInfo, _ := file.Stat() // SameFile is false after an error.
		if exportInfo, _ := os.Stat(o.badRowsPath); os.SameFile(listInfo, exportInfo) {
			return fmt.Errorf("--bad-rows %s would overwrite the member list", o.badRowsPath)
		}
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(listMemoryLimit))
	list, err := roster.ReadMemberList(name, input, o.keyColumn, *cmp.Or(o.status, &roster.StatusColumn{}))
	if err == nil {
		err = action(list)
	}
	badRows, ok := errors.AsType[*roster.BadRowsError](err)
	if !ok || o.badRowsPath == "" {
		return err
	}
	var export bytes.Buffer
	exportErr := errors.Join(badRows.WriteCSV(&export), os.WriteFile(o.badRowsPath, export.Bytes(), 0o600))
	if exportErr != nil {
		return fmt.Errorf("%w\n--bad-rows: %w", err, exportErr)
	}
	return fmt.Errorf("%w\nwrote every bad row to %s", err, o.badRowsPath)
}

type selectionAction func(*cobra.Command, *operator.Directory, roster.Selection) error

// addSelection makes command call action with DIR and either MEMBER or the list in --file.
func addSelection(command *cobra.Command, action selectionAction) *cobra.Command {
	return addSelectionWithOpener(command, openForSigning, action)
}

// addSelectionWithOpener reads the list before it calls openDirectory, so that a slow pipe does not outdate what the servers answered.
func addSelectionWithOpener(command *cobra.Command, openDirectory func(*cobra.Command, string) (*operator.Directory, error), action selectionAction) *cobra.Command {
	var options listOptions
	options.addFlags(command)
	command.Flags().StringVar(&options.path, "file", "", "read the members from `FILE`: a member list, or one address per line; - is standard input")
	command.Use += " DIR (MEMBER | --file MEMBERS.csv)"
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if (len(arguments) == 1 && options.path != "") || (len(arguments) == 2 && options == listOptions{}) {
			return nil
		}
		return errors.New("expected DIR and either one email address or quoted \"#NUMBER\", or --file with its options")
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		runAction := func(selection roster.Selection) error {
			directory, err := openDirectory(command, arguments[0])
			if err != nil {
				return err
			}
			return action(command, directory, selection)
		}
		if len(arguments) == 2 {
			return runAction(roster.Reference(arguments[1]))
		}
		return options.processList(command, func(list *roster.MemberList) error { return runAction(list) })
	}
	return command
}

// printInvitations prints a CSV for mail merge if selection is a list, and
// otherwise the invitation of its one member.
func printInvitations(command *cobra.Command, directory *operator.Directory, selection roster.Selection, members []identity.MemberID) error {
	if list, ok := selection.(*roster.MemberList); ok {
		return roster.WriteMailMerge(directory, list, members, command.OutOrStdout())
	}
	invitations, err := roster.IssueInvitations(directory, members)
	for index := 0; err == nil && index < len(members); index++ {
		printMembers(command.ErrOrStderr(), "Invitation of", directory, members[index:index+1])
		_, err = fmt.Fprintln(command.OutOrStdout(), invitations[index])
	}
	return err
}

// printMembers writes a line with prefix for each of members, so that the operator sees whom a command acted on.
func printMembers(output io.Writer, prefix string, directory *operator.Directory, members []identity.MemberID) {
	for _, member := range members {
		label, _ := directory.State().FindLabel(member)
		fmt.Fprintln(output, prefix, roster.DescribeMember(member, label.Text))
	}
}

// editMembers runs a method of roster.Editor on selection, as one entry.
func editMembers(directory *operator.Directory, selection roster.Selection, edit func(*roster.Editor, roster.Selection) ([]identity.MemberID, error)) ([]identity.MemberID, error) {
	return roster.Edit(directory, func(editor *roster.Editor) ([]identity.MemberID, error) { return edit(editor, selection) })
}
