package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pollen/internal/platform/units"
	"pollen/internal/protocol/manifest"
)

// A loss is large above 1/largeLossDivisor of the previous version's bytes, or half of
// its files, with these bounds on the thresholds.
const (
	largeLossDivisor  = 4
	minLargeLossSize  = 1_000_000
	maxLargeLossSize  = 1_000_000_000
	minLargeLossCount = 10
)

// maxListedPaths limits each list unless --verbose is set.
const maxListedPaths = 20

var changeTitles = [manifest.ChangeKindCount]string{
	manifest.Withdrawn:       "Withdrawn",
	manifest.Changed:         "Changed",
	manifest.PossiblyChanged: "In a changed piece",
	manifest.Moved:           "Moved",
	manifest.Added:           "Added",
}

// reviewPublication prints report, and returns an error if it needs a confirmation that is not given.
func reviewPublication(command *cobra.Command, report *manifest.Report, isConfirmed bool) error {
	printReport(command, report)
	if len(report.Undeclared) > 0 { // PublishPack refuses them, so a question would be in vain.
		return nil
	}
	risks := listRisks(report)
	if len(risks) == 0 || isConfirmed {
		printList(command, "Confirmed by --yes", risks, func(risk string) string { return risk })
		return nil
	}
	description := "this version needs confirmation:\n  " + strings.Join(risks, "\n  ")
	if input, ok := command.InOrStdin().(*os.File); !ok || !term.IsTerminal(int(input.Fd())) {
		return fmt.Errorf("nothing was published; %s\nCheck SOURCE, and repeat the command with --yes if this is intended", description)
	}
	fmt.Fprintf(command.ErrOrStderr(), "pollen: %s\nPublish it to every member? [y/N] ", description)
	select {
	case <-command.Context().Done():
		return command.Context().Err()
	case answer := <-readLine(command.InOrStdin()):
		if !strings.EqualFold(answer, "y") && !strings.EqualFold(answer, "yes") {
			return errors.New("nothing was published")
		}
		return nil
	}
}

// readLine delivers one trimmed line, or "" at the end of input. A read from a
// terminal cannot be cancelled, so its goroutine may last until the process exits.
func readLine(input io.Reader) <-chan string {
	line := make(chan string, 1)
	go func() {
		scanner := bufio.NewScanner(input)
		scanner.Scan()
		line <- strings.TrimSpace(scanner.Text())
	}()
	return line
}

// listRisks returns the reasons why report needs confirmation.
func listRisks(report *manifest.Report) (risks []string) {
	addRisk := func(format string, arguments ...any) { risks = append(risks, fmt.Sprintf(format, arguments...)) }
	previous := report.Previous
	if report.IsPreviousUnknown {
		addRisk("the pack file of version %d is missing or damaged, so the changes are unknown", previous.Version)
	}
	if report.LostSize > min(max(report.PreviousSize/largeLossDivisor, minLargeLossSize), maxLargeLossSize) {
		addRisk("it withdraws or replaces %v of %v", units.Size(report.LostSize), units.Size(report.PreviousSize))
	}
	if count := report.LostPathCount; count > previous.FileCount/2 && count >= min(minLargeLossCount, previous.FileCount) {
		addRisk("it withdraws or moves %d of %d files", count, previous.FileCount)
	}
	if previous.PieceSize != 0 && previous.PieceSize != report.Header.PieceSize {
		addRisk("it changes the piece size from %d KiB to %d KiB, so unfinished downloads lose pieces", previous.PieceSize>>10, report.Header.PieceSize>>10)
	}
	for _, pattern := range report.AmbiguousPatterns {
		addRisk("the exclude pattern %q matches nothing, because its brackets stand for themselves; write alternatives as {a,b} or [a-c]", pattern)
	}
	for _, problem := range report.Incomplete {
		addRisk("%s", formatProblem(problem))
	}
	if report.MayUseReleasedKey {
		addRisk("it adds files to an existing embargo, and no server answers; if that was released from another machine, members can read them at once")
	}
	return risks
}

func formatProblem(problem manifest.PathProblem) string {
	return fmt.Sprintf("%q %s", problem.Path, problem.Reason)
}

func printReport(command *cobra.Command, report *manifest.Report) {
	printList(command, "System entries left out", report.SystemPaths, strconv.Quote)
	printList(command, "Excluded by pollen.toml", report.ExcludedPaths, strconv.Quote)
	printList(command, "Warning: exclude patterns that match nothing", report.UnusedPatterns, strconv.Quote)
	printList(command, "Warning: files that start and end with zeros", report.BlankPaths, strconv.Quote)
	printList(command, "Warning: the embargo does not hide these from members who have another pack's readable copy", report.PublicCopies, formatProblem)
	printList(command, "Named differently from the full pack", report.Originals, formatProblem)
	for kind, changes := range report.Changes {
		printList(command, changeTitles[kind], changes, func(change manifest.FileChange) string {
			if change.PreviousPath != "" {
				return fmt.Sprintf("%q to %q", change.PreviousPath, change.Path)
			}
			if change.Encryption != nil {
				return formatFile(change.File) + ", encrypted"
			}
			return formatFile(change.File)
		})
	}
	printList(command, "Undeclared", report.Undeclared, formatProblem)
}

func printList[T any](command *cobra.Command, title string, items []T, formatItem func(T) string) {
	if len(items) == 0 {
		return
	}
	output := command.OutOrStdout()
	isVerbose, _ := command.Flags().GetBool("verbose")
	fmt.Fprintf(output, "%s (%d):\n", title, len(items))
	for index, item := range items {
		if index == maxListedPaths && !isVerbose {
			fmt.Fprintf(output, "  and %d more, which --verbose lists\n", len(items)-index)
			break
		}
		fmt.Fprintf(output, "  %s\n", formatItem(item))
	}
}

var errDryRun = errors.New("dry run")

// printPrice is the review of --dry-run. It returns errDryRun.
func printPrice(command *cobra.Command, report *manifest.Report) error {
	printReport(command, report)
	printList(command, "Needs confirmation", listRisks(report), func(risk string) string { return risk })
	// The origin sends one copy of what is traded, and each member its patch and a first piece to trade with.
	memberSize := int64(report.PatchSize) + min(report.TradedSize, int64(report.Header.PieceSize))
	fmt.Fprintf(command.OutOrStdout(), "A complete member gets a patch of %v from the origin, and trades %v.\n"+
		"For %d members the origin sends at least %v.\n", units.Size(report.PatchSize), units.Size(report.TradedSize),
		report.MemberCount, units.Size(max(int64(report.MemberCount)*memberSize, report.TradedSize)))
	if report.TradedSize > 0 && len(report.Changes[manifest.Changed])+len(report.Changes[manifest.Withdrawn]) > 0 {
		fmt.Fprintln(command.OutOrStdout(), "Both count whole pieces. Blocks that a member finds in its earlier files are not sent.")
	}
	fmt.Fprintln(command.OutOrStdout(), "Nothing was published.")
	return errDryRun
}
