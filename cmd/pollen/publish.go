package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/takedown"
	"pollen/internal/platform/progress"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

const (
	defaultDeadline = 36 * time.Hour
	deadlineLayout  = "2006-01-02 15:04 MST"
	// settleTime is how long the source must have been unmodified. It is also the
	// resolution of timestamps on FAT.
	settleTime = 2 * time.Second
)

func newPublishCommand() *cobra.Command {
	var deadline, releaseTime futureTime
	var pieceSize units.Size
	var target publish.PackOptions
	var isConfirmed, isDryRun bool
	var joinedTakedowns []int
	command := &cobra.Command{
		Use:   "publish DIR SOURCE",
		Short: "Check, hash and sign a directory as a pack, or as its next version",
		Long: `Publish checks that every path in SOURCE can exist on Windows, macOS and Linux,
hashes the files and signs the result. The origin serves the files from SOURCE,
so leave them in place. SOURCE can be a bucket, https://HOST/BUCKET/PREFIX,
from which each origin copies the files by itself. System entries, such as trash directories, are left out,
and so is whatever matches the list "exclude" in pollen.toml.

Publish again after changing SOURCE. Members keep what is unchanged, and the
deadline stays unless --deadline is given. Publish lists the changes, and needs
confirmation for a large withdrawal or replacement. To undo a mistake, publish
the earlier files again.

With --embargo, members receive the selected files encrypted, and learn their names
and contents only at "pollen release" or at --release-at. Corrections keep an embargo.

While an embargo is unreleased, and after a recovery, all contents and added names that are
new to the pack need --outside-embargo, --into-embargo or a new --embargo.
New contents at the paths of a scheduled takedown need --into-takedown.

With --edition, SOURCE has the pack's films at a lower bitrate, for members who cannot
finish the pack in time. Each file has the path of its original, for video and audio with
any extension, and gets its embargo and takedowns.`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(*cobra.Command, []string) error {
			if pieceSize == 0 {
				return nil
			}
			return manifest.ValidatePieceSize(int(pieceSize))
		}),
		RunE: func(command *cobra.Command, arguments []string) error {
			for _, name := range []string{"pack", "group"} { // An unset shell variable must not publish to everybody.
				if flag := command.Flag(name); flag.Changed && strings.TrimSpace(flag.Value.String()) == "" {
					return fmt.Errorf("--%s is empty", name)
				}
			}
			if target.ReleaseTime = releaseTime.Time; !releaseTime.IsZero() && len(target.Embargoes) == 0 {
				return errors.New(`--release-at needs --embargo; "pollen release --at" changes the time of an existing embargo`)
			}
			directory, err := openForPublishing(command, arguments[0])
			if err != nil {
				return err
			}
			if err := directory.ClockOffsets.CheckTime(releaseTime.Time, releaseTime.isRelative); err != nil {
				return err
			}
			clockOffset := directory.ClockOffsets.EstimateOffset() // Servers and members pace the job between Published and Deadline.
			if deadline.isRelative {
				deadline.Time = deadline.Add(clockOffset)
			}
			now := time.Now().Add(clockOffset)
			options := manifest.BuildOptions{PieceSize: int(pieceSize), Published: now, Deadline: cmp.Or(deadline.Time, releaseTime.Time, now.Add(defaultDeadline))}
			target.KeepsDeadline, options.SettleTime = deadline.IsZero(), settleTime
			options.Now = func() time.Time { return time.Now().Add(clockOffset) }
			target.ReviewTakedownAddition = func(addition publish.TakedownAddition) error {
				return checkTakedownDeclared(addition, joinedTakedowns, options.Now())
			}
			options.Review = func(report *manifest.Report) error {
				err := reviewPublication(command, report, isConfirmed)
				previous, _ := publish.SelectPack(directory.Catalog(), target) // Pack has accepted target.
				return cmp.Or(err, checkNewTimes(directory.Catalog(), previous, report.Header.Deadline, releaseTime.Time, options.Now()))
			}
			if isDryRun {
				options.Review = func(report *manifest.Report) error { return printPrice(command, report) }
			}
			if err := publishPack(command, directory, target, arguments[1], options); !errors.Is(err, errDryRun) {
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&target.Name, "pack", "", "`NAME` of the pack, and of its directory on members' computers (default: the unnamed pack)")
	command.Flags().StringVar(&target.Group, "group", "", "give a named pack only to this `GROUP`, or to \"everybody\" (default: as before)")
	command.Flags().BoolVar(&target.IsEdition, "edition", false, "publish SOURCE as the smaller edition of the pack, with its group, deadline and embargoes")
	command.Flags().Var(&deadline, "deadline", `when members should have the pack: a time from now (default --release-at, or 36h), or a local "2030-05-01 18:00"`)
	command.Flags().StringArrayVar(&target.Embargoes, "embargo", nil, "encrypt the files that `PATTERN` selects until their release; \"*\" is the whole pack; repeat it for separate releases")
	command.Flags().Var(&releaseTime, "release-at", `when the servers end each new --embargo (default: at "pollen release")`)
	command.Flags().Var((*embargoPaths)(&target.JoinedPaths), "into-embargo", "add the new contents, or those at PATH in SOURCE, to this pack's embargo `NUMBER[:PATH]`")
	command.Flags().StringArrayVar(&target.OutsidePaths, "outside-embargo", nil, "declare the new contents at `PATH` in SOURCE public, unless an embargo has them or their path; \"*\" is all of them")
	command.Flags().IntSliceVar(&joinedTakedowns, "into-takedown", nil, "let the scheduled takedown with this `NUMBER` delete the new contents at its paths too")
	command.Flags().Var(&pieceSize, "piece-size", "a power of two from 1KiB to 1MiB; 0 derives it from pack size and member count")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "confirm a large withdrawal or replacement, or a file that looks unfinished")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "list the changes and what they cost, and publish nothing")
	command.MarkFlagsMutuallyExclusive("edition", "deadline")
	return command
}

