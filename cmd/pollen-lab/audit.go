package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"pollen/internal/testbed/audit"
)

func newAuditCommand() *cobra.Command {
	var useJSON bool
	command := &cobra.Command{
		Use:   "audit TRACE_DIR...",
		Short: "Check a run's records, one directory per machine, against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			result, err := auditDirectories(directories)
			if err != nil {
				return err
			}
			if useJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(struct {
					audit.Result
					Count int `json:"violation_count"`
				}{result, result.ViolationCount()})
			} else {
				printAudit(command.OutOrStdout(), result)
			}
			if err == nil && result.ViolationCount() > 0 {
				err = fmt.Errorf("found %d violations", result.ViolationCount())
			}
			return err
		},
	}
	command.Flags().BoolVar(&useJSON, "json", false, "print the result as one JSON object")
	return command
}

func auditDirectories(directories []string) (audit.Result, error) {
	var total audit.Result
	for _, directory := range directories {
		result, err := audit.Check(directory)
		if err != nil {
			return total, err
		}
		total.Merge(result)
	}
	if total.EventCount == 0 {
		return total, fmt.Errorf("no member's trace is in %q, so nothing was checked", directories)
	}
	total.CheckWholeRun()
	return total, nil
}

func printAudit(output io.Writer, result audit.Result) {
	fmt.Fprintf(output, "Members:    %d honest, %d complete by the deadline, %d events\n",
		result.MemberCount, result.CompleteCount, result.EventCount)
	fmt.Fprintf(output, "Swaps:      %d pieces given, %d compared with the taker's trace\n", result.GivenCount, result.CrossCheckedCount)
	fmt.Fprintf(output, "Pairs:      highest balance by member %d, %d excesses after an undetected rollback\n",
		result.MaxPairImbalance, result.ResidualExcessCount)
	fmt.Fprintf(output, "Origins:    %d counter samples, at most %.1f%% of the budget\n", result.SampleCount, 100*result.MaxBudgetShare)
	for _, kind := range slices.Sorted(maps.Keys(result.EvidenceCounts)) {
		fmt.Fprintf(output, "Evidence:   %d %s\n", result.EvidenceCounts[kind], kind)
	}
	fmt.Fprintf(output, "Violations: %d\n", result.ViolationCount())
	for _, rule := range slices.Sorted(maps.Keys(result.Violations)) {
		fmt.Fprintf(output, "  %s: %d\n", rule, result.Violations[rule].Count)
		for _, example := range result.Violations[rule].Examples {
			fmt.Fprintf(output, "    %s\n", example)
		}
	}
}
