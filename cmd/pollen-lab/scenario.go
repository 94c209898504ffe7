package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// scenarioOptions holds the flags of every command that takes a scenario file.
type scenarioOptions struct {
	overrides []string
	asJSON    bool
}

func (o *scenarioOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	addOverride := func(override string) error {
		o.overrides = append(o.overrides, override)
		return nil
	}
	flags.Func("set", "override a scenario `KEY=VALUE`, such as members=40; repeatable", addOverride)
	flags.Func("seed", "override the scenario's seed with `N`", func(seed string) error { return addOverride("seed=" + seed) })
	flags.BoolVar(&o.asJSON, "json", false, "print the summary as one line of JSON")
}

func (o *scenarioOptions) loadPlan(path string) (*scenario.Plan, error) {
	loaded, err := scenario.Load(path, o.overrides...)
	if err != nil {
		return nil, err
	}
	return loaded.Expand(), nil
}

// printSummary prints the summary, and returns an error if a promise was violated.
func (o *scenarioOptions) printSummary(command *cobra.Command, plan *scenario.Plan, measurements *report.Measurements) error {
	if err := report.Summarize(plan, measurements).Print(command.OutOrStdout(), o.asJSON); err != nil {
		return err
	}
	if measurements.ViolationCount > 0 {
		return fmt.Errorf("the run has %d violations", measurements.ViolationCount)
	}
	return nil
}