// embargoPaths is the value of --into-embargo.
type embargoPaths []publish.EmbargoPath

func (p *embargoPaths) Set(text string) error {
	numberText, path, hasPath := strings.Cut(text, ":")
	number, err := strconv.Atoi(strings.TrimSpace(numberText))
	if err != nil || hasPath && path == "" {
		return errors.New(`expected a number that "pollen release" lists, such as 2 or "2:Low Tide.mkv"`)
	}
	*p = append(*p, publish.EmbargoPath{Number: number, Path: cmp.Or(path, publish.AllPaths)})
	return nil
}

func (*embargoPaths) String() string { return "" }
func (*embargoPaths) Type() string   { return "embargo" }

// checkTakedownDeclared refuses addition unless declaredNumbers has its takedown. now is the time by the servers' clocks.
func checkTakedownDeclared(addition publish.TakedownAddition, declaredNumbers []int, now time.Time) error {
	if slices.Contains(declaredNumbers, addition.Number) {
		return nil
	}
	return fmt.Errorf("nothing was published; %d new file(s), such as %q, would join takedown %d, and members would delete them at %s. "+
		"The clock shows %s; if that is right, add --into-takedown %[3]d, and otherwise set the clocks",
		len(addition.Paths), addition.Paths[0], addition.Number, addition.Time.Format(deadlineLayout), now.Local().Format(deadlineLayout))
}

// checkNewTimes refuses a deadline or a releaseTime that has passed by now, unless previous already has it. releaseTime may be zero.
func checkNewTimes(current *catalog.Catalog, previous catalog.Pack, deadline, releaseTime, now time.Time) error {
	newError := func(flag string, passed time.Time) error {
		return fmt.Errorf("nothing was published; the time of %s, %s, passed before the version could be signed; repeat the command with a later one",
			flag, passed.Local().Format(deadlineLayout))
	}
	isScheduled := slices.ContainsFunc(current.Embargoes, func(entry catalog.Embargo) bool {
		return entry.Pack == previous.Name && entry.Time == releaseTime.Unix()
	})
	if !releaseTime.IsZero() && !isScheduled && !releaseTime.After(now) {
		return newError("--release-at", releaseTime)
	}
	if deadline.Unix() != previous.Manifest.Deadline.Unix() && !deadline.After(now) {
		return newError("--deadline", deadline)
	}
	return nil
}

