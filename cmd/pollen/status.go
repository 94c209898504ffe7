package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/peer"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
)

func newStatusCommand() *cobra.Command {
	var useJSON bool
	command := &cobra.Command{
		Use:   "status DIR",
		Short: "Show a member's progress, or what an operator directory has published",
		Long:  "Show a member's progress, given its output or state directory, or what an operator directory has published.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			readStatus := readMemberStatus
			if operator.IsDirectory(arguments[0]) {
				readStatus = func(path string) (any, string, error) { return readOperatorStatus(command, path) }
			}
			status, text, err := readStatus(arguments[0])
			if err != nil {
				return err
			}
			if useJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(status)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
			return err
		},
	}
	command.Flags().BoolVar(&useJSON, "json", false, "print one JSON object")
	return command
}

func readMemberStatus(directory string) (value any, text string, err error) {
	status, err := readMemberState(directory, peer.ReadStatus)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a member's output or state directory, nor an operator directory", directory)
		if isDiskFull(directory) {
			err = fmt.Errorf("%s has no member's state, and a member cannot create it there: %w", directory, space.ErrNoSpace)
		}
	}
	text = describeMember(status)
	if status.State == peer.StateStopped && status.Progress() == 1 {
		text += `; "pollen verify" checks the files`
	}
	for _, pack := range status.Packs {
		text += fmt.Sprintf("\n  %s: %s, %s of %s, %d of %d files, due %s", cmp.Or(pack.Name, "default pack"), pack.State,
			units.Size(pack.HeldBytes+pack.CarriedBytes), units.Size(pack.TotalBytes), pack.FinishedFileCount, pack.FileCount, pack.Deadline.Local().Format(deadlineLayout))
	}
	if status.Notice.HasEnded {
		text += "\nThe release has ended, so files that are still missing may no longer be available."
	}
	if status.Notice.Message != "" {
		text += "\nMessage from the organizer: " + status.Notice.Message
	}
	if ceremony := status.Live.Ceremony; ceremony.Start > time.Now().Unix() {
		text += "\nAnnounced: " + describeCeremony(ceremony.Title, ceremony.Start)
	}
	if status.Notice.Support != "" {
		text += "\nHelp: " + status.Notice.Support
	}
	if status.Program.Version != "" {
		text += "\n" + describeProgramStatus(status)
	}
	return status, text, err
}

// isDiskFull checks the volume of directory, or of its parent if it does not exist.
func isDiskFull(directory string) bool {
	freeBytes, err := disk.OS{}.FreeSpace(directory)
	if err != nil {
		freeBytes, err = disk.OS{}.FreeSpace(filepath.Dir(filepath.Clean(directory)))
	}
	return err == nil && freeBytes == 0
}

// readMemberState calls read with the state directory, given either that or the output directory.
func readMemberState[T any](directory string, read func(stateDirectory string) (T, error)) (T, error) {
	isAbsent := func(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, layout.ErrNoPack) }
	value, err := read(output.FindStateDirectory(disk.OS{}, directory))
	if isAbsent(err) {
		return read(cmp.Or(ui.FindStateDirectoryOf(directory), directory))
	}
	return value, err
}

// describeMember returns the status as one line.
func describeMember(status peer.Status) string {
	if status.Output.IsMoving {
		return fmt.Sprintf("moving the files from the previous output directory: %d%%", int(100*status.Output.MovedShare))
	}
	text := status.State
	if status.Cause != "" {
		text += " (" + status.Cause + ")"
	}
	if status.Output.IsUnavailable {
		return text + `: run "pollen join" with --output NEW_LOCATION, or with --download-again if the files are lost`
	}
	if status.TotalBytes > 0 {
		text += fmt.Sprintf(": %s of %s, %d of %d files",
			units.Size(status.CountProgressBytes()), units.Size(status.TotalBytes), status.FinishedFileCount, status.FileCount)
	}
	if count := status.SkippedFileCount - status.TakenDownCount; count > 0 {
		text += fmt.Sprintf(", %d skipped or removed", count)
	}
	if status.TakenDownCount > 0 {
		text += fmt.Sprintf(", %d taken down by the organizer", status.TakenDownCount)
	}
	if status.WasComplete {
		text += " after completion"
	}
	text += describeEmbargo(status.Embargo)
	if remaining := status.RemainingTime(); remaining > 0 {
		text += fmt.Sprintf(", %s, %s left", units.Rate(status.DownloadRate), max(remaining, time.Duration(status.TotalRemainingSeconds*float64(time.Second))).Round(time.Second))
	}
	if required := status.RequiredRate(); required > 0 && status.IsOfflineUntilDeadline() {
		text += "; none of the online hours is before the deadline"
	} else if status.IsLate() && required > 0 {
		text += fmt.Sprintf("; the deadline needs %s of upload", units.Rate(required))
	}
	text += describeEditions(status.Editions)
	if live := status.Live; live.IsOnAir {
		text += fmt.Sprintf(`; live now ("pollen watch"): %s, %d chunks on time, %d missed, %d interruptions. %s`,
			live.State, live.OnTimeCount, live.MissedCount, live.InterruptionCount, live.Message)
	}
	return strings.TrimSpace(text)
}

