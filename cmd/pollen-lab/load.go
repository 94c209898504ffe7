package main

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/load"
)

func newLoadCommand() *cobra.Command {
	var config load.Config
	var eventPath string
	command := &cobra.Command{
		Use:   "load (coordinator|origin) DIR",
		Short: "Connect every invited member of DIR to its running servers, and print the latencies as JSON",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := completeLoadConfig(&config, arguments[0], arguments[1]); err != nil {
				return err
			}
			if eventPath != "" {
				if config.Target != identity.RoleCoordinator {
					return fmt.Errorf("--events is set with the target %q, expected coordinator", arguments[0])
				}
				file, err := os.Create(eventPath)
				if err != nil {
					return err
				}
				defer file.Close()
				config.EventLog = file
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(load.Run(command.Context(), config))
		},
	}
	flags := command.Flags()
	flags.DurationVar(&config.ArrivalPeriod, "over", 10*time.Minute, "period over which the members arrive")
	flags.DurationVar(&config.HoldPeriod, "hold", 10*time.Second, "how long the members stay after the last has arrived")
	flags.IntVar(&config.MemberCount, "count", 0, "number of members to connect (default: all after --offset)")
	flags.IntVar(&config.MemberOffset, "offset", 0, "number of members to skip, which other processes connect")
	flags.IntVar(&config.OnlineLimit, "online", state.MaxMemberCount, "most members connected at once; keep it below the open-file limit")
	flags.DurationVar(&config.RequestInterval, "request-interval", time.Minute, "time between a member's requests for candidates")
	flags.TextVar(&config.Sources, "sources", netip.Prefix{}, "spread the members over this IPv4 `RANGE` of local addresses, such as 198.18.0.0/16")
	flags.IntVar(&config.DialLimit, "dials", 0, "most concurrent handshakes, for a generator that shares its cores with the servers (default: no limit)")
	flags.StringVar(&eventPath, "events", "", "follow corrections, takedowns, keys, deadlines and ceremonies, and log each member's events to `FILE`")
	flags.IntVar(&config.CompletePercent, "complete-percent", 50, "with --events: the members that have every pack")
	flags.IntVar(&config.ViewerPercent, "viewer-percent", 50, "with --events: the members that watch an announced ceremony")
	return command
}

func completeLoadConfig(config *load.Config, target, path string) error {
	config.Target = map[string]identity.Role{"coordinator": identity.RoleCoordinator, "origin": identity.RoleOrigin}[target]
	if config.Target == 0 {
		return fmt.Errorf("the target is %q, expected coordinator or origin", target)
	}
	if config.OnlineLimit <= 0 || config.OnlineLimit > state.MaxMemberCount {
		return fmt.Errorf("--online is %d, expected 1 to %d", config.OnlineLimit, state.MaxMemberCount)
	}
	if config.Sources.Addr().Is6() || config.DialLimit < 0 {
		return fmt.Errorf("--sources is %v and --dials is %d, expected an IPv4 range and no negative number", config.Sources, config.DialLimit)
	}
	directory, err := operator.Open(path)
	if err != nil {
		return err
	}
	if config.Catalog = directory.Catalog(); config.Catalog.Manifest == nil {
		return catalog.ErrNoPack
	}
	if min(config.MemberCount, config.MemberOffset) < 0 || config.MemberOffset+max(config.MemberCount, 1) > config.Catalog.MemberCount {
		return fmt.Errorf("--offset %d and --count %d select no range of the %d invited members", config.MemberOffset, config.MemberCount, config.Catalog.MemberCount)
	}
	config.Authority, err = directory.LoadAuthority()
	return err
}
