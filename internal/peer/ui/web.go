// Package ui is the member's one local HTTP server. It serves the player and the page,
// which takes an invitation and a directory, runs the peer, and shows its progress.
//
// It listens on loopback only, unless Config.Remote adds a server behind a password. The page's API needs a random token, which is in
// the fragment of the page's URL and in a file that only the user can read, so
// other web pages can neither drive nor read it. Settings are durable before
// they take effect, and a restart resumes from them without the invitation.
package ui

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"

	"pollen/internal/peer"
	"pollen/internal/peer/desktop"
	"pollen/internal/peer/install"
	"pollen/internal/platform/wait"
)

// Config configures Run. Every field is required, unless it says otherwise.
type Config struct {
	// ProfileDirectory holds the settings and the peer's state.
	ProfileDirectory string
	// Peer supplies the network options; the page sets the rest.
	Peer peer.Config
	// ProxySetting, unless it is empty, replaces the saved one.
	ProxySetting string
	Desktop      desktop.Program
	// Remote may be zero.
	Remote RemoteConfig
	// Installer may be nil. Run returns install.ErrRestart once it has accepted a build.
	Installer *install.Installer
	// SuccessorTokens has the page's token in each process that can follow this one, by an update or a rollback.
	SuccessorTokens []string
	// InheritedToken, unless empty, is one of the predecessor's SuccessorTokens.
	InheritedToken string
	// OnReady receives the page's URL.
	OnReady func(url string)
	// OpenDirectory shows a directory in the file manager.
	OpenDirectory func(path string) error
	Logger        *slog.Logger
}

// Run serves the page and runs the member until ctx is done or the user quits.
// If the profile is in use by a build that is not older, Run passes that one's
// URL to OnReady and returns.
func Run(ctx context.Context, config Config) error {
	lock, runningURL, err := lockProfile(ctx, config)
	if err != nil {
		return err
	}
	if lock == nil && config.ProxySetting != "" {
		return fmt.Errorf("another process has the profile; quit it, or enter the proxy on its page, %s", runningURL)
	}
	if lock == nil && config.Remote.ListenAddress != "" {
		return fmt.Errorf("another process has the profile; quit it on its page, %s", runningURL)
	}
	if lock == nil {
		config.OnReady(runningURL)
		return nil
	}
	defer lock.Close()
	member, err := newSupervisor(config)
	if err != nil {
		return err
	}
	if config.ProxySetting != "" {
		if err := member.saveProxy(config.ProxySetting); err != nil {
			return err
		}
	}
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	methods := &api{config: config, member: member, stop: quit}
	stopRemoteServer, err := serveRemotePage(methods)
	if err != nil {
		return err
	}
	defer stopRemoteServer()
	stopServer, err := servePage(methods)
	switch {
	case err == nil:
		// The page ends before the peer does, so that a new process does not take this one for running.
		defer wait.StartTask(ctx, func(ctx context.Context) { <-ctx.Done(); stopServer() })()
	case member.settings.StateName == "":
		return fmt.Errorf("start the page: %w", err)
	default:
		config.Logger.Warn(listenerWarning, "error", err)
	}
	defer wait.StartTask(ctx, func(ctx context.Context) { config.Desktop.Run(ctx, member.getActivity, config.Logger) })()
	return member.supervisePeer(ctx)
}

// servePage starts the HTTP server of the page and the player, and records the page's URL.
func servePage(a *api) (stop func(), err error) {
	listener, token, err := listenForPage(a.config.ProfileDirectory, a.member.settings.StateName, a.config.InheritedToken)
	if err != nil {
		return nil, err
	}
	url := fmt.Sprintf("http://%s/#%s", listener.Addr(), token)
	stopRecording := recordPageURL(a.config, url)
	a.member.player.host = listener.Addr().String()
	stopServer := startServer(listener, newHandler(a, token), a.config.Logger)
	a.config.OnReady(url)
	return func() { stopRecording(); stopServer() }, nil
}

// listenForPage prefers the port of the last start, which is also the player's. The token is always
// new: a page that was left open sends the old one to any program that takes the port meanwhile.
func listenForPage(profileDirectory, stateName, inheritedToken string) (listener net.Listener, token string, err error) {
	if previous := readPageURL(profileDirectory); previous != nil {
		if listener, err := net.Listen("tcp", previous.Host); err == nil {
			return listener, cmp.Or(inheritedToken, rand.Text()), nil
		}
	}
	listener, err = listenOnLoopback(filepath.Join(profileDirectory, stateName))
	return listener, rand.Text(), err
}
