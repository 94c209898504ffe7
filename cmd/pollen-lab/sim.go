package main

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pollen/internal/origin/superseed"
	"pollen/internal/platform/units"
	"pollen/internal/scenario"
	"pollen/internal/testbed/livesim"
	"pollen/internal/testbed/report"
	"pollen/internal/testbed/sim"
)

// simGCPercent keeps the heap near its live size, which is mostly bitmaps that need no scanning.
const simGCPercent = 25

func newSimCommand() *cobra.Command {
	var options scenarioOptions
	var packOptions sim.Options
	command := &cobra.Command{
		Use:   "sim SCENARIO.toml",
		Short: "Simulate a scenario with the product's scheduling code over modelled links",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := loadScaledPlan(options, arguments[0], packOptions)
			if err != nil {
				return err
			}
			for _, key := range plan.Scenario.ListEmulationKeys() {
				if key == "nat.routers" || key == "nat.ipv6_share" || !plan.Scenario.HasLive() && strings.HasSuffix(key, ".loss") {
					continue
				}
				fmt.Fprintf(command.ErrOrStderr(), "warning: the simulator does not model %s; use pollen-lab run to measure its effect\n", key)
			}
			measurements, err := simulatePlan(command, plan, packOptions)
			if err != nil {
				return err
			}
			return options.printSummary(command, plan, measurements)
		},
	}
	options.addFlags(command)
	command.Flags().Var((*units.Duration)(&packOptions.Step), "step", "time resolution for the pack; 0 derives it from the deadline")
	command.Flags().IntVar(&packOptions.MaxSessions, "max-sessions", superseed.DefaultMaxSessions, "pack sessions per origin")
	command.Flags().IntVar(&packOptions.Scale, "scale", 1, "model a pack with 1/`N` of its members and pieces; a power of two")
	command.Flags().IntVar(&packOptions.PieceScale, "piece-scale", 0, "with entry swaps, keep 1/`N` of the pieces instead; a divisor of --scale")
	command.Flags().DurationVar(&packOptions.UnevenStart, "uneven-start", 0, "enable the scenario's uneven swaps only after this `time`")
	command.Flags().BoolVar(&packOptions.StatesHours, "stated-hours", false, "members state their offline hours in advance")
	return command
}

func loadScaledPlan(options scenarioOptions, path string, packOptions sim.Options) (*scenario.Plan, error) {
	plan, err := options.loadPlan(path)
	if err != nil || packOptions.Scale == 1 && packOptions.PieceScale == 0 {
		return plan, err
	}
	overrides, err := sim.ListScaleOverrides(plan.Scenario, packOptions.Scale, cmp.Or(packOptions.PieceScale, packOptions.Scale))
	if err != nil {
		return nil, err
	}
	options.overrides = slices.Concat(options.overrides, overrides)
	return options.loadPlan(path)
}

func simulatePlan(command *cobra.Command, plan *scenario.Plan, packOptions sim.Options) (*report.Measurements, error) {
	if plan.Scenario.HasLive() {
		return livesim.Run(command.Context(), plan)
	}
	debug.SetGCPercent(simGCPercent)
	packOptions.OnProgress = func(progress sim.Progress) { fmt.Fprintln(command.ErrOrStderr(), progress) }
	return sim.Run(command.Context(), plan, packOptions)
}
