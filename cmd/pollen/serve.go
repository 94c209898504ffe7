package main

import (
	"context"
	"fmt"
	"math"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"pollen/internal/server"
)

type serveOptions struct {
	serverOptions
	listenAddress string
	dashboard     dashboardOptions
}

func newServeCommand() *cobra.Command {
	var options serveOptions
	command := &cobra.Command{
		Use:   "serve DIR",
		Short: "Run the first origin and the first coordinator on one budget, with the dashboard",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.splitListenAddress(); err != nil {
				return err
			}
			return options.runServer(command, arguments[0], options.runProcess)
		},
	}
	options.addStateFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.addOrigin(command).Name, "origin-name", "", "the `NAME` of the origin in pollen.toml (default: that of the last start, or the first)")
	flags.StringVar(&options.addCoordinator(command).Name, "coordinator-name", "", "the `NAME` of the coordinator, with the same default")
	flags.StringVar(&options.listenAddress, "listen", "", "listen on `HOST[:PORT]`, with the origin on the next port (default: the ports in pollen.toml)")
	options.dashboard.addFlags(command, "")
	return command
}

// splitListenAddress gives each role its address from --listen.
func (o *serveOptions) splitListenAddress() error {
	o.config.Coordinator.ListenAddress, o.config.Origin.ListenAddress = o.listenAddress, o.listenAddress
	if host, portText, err := net.SplitHostPort(o.listenAddress); err == nil {
		port, err := strconv.Atoi(portText)
		if err != nil || port < 1 || port >= math.MaxUint16 {
			return fmt.Errorf("--listen has the port %q, expected 1 to %d", portText, math.MaxUint16-1)
		}
		o.config.Origin.ListenAddress = net.JoinHostPort(host, strconv.Itoa(port+1))
	}
	return nil
}

func (o *serveOptions) runProcess(ctx context.Context, process *server.Process) error {
	return o.dashboard.runWithDashboard(ctx, o.config, process)
}
