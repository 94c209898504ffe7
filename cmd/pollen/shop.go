package main

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/shop"
	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
)

const defaultShopAddress = "127.0.0.1:7443"

func newShopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shop",
		Short: "Let a ticket shop invite and revoke members through an HTTP API",
		Args:  cobra.NoArgs, // Cobra checks them only for a command that can run.
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newShopIssueKeyCommand(), newShopRevokeKeyCommand(), newShopServeCommand())
	return command
}

func newShopIssueKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "issue-key DIR",
		Short: "Write the shop key to DIR, and print the ticket shop's token",
		Long:  "While a key is in force, issue-key writes and prints that one again.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			key, err := directory.IssueShopKey()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Give the ticket shop this token. Each machine that runs \"pollen shop serve\" needs %s.\n", operator.GetShopKeyPath(directory.Path))
			_, err = fmt.Fprintln(command.OutOrStdout(), key.Token())
			return err
		},
	}
}

func newShopRevokeKeyCommand() *cobra.Command {
	var includesInvitations bool
	command := &cobra.Command{
		Use:   "revoke-key DIR",
		Short: "Revoke the shop key and its token; invitations stay valid",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			if err := directory.RevokeShopKey(includesInvitations); err != nil {
				return err
			}
			result := "Its invitations stay valid."
			if includesInvitations {
				result = `No invitation from the API is valid any more; "pollen replace" gives each member a new one.`
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), `Revoked the shop key. "pollen shop issue-key" now creates a new one.`, result)
			return err
		},
	}
	command.Flags().BoolVar(&includesInvitations, "invitations", false, "also refuse every invitation that the API has ever given, because a key file was stolen")
	return command
}

func newShopServeCommand() *cobra.Command {
	var address, certificatePath, keyPath string
	command := &cobra.Command{
		Use:     "serve DIR",
		Short:   "Serve the API",
		Example: "  pollen shop serve festival --listen :7443 --tls-certificate fullchain.pem --tls-key privkey.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var certificate *shop.Certificate
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("--listen is %q, expected HOST:PORT such as %s", address, defaultShopAddress)
			}
			if certificatePath != "" {
				certificate, err = shop.LoadCertificate(certificatePath, keyPath)
			} else if !page.IsLoopback(address) {
				err = fmt.Errorf("--listen %s is not a loopback address, so it needs --tls-certificate and --tls-key", address)
			}
			if err != nil {
				return err
			}
			return serveShop(command, arguments[0], address, certificate)
		},
	}
	flags := command.Flags()
	flags.StringVar(&address, "listen", defaultShopAddress, "listen on `HOST:PORT`")
	flags.StringVar(&certificatePath, "tls-certificate", "", "serve TLS with the PEM certificate chain in `FILE`; needed for any address but loopback")
	flags.StringVar(&keyPath, "tls-key", "", "the PEM `FILE` with the certificate's private key")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}

func serveShop(command *cobra.Command, path, address string, certificate *shop.Certificate) error {
	surviveClosedOutput()
	directory, err := operator.OpenForShop(path)
	if err != nil {
		return err
	}
	replica, err := catchUp(command, directory, 0)
	if err == nil {
		err = directory.CheckKey(directory.SelectClientKey())
	}
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("start the shop's API: %w", err)
	}
	pusher := &catalogsync.Pusher{Replica: replica, Identity: directory.SelectClientKey()}
	service := shop.New(shop.Config{Directory: directory, Servers: pusher, Logger: replica.Logger})
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	// Both outlast the last request.
	var pushErr error
	stopPusher := wait.StartTask(context.WithoutCancel(ctx), func(ctx context.Context) {
		if err := pusher.Run(ctx); ctx.Err() == nil {
			pushErr = fmt.Errorf("give the servers the shop's changes: %w", err)
			cancel()
		}
	})
	stopService := wait.StartTask(context.WithoutCancel(ctx), service.Run)
	replica.Logger.Info("shop listening", "address", listener.Addr().String(), "tls", certificate != nil)
	err = service.Serve(ctx, listener, certificate)
	stopService()
	stopPusher()
	return errors.Join(pushErr, err)
}
