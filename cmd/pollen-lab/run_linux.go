package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/testbed/lab"
)

type runOptions struct {
	scenarioOptions
	lab.Config
	hostNames  []string
	timerSlack time.Duration
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Run a scenario with real processes, sockets, disks and traffic control",
		Long: `Run a scenario with real processes, sockets, disks and traffic control.

By default the whole swarm runs in a private network namespace. With --hosts,
run the command once on each machine: it prints that machine's result, for
"pollen-lab merge". The same command with the same --records resumes a machine
whose processes were killed.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			isolation := lab.Isolation{Network: len(options.hostNames) == 0, TimerSlack: options.timerSlack}
			return runIsolated(command, isolation, func(scratchDirectory string) error {
				return options.runScenario(command, arguments[0], scratchDirectory)
			})
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.PollenPath, "pollen", "", "`path` of the pollen binary (default: beside pollen-lab, or in PATH)")
	flags.StringVar(&options.RecordDirectory, "records", "", "keep logs and traces in this new `directory`")
	flags.StringVar(&options.DataDirectory, "data", "", "put the nodes' disks in this `directory` (default: in memory)")
	flags.BoolVarP(&options.Verbose, "verbose", "v", false, "make the nodes log debug messages")
	flags.DurationVar(&options.timerSlack, "timer-slack", 0, "save CPU on a crowded machine by letting timers fire this much late, such as 5ms")
	flags.StringSliceVar(&options.hostNames, "hosts", nil, "comma-separated `names` or IPv4 addresses of all machines")
	flags.IntVar(&options.Machine, "index", 0, "this machine's position in --hosts, from 0")
	flags.TimeVar(&options.Start, "start", time.Time{}, []string{time.RFC3339}, "time zero on all machines, such as 2030-05-01T18:00:00Z")
	command.MarkFlagsRequiredTogether("hosts", "index", "start")
	return command
}

func (o *runOptions) runScenario(command *cobra.Command, path, scratchDirectory string) (err error) {
	if o.Plan, err = o.loadPlan(path); err != nil {
		return err
	}
	if o.Hosts, err = resolveHosts(command.Context(), o.hostNames); err != nil {
		return err
	}
	if err := o.resolvePaths(scratchDirectory); err != nil {
		return err
	}
	o.Progress = command.ErrOrStderr()
	result, err := lab.Run(command.Context(), o.Config)
	if err != nil {
		return err
	}
	if len(o.Hosts) > 0 {
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	measurements, err := lab.Merge(o.Plan, []*lab.Result{result}, nil)
	if err != nil {
		return err
	}
	return o.printSummary(command, o.Plan, measurements)
}

func (o *runOptions) resolvePaths(scratchDirectory string) (err error) {
	var recordErr, dataErr error
	o.RecordDirectory, recordErr = filepath.Abs(cmp.Or(o.RecordDirectory, filepath.Join(scratchDirectory, "records")))
	o.DataDirectory, dataErr = filepath.Abs(cmp.Or(o.DataDirectory, filepath.Join(scratchDirectory, "data")))
	o.LabPath, err = os.Executable()
	if err := errors.Join(recordErr, dataErr, err); err != nil {
		return err
	}
	sibling, _ := exec.LookPath(filepath.Join(filepath.Dir(o.LabPath), "pollen")) // empty if absent
	if o.PollenPath, err = exec.LookPath(cmp.Or(o.PollenPath, sibling, "pollen")); err != nil {
		return fmt.Errorf(`%w; build both programs with "go build -o bin/ ./cmd/...", or pass --pollen`, err)
	}
	return nil
}

func resolveHosts(ctx context.Context, names []string) ([]netip.Addr, error) {
	var hosts []netip.Addr
	for _, name := range names {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", strings.TrimSpace(name))
		if err != nil {
			return nil, fmt.Errorf("--hosts: %w", err)
		}
		hosts = append(hosts, addresses[0].Unmap())
	}
	return hosts, nil
}
