package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/recovery"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
)

func newRecoverCommand() *cobra.Command {
	var isMoved bool
	command := &cobra.Command{
		Use:   "recover DIR",
		Short: "Let a restored or copied operator directory sign again",
		Long: `Recover takes the change log that the servers have, joins its branches if it has
forked, and skips the numbers that a lost entry may have used.
Start the servers first, so that members can tell them what the backup lacks.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := operator.OpenForRecovery(arguments[0])
			if err == nil {
				err = beginSession(command, directory)
			}
			if err != nil {
				return err
			}
			if isMoved {
				err = directory.ConfirmMove()
			} else {
				err = recoverDirectory(command, directory)
			}
			if err != nil {
				return err
			}
			printRecovery(command.OutOrStdout(), directory)
			return nil
		},
	}
	command.Flags().BoolVar(&isMoved, "moved", false, "skip no numbers, because no other copy has signed since this one was made")
	return command
}

func recoverDirectory(command *cobra.Command, directory *operator.Directory) error {
	formerKey := directory.ServerKey().DeviceKey()
	silent, err := askEveryServer(command, directory)
	if err != nil {
		return err
	}
	notes, err := recovery.Run(directory, time.Now(), silent...)
	if err != nil {
		return err
	}
	if _, err := directory.ReplaceRevokedKeys(); err != nil { // The losing branch of a fork may have revoked them.
		return err
	}
	if directory.ServerKey().DeviceKey() != formerKey {
		fmt.Fprintf(command.OutOrStdout(), "Replaced the keys in %s, which were revoked after this copy was made. Restart its servers.\n", directory.Path)
	}
	printList(command, `Servers that do not answer; run "pollen recover" again if one returns and is outdated`, silent, catalogsync.Server.String)
	exposedPaths := publish.ListExposedFiles(directory)
	for index, entry := range directory.Catalog().Embargoes {
		if paths := exposedPaths[entry.ID]; len(paths) > 0 {
			notes = append(notes, fmt.Sprintf(`embargo %d does not hide %d files that were published outside it, such as %q; "pollen release" lists them, and "pollen takedown" deletes them`,
				index+1, len(paths), paths[0]))
		}
	}
	for _, note := range notes {
		fmt.Fprintf(command.OutOrStdout(), "Changed: %s.\n", note)
	}
	return nil
}

// askEveryServer repeats the exchange while an answer adds a catalog, which may list other servers or
// revoke a server's key. It returns the servers that did not answer the last one.
func askEveryServer(command *cobra.Command, directory *operator.Directory) (silent []catalogsync.Server, err error) {
	for asked := (*catalog.Catalog)(nil); asked != directory.Catalog(); {
		asked = directory.Catalog()
		if err := getSession(command).Reconcile(command.Context(), 0); err != nil {
			return nil, err
		}
	}
	return getSession(command).ListSilentServers(), nil
}

func printRecovery(output io.Writer, directory *operator.Directory) {
	current := directory.Catalog()
	fmt.Fprintf(output, "%s can sign again. It has %s.\nThe next member number is %d and the next pack version %d.\n",
		directory.Path, current.Describe(), current.NextMember(), current.NextPackVersion())
	fmt.Fprintln(output, "If a revocation is missing from that count, repeat it now.")
	fmt.Fprintln(output, `If a CSV of invitations or replacements is newer than every copy of the log, run "pollen invite" on it; until then an address does not select those.`)
	fmt.Fprintln(output, directory.DescribeTotal())
	for _, pack := range current.ListPacks() {
		arguments := "its files"
		if pack.IsEdition() {
			arguments += " and " + publish.FormatEditionFlags(pack.Edition.FullName)
		} else if pack.Name != "" {
			arguments += fmt.Sprintf(" and --pack %q", pack.Name)
		}
		if _, err := directory.OpenSource(&pack.Manifest); err != nil {
			fmt.Fprintf(output, "Version %d was published after this copy was made; run \"pollen publish\" with %s.\n", pack.Manifest.Version, arguments)
		}
	}
	if unlabelledCount := roster.CountUnlabelledMembers(directory.State()); unlabelledCount > 0 {
		fmt.Fprintf(output, "%d members have no name here. If they came from a list, run \"pollen invite\" on the CSV with their invitations;\n"+
			"otherwise that list invites them anew, revoked or not.\n", unlabelledCount)
	}
}
