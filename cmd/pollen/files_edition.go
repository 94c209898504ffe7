package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/edition"
)

func newEditionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "edition DIR [auto|always|never]",
		Short: "Show or choose when to get the smaller edition of a pack first",
		Long: `Show or choose when to get the smaller edition of a pack first.

The organizer may publish the same films at a lower bitrate. With "auto", the default,
a member gets those first only if it is unlikely to finish the pack in time. The full
films follow, and replace them. DIR is the member's output or state directory.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			choice, err := readMemberState(arguments[0], func(stateDirectory string) (choice edition.Choice, err error) {
				if _, err := peer.ReadStatus(stateDirectory); err != nil {
					return choice, fmt.Errorf("%s is not a member's output or state directory: %w", arguments[0], err)
				}
				if len(arguments) == 1 {
					return selection.ReadEditionChoice(disk.OS{}, stateDirectory)
				}
				if err := cmp.Or(choice.Set(arguments[1]), disk.CheckOwner(stateDirectory)); err != nil {
					return choice, err
				}
				return choice, selection.SetEditionChoice(disk.OS{}, stateDirectory, choice)
			})
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), choice)
			}
			return err
		},
	}
}

// describeEditions returns the part of a member's status line about its smaller editions.
func describeEditions(editions []peer.EditionStatus) (text string) {
	for _, entry := range editions {
		switch {
		case entry.Cause != "":
			text += fmt.Sprintf("; %q is paused: %s", entry.Name, entry.Cause)
		case entry.IsSuspended:
			text += fmt.Sprintf("; %q is suspended, and its files may predate a correction", entry.Name)
		case entry.State == peer.EditionDownloading:
			text += fmt.Sprintf("; %q goes first, and lacks %v of %v", entry.Name, units.Size(entry.MissingBytes), units.Size(entry.TotalBytes))
		case entry.State == peer.EditionHeld:
			text += fmt.Sprintf("; %q has the files that are missing", entry.Name)
		}
	}
	return text
}