func publishPack(command *cobra.Command, directory *operator.Directory, target publish.PackOptions, sourceDirectory string, options manifest.BuildOptions) error {
	nextVersion, formerTakedowns := directory.Catalog().NextPackVersion(), directory.Catalog().Takedowns
	previous, _ := publish.SelectPack(directory.Catalog(), target) // PublishPack returns the same error.
	bar := progress.NewBar(command.ErrOrStderr())
	var hashedSize atomic.Int64
	options.OnProgress = func(byteCount int, totalSize int64) {
		hashed := hashedSize.Add(int64(byteCount))
		bar.Update(float64(hashed)/float64(max(totalSize, 1)), fmt.Sprintf("hashed %v of %v", units.Size(hashed), units.Size(totalSize)))
	}
	source, err := publish.Pack(command.Context(), directory, target, sourceDirectory, options)
	bar.Close()
	if err != nil {
		return err
	}
	pack, _ := directory.Catalog().FindContent(source.Header().ContentID())
	if pack.Manifest.Version < nextVersion {
		fmt.Fprintln(command.OutOrStdout(), "No file changed, so the version stays.")
	}
	printPublishedPack(command.OutOrStdout(), directory.Catalog(), pack, time.Now().Add(directory.ClockOffsets.EstimateOffset()))
	printList(command, "Warning: members do not get these, because their contents are taken down", takedown.ListDeletedPaths(directory, source, time.Now()), strconv.Quote)
	printAmendedTakedowns(command, directory, formerTakedowns)
	printPackOrder(command.OutOrStdout(), directory, pack)
	if edition, exists := directory.Catalog().FindEdition(pack.Name); exists && directory.Catalog().IsSuspended(edition) {
		fmt.Fprintf(command.OutOrStdout(), "Warning: %s.\n", publish.DescribeSuspension(edition))
	}
	// A forecast assumes that the members have nothing yet, so a correction gets none.
	if isNewRelease := previous.Manifest.Deadline.Before(options.Published) && pack.Manifest.Deadline.After(options.Published); isNewRelease && !pack.IsEdition() {
		if err := printPublishedForecast(command, directory, pack); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "warning: the pack is published, but there is no forecast: %v\n", err)
		}
	}
	if len(directory.Catalog().Embargoes) == 0 {
		return nil
	}
	// The version is published even if the record of another pack is lost.
	_ = printEmbargoes(command, directory, func(entry catalog.Embargo) bool { return !directory.HasEmbargoEnded(entry, time.Now()) })
	return nil
}

func printPublishedPack(output io.Writer, current *catalog.Catalog, pack catalog.Pack, now time.Time) {
	header := pack.Manifest
	if pack.Name != "" {
		fmt.Fprintf(output, "Pack %q is for %s: %d members.\n", pack.Name, cmp.Or(pack.Group, roster.Everybody), current.CountAudience(pack))
	}
	fmt.Fprintf(output, "Published version %d: %d files, %v, %d pieces of %d KiB.\n",
		header.Version, header.FileCount, units.Size(header.TotalSize), header.PieceCount(), header.PieceSize>>10)
	if remaining := header.Deadline.Sub(now); remaining > 0 {
		fmt.Fprintf(output, "Deadline: %s. A member needs %v of upload to meet it.\n",
			header.Deadline.Local().Format(deadlineLayout), units.Rate(float64(header.TotalSize)/remaining.Seconds()))
	} else {
		fmt.Fprintf(output, "The deadline passed at %s. Members still get this version; --deadline sets a new one.\n", header.Deadline.Local().Format(deadlineLayout))
	}
	copyTime := time.Duration(math.Ceil(float64(header.TotalSize)/float64(max(1, current.Budget)))) * time.Second
	fmt.Fprintf(output, "Budget: %v/s. The origin needs %v to send one copy; nobody finishes sooner.\n", units.Size(current.Budget), copyTime)
}
