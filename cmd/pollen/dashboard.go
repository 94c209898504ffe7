package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/page"
	"pollen/internal/platform/textfile"
	"pollen/internal/server"
	"pollen/internal/server/dashboard"
)

const (
	defaultDashboardAddress = "127.0.0.1:7480"
	minPasswordBytes        = 12
	maxPasswordFileBytes    = 4 << 10
)

// dashboardOptions are the flags of a process that collects the reports of every coordinator.
type dashboardOptions struct {
	address      string
	passwordPath string
	webhookURL   string
}

// addFlags takes the default of --dashboard, which is "" for defaultDashboardAddress or else a free port.
func (o *dashboardOptions) addFlags(command *cobra.Command, defaultAddress string) {
	flags := command.Flags()
	flags.StringVar(&o.address, "dashboard", "", "serve the dashboard on `HOST:PORT`, or \"off\" (default "+cmp.Or(defaultAddress, defaultDashboardAddress)+")")
	flags.StringVar(&o.passwordPath, "dashboard-password-file", "", "require the password in `FILE`; needed for any address but loopback")
	flags.StringVar(&o.webhookURL, "alert-webhook", "", "post the dashboard's alerts as JSON to `URL`")
	o.address = defaultAddress
}

// newWebhook returns nil without --alert-webhook.
func (o *dashboardOptions) newWebhook() (webhook *dashboard.Webhook, err error) {
	if o.webhookURL != "" {
		if webhook, err = dashboard.NewWebhook(o.webhookURL); err != nil {
			err = fmt.Errorf("--alert-webhook: %w", err)
		}
	}
	return webhook, err
}

// runWithDashboard runs process, which was opened with settings.
func (o *dashboardOptions) runWithDashboard(ctx context.Context, settings server.Config, process *server.Process) error {
	board := dashboard.Open(settings.Directory, process, settings.Host, settings.Logger)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return process.Run(ctx, board) })
	group.Go(func() error { board.Run(ctx); return nil })
	group.Go(func() error {
		webhook, err := o.newWebhook()
		if webhook != nil {
			board.SendAlerts(ctx, webhook)
		}
		return err
	})
	if o.address != "off" {
		group.Go(func() error { return o.serveDashboard(ctx, board, settings.Logger) })
	}
	return errors.Join(group.Wait(), board.Save())
}

func (o *dashboardOptions) serveDashboard(ctx context.Context, board *dashboard.Dashboard, logger *slog.Logger) error {
	password, err := readPassword(o.passwordPath)
	if err != nil {
		return err
	}
	address := cmp.Or(o.address, defaultDashboardAddress)
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf(`--dashboard is %q, expected "off" or HOST:PORT such as %s`, address, defaultDashboardAddress)
	}
	if password == "" && !page.IsLoopback(address) {
		return fmt.Errorf("--dashboard %s is not a loopback HOST:PORT, so it needs --dashboard-password-file", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil && o.address == "" {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		return fmt.Errorf("start the dashboard: %w", err)
	}
	logger.Info("dashboard listening", "url", "http://"+listener.Addr().String()+"/")
	return page.Serve(ctx, listener, board.Handler(password))
}

// readPassword returns the content of the file at path without surrounding space, or "" if path is empty.
func readPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := textfile.ReadFile(path, maxPasswordFileBytes)
	if err != nil {
		return "", fmt.Errorf("read --dashboard-password-file: %w", err)
	}
	password := strings.TrimSpace(string(text))
	if len(password) < minPasswordBytes {
		return "", fmt.Errorf("the password in %s has %d characters, expected at least %d", path, len(password), minPasswordBytes)
	}
	return password, nil
}
