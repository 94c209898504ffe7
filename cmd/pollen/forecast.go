package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/forecast"
	"pollen/internal/testbed/scenario"
)

// forecastOptions holds the flags. A zero value means the operator directory's.
type forecastOptions struct {
	audiencePath string
	packSize     config.Size
	memberCount  int
	deadline     config.Duration
	budget       config.Budget
	useJSON      bool
}

func newForecastCommand() *cobra.Command {
	var options forecastOptions
	command := &cobra.Command{
		Use:   "forecast DIR",
		Short: "Estimate who can finish, when, at what cost, and what would help",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := operator.Open(arguments[0])
			if err != nil {
				return err
			}
			release, err := options.describeRelease(directory)
			if err != nil {
				return err
			}
			audience, assumptions, err := options.loadAudience(release.Deadline)
			if err != nil {
				return err
			}
			for _, key := range audience.ListEmulationKeys() {
				fmt.Fprintf(command.ErrOrStderr(), "warning: the forecast does not model %s\n", key)
			}
			result := forecast.Compute(release, audience)
			result.Assumptions = assumptions
			if options.useJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(result)
			}
			return result.Print(command.OutOrStdout(), release)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.audiencePath, "audience", "", "TOML `file` with the members' links, arrivals and offline hours")
	flags.Var(&options.packSize, "size", "pack size, instead of the published pack's")
	flags.IntVar(&options.memberCount, "members", 0, "member `count`, instead of the number invited")
	flags.Var(&options.deadline, "deadline", "time allowed, instead of what remains of the published deadline")
	flags.Var(&options.budget, "budget", "egress budget, instead of the one in pollen.toml")
	flags.BoolVar(&options.useJSON, "json", false, "print the result as one JSON object")
	return command
}

func (o *forecastOptions) describeRelease(directory *operator.Directory) (forecast.Release, error) {
	current := directory.Catalog()
	release := forecast.Release{
		PackSize: int64(o.packSize), Deadline: defaultDeadline, CostPerGB: directory.Config.CostPerGB,
		UnevenSwapsPercent: directory.Config.UnevenSwapsPercent,
		MemberCount:        cmp.Or(o.memberCount, current.MemberCount-len(current.Revoked)),
	}
	if header := current.Manifest; header != nil {
		release.Deadline = time.Until(header.Deadline).Round(time.Second)
		if release.PackSize == 0 {
			release.PackSize, release.PieceSize = header.TotalSize, header.PieceSize
		}
	}
	release.Deadline = cmp.Or(time.Duration(o.deadline), release.Deadline)
	release.BudgetRate = float64(cmp.Or(o.budget, directory.Config.Budget).Rate(release.PackSize))
	release.AssistLimit = int64(directory.Config.AssistLimit.Size(release.PackSize))
	release.EgressLimit = int64(directory.Config.ComputeEgressLimit())
	switch {
	case release.PackSize <= 0:
		return release, fmt.Errorf("%w, or give --size", operator.ErrNoPack)
	case release.MemberCount <= 0 || release.MemberCount > operator.MaxMemberCount:
		return release, fmt.Errorf(`the member count is %d, expected 1 to %d; run "pollen invite" or give --members`,
			release.MemberCount, operator.MaxMemberCount)
	case release.Deadline <= 0:
		return release, errors.New("the published deadline has passed; give --deadline")
	}
	return release, nil
}

func (o *forecastOptions) loadAudience(deadline time.Duration) (_ *scenario.Scenario, assumptions []string, _ error) {
	if o.audiencePath == "" {
		return forecast.LoadHouseholds(), []string{forecast.HouseholdsAssumption}, nil
	}
	text, err := config.ReadTextFile(o.audiencePath, config.MaxTOMLSize)
	if err != nil {
		return nil, nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, nil, fmt.Errorf("%s is empty; describe the members in it, or omit --audience to assume households", o.audiencePath)
	}
	audience, err := forecast.ParseAudience(o.audiencePath, text, deadline)
	if err != nil {
		return nil, nil, err
	}
	return audience, forecast.ListAssumptions(audience), nil
}
