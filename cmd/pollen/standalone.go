package main

import (
	"context"
	"fmt"
	"net"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/page"
	"pollen/internal/server"
)

// standaloneOptions are the flags of a process with one role. Only a coordinator can have a dashboard.
type standaloneOptions struct {
	serverOptions
	healthAddress string
	dashboard     dashboardOptions
}

func (o *standaloneOptions) newCommand(use, short string) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return o.runServer(command, arguments[0], o.runProcess)
		},
	}
	o.addStateFlag(command)
	command.Flags().StringVar(&o.healthAddress, "health", "", "serve /healthz and /readyz on `HOST:PORT`")
	return command
}

func addRoleFlags(command *cobra.Command, name *string, index *int, listenAddress *string) {
	command.Flags().StringVar(name, "name", "", "the `NAME` of this "+command.Name()+" in pollen.toml, which defaults to its address")
	command.Flags().IntVar(index, "index", 0, "which of the "+command.Name()+"s in pollen.toml this is at its first start, from 0")
	command.Flags().StringVar(listenAddress, "listen", "", "listen on `HOST:PORT` (default: the port in pollen.toml)")
	command.Args = cobra.MatchAll(command.Args, func(*cobra.Command, []string) error {
		if *index < 0 {
			return fmt.Errorf("--index is %d, expected at least 0", *index)
		}
		if *name != "" && !command.Flags().Changed("index") {
			*index = server.NoIndex
		}
		return nil
	})
}

func (o *standaloneOptions) runProcess(ctx context.Context, process *server.Process) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if o.config.Coordinator != nil && (o.dashboard.address != "off" || o.dashboard.webhookURL != "") {
			return o.dashboard.runWithDashboard(ctx, o.config, process)
		}
		return process.Run(ctx, nil)
	})
	if o.healthAddress != "" {
		group.Go(func() error {
			listener, err := net.Listen("tcp", o.healthAddress)
			if err != nil {
				return fmt.Errorf("--health: %w", err)
			}
			o.config.Logger.Info("health checks listening", "url", "http://"+listener.Addr().String()+"/readyz")
			return page.Serve(ctx, listener, server.NewHealthRoutes(process.CheckReady))
		})
	}
	return group.Wait()
}
