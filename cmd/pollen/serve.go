package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pollen/internal/operator/config"
	"pollen/internal/operator/dashboard"
	"pollen/internal/operator/server"
	"pollen/internal/platform/page"
)

const (
	defaultDashboardAddress = "127.0.0.1:7480"
	minPasswordBytes        = 12
	maxPasswordFileBytes    = 4 << 10
)

type serveOptions struct {
	serverOptions
	listenAddress    string
	dashboardAddress string
	passwordPath     string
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
	flags.StringVar(&options.dashboardAddress, "dashboard", "", "serve the dashboard on `HOST:PORT`, or \"off\" (default "+defaultDashboardAddress+")")
	flags.StringVar(&options.passwordPath, "dashboard-password-file", "", "require the password in `FILE`; needed for any address but loopback")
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
	board := dashboard.Open(o.config.Directory, process, o.config.Host, o.config.Logger)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return process.Run(ctx, board) })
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
	o.config.Logger.Info("dashboard listening", "url", "http://"+listener.Addr().String()+"/")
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
