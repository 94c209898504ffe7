package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"pollen/internal/migrations"
	"pollen/internal/peer"
	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
)

func newFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "files",
		Short: "List a member's files, or choose which to get first, skip or remove",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newListFilesCommand(),
		newFileURLCommand(),
		newPreferenceCommand("first", selection.PreferFirst, "Get files before all others, in the order given"),
		newPreferenceCommand("skip", selection.PreferSkip, "Stop fetching files, and keep what is stored of them"),
		newPreferenceCommand("remove", selection.PreferRemove, "Delete files, and do not fetch them again"),
		newPreferenceCommand("get", selection.PreferNormal, "Get files in the usual order; this undoes first, skip and remove"),
		newEditionCommand(),
		newDeleteCopiesCommand(),
		newForgetCommand(),
	)
	return command
}

func newListFilesCommand() *cobra.Command {
	var useJSON bool
	command := &cobra.Command{
		Use:   "list DIR",
		Short: "List every file with its progress",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			files, err := readMemberPacks(arguments[0], func(stateDirectory string) ([]inventory.FileProgress, error) {
				unlistedNames, _ := inventory.ListUnlistedPacks(disk.OS{}, stateDirectory) // ListFiles reports the error.
				files, err := inventory.ListFiles(disk.OS{}, stateDirectory)
				for _, name := range unlistedNames {
					if err == nil {
						fmt.Fprintln(command.ErrOrStderr(), describeUnlistedPack(name, peer.RequestFileTablesOf(stateDirectory)))
					}
				}
				return files, err
			})
			if err != nil {
				return err
			}
			if files = inventory.OmitEmbargoed(files); useJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(files)
			}
			return printFiles(command.OutOrStdout(), files)
		},
	}
	command.Flags().BoolVar(&useJSON, "json", false, "print one JSON array")
	return command
}

func newPreferenceCommand(name string, preference selection.Preference, summary string) *cobra.Command {
	return &cobra.Command{
		Use:   name + " DIR PATH...",
		Short: summary,
		Long: summary + `.

DIR is the member's output or state directory. Each PATH is a file or
directory as "pollen files list" shows it, or "." for the whole pack. A running
member applies the change within seconds, and a stopped one when it starts.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := readMemberPacks(arguments[0], func(stateDirectory string) (any, error) {
				if err := disk.CheckOwner(stateDirectory); err != nil {
					return nil, err
				}
				return nil, setPreference(command.Context(), stateDirectory, preference, unescapePaths(arguments[1:]...))
			})
			return err
		},
	}
}

func newDeleteCopiesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete-copies DIR [PATH...]",
		Short: "Delete your own copies of files that the organizer has taken down",
		Long: `Delete your own copies of files that the organizer has taken down.

Pollen deletes by itself only what it has downloaded, and "pollen status" names
any other copy. DIR is the member's output or state directory. Each PATH is a
file as the status names it. Without PATH, every such copy is deleted.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			deleted, err := readMemberPacks(arguments[0], func(stateDirectory string) ([]string, error) {
				return copies.Delete(disk.OS{}, stateDirectory, unescapePaths(arguments[1:]...)...)
			})
			for _, path := range deleted {
				fmt.Fprintf(command.OutOrStdout(), "Deleted %q\n", path)
			}
			if len(deleted) == 0 && err == nil {
				fmt.Fprintln(command.OutOrStdout(), "There is no copy of a taken-down file.")
			}
			return err
		},
	}
}

func newForgetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget DIR FORMER...",
		Short: "Declare that you have deleted a former output directory",
		Long: `Declare that you have deleted a former output directory.

Pollen cannot tell a deleted directory from one on an unplugged drive, so it
confirms no takedown of a file that it has seen there. DIR is the member's output
or state directory. Each FORMER is a directory as "pollen status" names it.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			_, err := readMemberState(arguments[0], func(stateDirectory string) (any, error) {
				if err := disk.CheckOwner(stateDirectory); err != nil {
					return nil, err
				}
				return nil, output.ForgetDirectories(disk.OS{}, stateDirectory, unescapePaths(arguments[1:]...)...)
			})
			return err
		},
	}
}

func printFiles(output io.Writer, files []inventory.FileProgress) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROGRESS\tPREFERENCE\tSIZE\tPATH")
	for _, file := range files {
		progress := "ready"
		if file.IsTakenDown && !file.IsReady {
			progress = "taken down"
		} else if !file.IsReady {
			progress = fmt.Sprintf("%d%%", 100*file.HeldBytes/max(file.Size, 1))
		}
		fmt.Fprintf(table, "%s\t%s\t%v\t%q\n", progress, file.Preference, units.Size(file.Size), file.Path)
	}
	return table.Flush()
}

// readMemberPacks is readMemberState for a function that reads the stored packs, whose old formats it converts first.
func readMemberPacks[T any](directory string, read func(stateDirectory string) (T, error)) (T, error) {
	return readMemberState(directory, func(stateDirectory string) (value T, err error) {
		if err := migrations.ConvertPackUnlessCurrent(disk.OS{}, stateDirectory); err != nil {
			return value, err
		}
		return read(stateDirectory)
	})
}
