package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
)

func newAddDeviceCommand() *cobra.Command {
	return addSelection(&cobra.Command{
		Use:   "add-device",
		Short: "Print an invitation for one more device of the same address",
	}, func(command *cobra.Command, directory *operator.Directory, selection roster.Selection) error {
		members, err := editMembers(directory, selection, (*roster.Editor).AddDevices)
		if err != nil {
			return err
		}
		return printInvitations(command, directory, selection, members)
	})
}

func newAddressCommand() *cobra.Command {
	var isErasure bool
	command := &cobra.Command{
		Use:   "address DIR MEMBER (NEW_ADDRESS | --erase)",
		Short: "Change or erase a member's address; its invitations stay valid",
		Args: func(_ *cobra.Command, arguments []string) error {
			if isErasure && len(arguments) == 2 || !isErasure && len(arguments) == 3 && roster.NormalizeLabel(arguments[2]) != "" {
				return nil
			}
			return errors.New("expected DIR, MEMBER and either a new address or --erase")
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			newAddress := strings.Join(arguments[2:], "")
			oldAddress, err := roster.Edit(directory, func(editor *roster.Editor) (string, error) {
				return editor.ChangeAddress(roster.Reference(arguments[1]), newAddress)
			})
			switch {
			case err != nil:
			case isErasure:
				fmt.Fprintf(command.OutOrStdout(), "Erased %q. Also delete it from your lists and backups.\n", oldAddress)
			default:
				fmt.Fprintf(command.OutOrStdout(), "Changed %q to %q. Also change it in your member list.\n", oldAddress, newAddress)
			}
			return err
		},
	}
	command.Flags().BoolVar(&isErasure, "erase", false, "keep only the member's number")
	return command
}