func describeEmbargo(status peer.EmbargoStatus) (text string) {
	if status.UnlockingCount > 0 {
		text += fmt.Sprintf(", %d being unlocked", status.UnlockingCount)
	}
	if status.FileCount > 0 {
		text += fmt.Sprintf(", %d under embargo", status.FileCount)
		if !status.NextRelease.IsZero() {
			text += fmt.Sprintf(" (next release %s)", status.NextRelease.Local().Format(deadlineLayout))
		}
	}
	return text
}

type operatorStatus struct {
	Version      uint64               `json:"version"`
	FileCount    int                  `json:"files"`
	TotalBytes   int64                `json:"total_bytes"`
	Deadline     time.Time            `json:"deadline,omitzero"`
	MemberCount  int                  `json:"members"`
	RevokedCount int                  `json:"revoked_members"`
	BudgetRate   int64                `json:"budget_rate"`
	EgressLimit  int64                `json:"egress_limit,omitempty"`
	EmbargoCount int                  `json:"embargoes,omitempty"` // released ones included
	Packs        []operatorPackStatus `json:"packs,omitempty"`     // the named ones
}

type operatorPackStatus struct {
	Name       string    `json:"name"`
	Group      string    `json:"group,omitempty"`
	Version    uint64    `json:"version"`
	FileCount  int       `json:"files"`
	TotalBytes int64     `json:"total_bytes"`
	Deadline   time.Time `json:"deadline"`
}

func readOperatorStatus(command *cobra.Command, path string) (value any, text string, err error) {
	directory, err := openForReading(command, path)
	if err != nil {
		return nil, "", err
	}
	current := directory.Catalog()
	status := operatorStatus{MemberCount: current.MemberCount, RevokedCount: len(current.Revoked), BudgetRate: current.Budget, EgressLimit: current.EgressLimit}
	text = "no pack is published"
	if header := current.Manifest; header != nil {
		status.Version, status.Deadline = header.Version, header.Deadline
		status.FileCount, status.TotalBytes = header.FileCount, header.TotalSize
		text = fmt.Sprintf("version %d: %d files, %s, budget %s/s, deadline %s", header.Version, header.FileCount,
			units.Size(header.TotalSize), units.Size(current.Budget), header.Deadline.Local().Format(deadlineLayout))
	}
	if current.Manifest == nil && len(current.Packs) > 0 {
		text = "no default pack is published"
	}
	for _, pack := range current.Packs {
		header := pack.Manifest
		status.Packs = append(status.Packs, operatorPackStatus{pack.Name, pack.Group, header.Version, header.FileCount, header.TotalSize, header.Deadline})
		text += fmt.Sprintf("\npack %q for %s, version %d: %d files, %s, deadline %s", pack.Name, cmp.Or(pack.Group, roster.Everybody),
			header.Version, header.FileCount, units.Size(header.TotalSize), header.Deadline.Local().Format(deadlineLayout))
		if current.IsSuspended(pack) {
			text += "\n" + publish.DescribeSuspension(pack)
		}
	}
	if status.EmbargoCount = len(current.Embargoes); status.EmbargoCount > 0 {
		text += fmt.Sprintf("\n%d embargoes, which \"pollen release\" lists", status.EmbargoCount)
	}
	return status, fmt.Sprintf("%s\n%d members invited, %d revoked\n%s", text, status.MemberCount, status.RevokedCount, directory.DescribeTotal()), nil
}
