package main

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/config"
	"pollen/internal/livesim"
	"pollen/internal/report"
	"pollen/internal/scenario"
	"pollen/internal/sim"
)

// simGCPercent keeps the heap near its live size, which is mostly bitmaps that need no scanning.
const simGCPercent = 25

func newSimCommand() *cobra.Command {
	var options scenarioOptions
	var step config.Duration
	command := &cobra.Command{
		Use:   "sim SCENARIO.toml",
		Short: "Simulate a scenario with the product's scheduling code over modelled links",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := options.loadPlan(arguments[0])
			if err != nil {
				return err
			}
			measurements, err := simulatePlan(command, plan, time.Duration(step))
			if err != nil {
				return err
			}
			return options.printSummary(command, plan, measurements)
		},
	}
	options.addFlags(command)
	command.Flags().Var(&step, "step", "time resolution for the pack; 0 derives it from the deadline")
	return command
}

func simulatePlan(command *cobra.Command, plan *scenario.Plan, step time.Duration) (*report.Measurements, error) {
	if plan.Scenario.HasLive() {
		return livesim.Run(command.Context(), plan)
	}
	debug.SetGCPercent(simGCPercent)
	printProgress := func(progress sim.Progress) { fmt.Fprintln(command.ErrOrStderr(), progress) }
	return sim.Run(command.Context(), plan, sim.Options{Step: step, OnProgress: printProgress})
}
