package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/dashboard"
	"pollen/internal/origin"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
)

const (
	defaultDashboardAddress = "127.0.0.1:7480"
	minPasswordBytes        = 12
	maxPasswordFileBytes    = 4 << 10
)

type serveOptions struct {
	origin           originOptions
	coordinator      coordinatorOptions
	dashboardAddress string
	passwordPath     string
	logger           *slog.Logger
}

func newServeCommand() *cobra.Command {
	var options serveOptions
	command := &cobra.Command{
		Use:   "serve DIR",
		Short: "Run the first origin and the first coordinator on one budget, with the dashboard",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.logger = newLogger(command)
			if stateDirectory := options.origin.config.StateDirectory; stateDirectory != "" {
				options.coordinator.config.StateDirectory = filepath.Join(stateDirectory, identity.RoleCoordinator.String())
			}
			return options.origin.runOrigin(command.Context(), arguments[0], options.logger, options.runBesideOrigin)
		},
	}
	options.origin.addFlags(command)
	options.coordinator.addFlags(command)
	command.Flags().StringVar(&options.dashboardAddress, "dashboard", "", "serve the dashboard on `HOST:PORT`, or \"off\" (default "+defaultDashboardAddress+")")
	command.Flags().StringVar(&options.passwordPath, "dashboard-password-file", "", "require the password in `FILE`; needed for any address but loopback")
	return command
}

func (o *serveOptions) runBesideOrigin(ctx context.Context, directory *operator.Directory, server *origin.Origin, replica *catalogsync.Replica) error {
	board := dashboard.Open(directory, server, replica.ListAlerts, o.logger)
	o.coordinator.config.Meter, o.coordinator.config.Observer = server.Limiter(), board
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return o.coordinator.runCoordinator(ctx, directory, o.logger) })
	group.Go(func() error { board.Run(ctx); return nil })
	if o.dashboardAddress != "off" {
		group.Go(func() error { return o.serveDashboard(ctx, board) })
	}
	return errors.Join(group.Wait(), board.Save())
}

func (o *serveOptions) serveDashboard(ctx context.Context, board *dashboard.Dashboard) error {
	password, err := readPassword(o.passwordPath)
	if err != nil {
		return err
	}
	address := cmp.Or(o.dashboardAddress, defaultDashboardAddress)
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf(`--dashboard is %q, expected "off" or HOST:PORT such as %s`, address, defaultDashboardAddress)
	}
	if password == "" && !page.IsLoopback(address) {
		return fmt.Errorf("--dashboard %s is not a loopback HOST:PORT, so it needs --dashboard-password-file", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil && o.dashboardAddress == "" {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		return fmt.Errorf("start the dashboard: %w", err)
	}
	o.logger.Info("dashboard listening", "url", "http://"+listener.Addr().String()+"/")
	return page.Serve(ctx, listener, board.Handler(password))
}

// readPassword returns the content of the file at path without surrounding space, or "" if path is empty.
func readPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := config.ReadTextFile(path, maxPasswordFileBytes)
	if err != nil {
		return "", fmt.Errorf("read --dashboard-password-file: %w", err)
	}
	password := strings.TrimSpace(string(text))
	if len(password) < minPasswordBytes {
		return "", fmt.Errorf("the password in %s has %d characters, expected at least %d", path, len(password), minPasswordBytes)
	}
	return password, nil
}
