package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/takedown"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

const sparedTitle = "Members keep, because the same contents are published elsewhere"

func newTakedownCommand() *cobra.Command {
	var at futureTime
	var cancelledNumber int
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "takedown DIR [PATH...]",
		Short: "Delete files from members' computers, now or at a stated time",
		Long: `Each PATH is a file or directory as members have it, so that of a named pack
begins with the pack's name. Members delete every version of those files, retained
copies included, and keep their own edits. A member must itself delete a copy that it
imported, or downloaded before 0.4.0. Without a PATH, this lists the takedowns.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			paths, isCancellation := arguments[1:], command.Flags().Changed("cancel")
			if isCancellation && len(paths) > 0 || !at.IsZero() && len(paths) == 0 {
				return errors.New("--cancel takes no PATH, and --at needs one")
			}
			openDirectory := openForReading
			if isCancellation || len(paths) > 0 {
				openDirectory = openForSigning
			}
			directory, err := openDirectory(command, arguments[0])
			if err == nil && (isCancellation || len(paths) > 0) {
				err = cmp.Or(directory.ClockOffsets.CheckTime(at.Time, at.isRelative), takedown.CheckClock(directory))
			}
			if err == nil && isCancellation {
				err = takedown.Cancel(directory, cancelledNumber)
			} else if err == nil && len(paths) > 0 {
				err = addTakedown(command, directory, paths, at, isConfirmed)
			}
			if err == nil {
				printTakedowns(command, directory)
			}
			return err
		},
	}
	command.Flags().Var(&at, "at", `when members delete the files: a time from now, or a local "2030-05-01 18:00" (default now)`)
	command.Flags().IntVar(&cancelledNumber, "cancel", 0, "cancel the takedown with this `NUMBER`")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "confirm the takedown")
	return command
}

func addTakedown(command *cobra.Command, directory *operator.Directory, paths []string, at futureTime, isConfirmed bool) error {
	plan, err := takedown.NewPlanAt(directory, paths, at.Time)
	if plan.IsTimeRelative = at.isRelative; err == nil && at.isRelative {
		err = takedown.CheckNotScheduled(directory, plan, at.Time)
	}
	if err != nil {
		return err
	}
	printList(command, "Members delete", plan.Files, formatFile)
	printList(command, sparedTitle, plan.SharedPaths, strconv.Quote)
	if plan.MaxKeptSize > 0 {
		fmt.Fprintf(command.OutOrStdout(), "Up to %v of a file stay in pieces that it shares with others, until you publish the pack without it. "+
			"Members confirm only then, and the origins need the file until then.\n", units.Size(plan.MaxKeptSize))
	}
	if !isConfirmed {
		return errors.New("nothing was taken down; check the list, and repeat the command with --yes")
	}
	return takedown.Add(directory, plan, at.Time)
}

func printTakedowns(command *cobra.Command, directory *operator.Directory) {
	output, takedowns := command.OutOrStdout(), directory.Catalog().Takedowns
	paths, _ := takedown.LoadPaths(directory) // The list is true without them.
	exceptions, _ := takedown.ListExceptions(directory)
	if len(takedowns) == 0 {
		fmt.Fprintln(output, "There is no takedown.")
	}
	if err := takedown.CheckClock(directory); err != nil {
		fmt.Fprintf(output, "Warning: %v.\n", err)
	}
	earlierTime := time.Now().Add(min(directory.ClockOffsets.EstimateOffset(), 0))
	for index, signed := range takedowns {
		if signed.IsRetired {
			continue
		}
		description := fmt.Sprintf("%d files, in effect", signed.CountFiles())
		if len(signed.Digests) == 0 {
			description = "cancelled"
		} else if !signed.IsDue(earlierTime) {
			description += " from " + time.Unix(signed.Time, 0).Format(deadlineLayout)
		}
		fmt.Fprintf(output, "Takedown %d: %s.\n", index+1, description)
		printList(command, "Its paths", paths[signed.ID], strconv.Quote)
		printList(command, sparedTitle, exceptions[signed.ID].SparedPaths, strconv.Quote)
		printList(command, "Members also delete, because the contents are the same or their smaller edition", exceptions[signed.ID].OutsidePaths, strconv.Quote)
		if signed.MayLackFiles {
			fmt.Fprintf(output, "It %s.\n", takedown.IncompleteNotice)
		}
		if signed.OmitsLaterFiles && !signed.IsDue(earlierTime) {
			fmt.Fprintf(output, "It %s.\n", takedown.OmittedFilesNotice)
		}
	}
}

// printAmendedTakedowns says how a publication has changed each takedown since before.
func printAmendedTakedowns(command *cobra.Command, directory *operator.Directory, before []catalog.Takedown) {
	listExceptions := sync.OnceValues(func() (map[uint32]takedown.Exceptions, error) { return takedown.ListExceptions(directory) })
	for index, signed := range directory.Catalog().Takedowns[:len(before)] {
		addedCount := countMissingDigests(signed.Digests, before[index].Digests)
		if addedCount > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Takedown %d deletes %d more files at %s.\n", index+1, addedCount, time.Unix(signed.Time, 0).Format(deadlineLayout))
		}
		if countMissingDigests(before[index].Digests, signed.Digests) > 0 {
			exceptions, _ := listExceptions() // The version is published even if another record is damaged.
			title := fmt.Sprintf("Warning: takedown %d does not delete these, because the same contents are published elsewhere", index+1)
			printList(command, title, exceptions[signed.ID].SparedPaths, strconv.Quote)
		}
		if signed.MayLackFiles && !before[index].MayLackFiles {
			fmt.Fprintf(command.OutOrStdout(), "Warning: takedown %d %s.\n", index+1, takedown.IncompleteNotice)
		}
	}
}

func countMissingDigests(digests, others []manifest.Digest) int {
	return len(slices.DeleteFunc(slices.Clone(digests), func(digest manifest.Digest) bool { return digest == 0 || slices.Contains(others, digest) }))
}
