package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"pollen/internal/migrations"
	"pollen/internal/peer"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
)

// maxListedProblems limits the text output; the JSON output lists them all.
const maxListedProblems = 20

func newVerifyCommand() *cobra.Command {
	var stateDirectory string
	var useJSON bool
	command := &cobra.Command{
		Use:   "verify DIR",
		Short: "Hash every downloaded file; fail unless every byte is right",
		Long:  "Hash every downloaded file against the manifest. DIR is the output or the state directory of \"pollen join\".",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := verifyDirectory(command.Context(), arguments[0], stateDirectory)
			if err != nil {
				return err
			}
			if useJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				printVerification(command.OutOrStdout(), report)
			}
			return cmp.Or(err, explainReport(report))
		},
	}
	command.Flags().StringVar(&stateDirectory, "state", "", "state `directory`, if join was given one and DIR is the output")
	command.Flags().BoolVar(&useJSON, "json", false, "print the result as one JSON object")
	return command
}

func verifyDirectory(ctx context.Context, directory, stateDirectory string) (inventory.Report, error) {
	if stateDirectory != "" {
		if err := migrations.ConvertPackUnlessCurrent(disk.OS{}, stateDirectory); err != nil {
			return inventory.Report{}, err
		}
		return peer.Verify(ctx, stateDirectory, directory)
	}
	report, err := readMemberPacks(directory, func(stateDirectory string) (inventory.Report, error) {
		if stateDirectory == directory {
			return peer.Verify(ctx, stateDirectory, "")
		}
		return peer.Verify(ctx, stateDirectory, directory)
	})
	if errors.Is(err, layout.ErrNoPack) {
		err = fmt.Errorf("%w; if join was given --state, give it to verify too", err)
	}
	return report, err
}

// explainReport returns nil only if the whole pack is verified.
func explainReport(report inventory.Report) error {
	switch {
	case report.Verified:
		return nil
	case report.TakenDownCount == len(report.Problems):
		return fmt.Errorf("the organizer has taken down %d of %d files, and all others are right", report.TakenDownCount, report.FileCount)
	case report.SkippedCount+report.TakenDownCount == len(report.Problems):
		return fmt.Errorf(`%d of %d files are skipped or removed%s, and all others are right; "pollen files get" selects the skipped and removed ones again`,
			report.SkippedCount, report.FileCount, describeTakenDownFiles(report.TakenDownCount))
	case report.SkippedCount+report.TakenDownCount+report.EmbargoedCount == len(report.Problems):
		return fmt.Errorf("%d of %d files are under embargo until the organizer releases them, and everything stored is right", report.EmbargoedCount, report.FileCount)
	}
	return fmt.Errorf(`%d of %d files failed verification; start Pollen as before, by its page or with "pollen join", to fetch what is missing or damaged`, len(report.Problems)-report.EmbargoedCount-report.TakenDownCount, report.FileCount)
}

// describeTakenDownFiles continues a text that counts the skipped files.
func describeTakenDownFiles(count int) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf(", %d taken down by the organizer", count)
}

func printVerification(output io.Writer, report inventory.Report) {
	for _, problem := range report.Problems[:min(len(report.Problems), maxListedProblems)] {
		fmt.Fprintf(output, "%q: %s\n", problem.Path, problem.Reason)
	}
	if omitted := len(report.Problems) - maxListedProblems; omitted > 0 {
		fmt.Fprintf(output, "and %d more, which --json lists\n", omitted)
	}
	if report.Verified {
		fmt.Fprintf(output, "Verified version %d in %s: %d files, %s.\n",
			report.Version, report.OutputDirectory, report.FileCount, units.Size(report.ByteCount))
	}
}
