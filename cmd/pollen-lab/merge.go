package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/platform/textfile"
	"pollen/internal/scenario"
	"pollen/internal/testbed/lab"
)

// maxResultSize is several times the result of the fullest machine, in bytes.
const maxResultSize = 16 << 20

func newMergeCommand() *cobra.Command {
	var options scenarioOptions
	lossTimes := make(map[int]time.Duration)
	command := &cobra.Command{
		Use:   "merge SCENARIO.toml RESULT.json...",
		Short: "Combine the results that the machines of one run printed",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := options.loadPlan(arguments[0])
			if err != nil {
				return err
			}
			results, err := readResults(arguments[1:])
			if err != nil {
				return err
			}
			measurements, err := lab.Merge(plan, results, lossTimes)
			if err != nil {
				return err
			}
			return options.printSummary(command, plan, measurements)
		},
	}
	options.addFlags(command)
	command.Flags().Func("lost", "`INDEX[=TIME]` of a machine that was lost for good, such as 17=90s; repeatable", func(value string) error {
		indexText, timeText, hasTime := strings.Cut(value, "=")
		index, err := strconv.Atoi(indexText)
		lossTime := scenario.MaxDuration // Any doubt counts as online time.
		if hasTime {
			err = errors.Join(err, lossTime.Set(timeText))
		}
		lossTimes[index] = time.Duration(lossTime)
		return err
	})
	return command
}

func readResults(paths []string) ([]*lab.Result, error) {
	var results []*lab.Result
	for _, path := range paths {
		text, err := textfile.ReadFile(path, maxResultSize)
		if err != nil {
			return nil, err
		}
		if len(text) == 0 { // The machine ended before it printed a result.
			continue
		}
		result := new(lab.Result)
		if err := json.Unmarshal(text, result); err != nil {
			return nil, fmt.Errorf(`%s is not the output of "pollen-lab run --hosts": %w`, path, err)
		}
		results = append(results, result)
	}
	return results, nil
}
