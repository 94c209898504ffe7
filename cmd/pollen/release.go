package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/publish"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

func newReleaseCommand() *cobra.Command {
	var at futureTime
	var isHeld, isConfirmed bool
	command := &cobra.Command{
		Use:   "release DIR [NUMBER]",
		Short: "End an embargo, now or at a stated time",
		Long: `Release sends members the key of files that were published with --embargo. They
then have ordinary files, and a key cannot be recalled. Without a NUMBER, this lists
the embargoes.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			isScheduling := isHeld || !at.IsZero()
			if len(arguments) == 1 && (isScheduling || isConfirmed) {
				return errors.New(`--at, --hold and --yes need the NUMBER of an embargo, which "pollen release DIR" lists`)
			}
			directory, bucketErr, err := openForRelease(command, arguments[0], isScheduling)
			if err != nil {
				return err
			}
			if len(arguments) == 1 {
				return printAllEmbargoes(command, directory)
			}
			number, err := strconv.Atoi(strings.TrimSpace(arguments[1]))
			if err != nil {
				return fmt.Errorf(`NUMBER is %q, expected one that "pollen release DIR" lists`, arguments[1])
			}
			if err := directory.ClockOffsets.CheckTime(at.Time, at.isRelative); err != nil {
				return err
			}
			if isScheduling {
				return scheduleRelease(command, directory, number, at.Time)
			}
			return releaseEmbargo(command, directory, number, isConfirmed, bucketErr)
		},
	}
	command.Flags().Var(&at, "at", `when the servers release the key: a time from now, or a local "2030-05-01 18:00"`)
	command.Flags().BoolVar(&isHeld, "hold", false, "cancel the scheduled release")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "confirm a release now")
	command.MarkFlagsMutuallyExclusive("at", "hold")
	return command
}

// openForRelease has the results of openDespiteBucket. Only a change of the schedule needs the log's storage.
func openForRelease(command *cobra.Command, path string, isScheduling bool) (directory *operator.Directory, bucketErr, err error) {
	if isScheduling {
		directory, err = openForSigning(command, path)
		return directory, nil, err
	}
	if directory, bucketErr, err = openDespiteBucket(path); err == nil {
		err = beginSession(command, directory)
	}
	if bucketErr != nil && directory.CheckCaughtUp() != nil {
		err = fmt.Errorf("no server has given its copy of the change log: %w", bucketErr)
	}
	return directory, bucketErr, err
}

func releaseEmbargo(command *cobra.Command, directory *operator.Directory, number int, isConfirmed bool, recordErr error) error {
	entry, err := keyrelease.FindEmbargo(directory.Catalog(), number)
	if err == nil && isConfirmed && directory.AreServersSilent && !directory.HasRunServer() && !directory.Catalogs.ReleasedKeys().Contains(entry.ID) {
		err = errors.New("no server answers, and none runs from this directory, so nothing was released; repeat the command once one does, or sign a time with --at")
	}
	if err == nil && isConfirmed {
		err = keyrelease.EndEmbargo(directory, number)
	}
	if err != nil {
		return err
	}
	printEmbargo(command, directory, entry.ID)
	if !isConfirmed {
		return errors.New("nothing was released; check the list, and repeat the command with --yes")
	}
	session := getSession(command)
	err = session.Deliver(command.Context(), catalogsync.NewKeysDocument(directory.Catalogs))
	silent := session.ListSilentServers()
	if recordErr == nil {
		recordErr = keyrelease.RecordReleases(directory)
	}
	if recordErr != nil { // The key is out, whatever the log's storage does.
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the change log lacks this release until the next command that signs: %v\n", recordErr)
	}
	if err == nil && len(silent) == len(session.Replica.ListResults()) {
		return errors.New("no server answers, but the release stands: one that runs from this directory sends the key when it starts, and any other gets it from the next command")
	}
	return err
}

func scheduleRelease(command *cobra.Command, directory *operator.Directory, number int, at time.Time) error {
	formerEmbargoes := directory.Catalog().Embargoes
	if err := keyrelease.ScheduleRelease(directory, number, at); err != nil {
		return err
	}
	id, formerTime := directory.Catalog().Embargoes[number-1].ID, int64(0)
	if number <= len(formerEmbargoes) {
		formerTime = formerEmbargoes[number-1].Time
	}
	err := getSession(command).Deliver(context.WithoutCancel(command.Context()), catalogsync.NewDocument(directory.Catalog()))
	// A near time can pass while the command runs. The release is then the requested one, unless an earlier time preceded it.
	isAsRequested := !at.IsZero() && at.Unix() <= time.Now().Unix() && (formerTime == 0 || at.Unix() <= formerTime)
	if directory.Catalogs.ReleasedKeys().Contains(id) && !isAsRequested {
		return fmt.Errorf(`embargo %d ended while this command ran, and a key cannot be recalled; "pollen takedown" deletes the files`, number)
	}
	printEmbargo(command, directory, id)
	return err
}

func printAllEmbargoes(command *cobra.Command, directory *operator.Directory) error {
	err := printEmbargoes(command, directory, func(catalog.Embargo) bool { return true })
	if errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the files of a pack whose record is lost are not listed until you publish it again: %v\n", err)
		return nil
	}
	return err
}

func printEmbargo(command *cobra.Command, directory *operator.Directory, id embargo.ID) {
	// A lost pack record must not block a release.
	_ = printEmbargoes(command, directory, func(entry catalog.Embargo) bool { return entry.ID == id })
}

func printEmbargoes(command *cobra.Command, directory *operator.Directory, isListed func(catalog.Embargo) bool) error {
	embargoes := directory.Catalog().Embargoes
	if len(embargoes) == 0 {
		fmt.Fprintln(command.OutOrStdout(), "There is no embargo.")
		return nil
	}
	files, err := keyrelease.ListEncryptedFiles(directory)
	exposedPaths := publish.ListExposedFiles(directory)
	for index, entry := range embargoes {
		if entry.IsRetired || !isListed(entry) {
			continue
		}
		state := `held until "pollen release"`
		if directory.Catalogs.ReleasedKeys().Contains(entry.ID) {
			state = "released"
		} else if entry.Time != 0 {
			state = "to be released at " + entry.ReleaseTime().Format(deadlineLayout)
		}
		fmt.Fprintf(command.OutOrStdout(), "Embargo %d: %s.\n", index+1, state)
		printList(command, "Its files", files[entry.ID], formatFile)
		printList(command, "Not hidden, because they were published outside it", exposedPaths[entry.ID], strconv.Quote)
	}
	return err
}

func formatFile(file manifest.File) string {
	return fmt.Sprintf("%q, %v", file.Path, units.Size(file.Size))
}
