// Package ui is the member's one local HTTP server. It serves the player and the page,
// which takes an invitation and a directory, runs the peer, and shows its progress.
//
// It listens on loopback only. The page's API needs a random token, which is in
// the fragment of the page's URL and in a file that only the user can read, so
// other web pages can neither drive nor read it. Settings are durable before
// they take effect, and a restart resumes from them without the invitation.
package ui

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"pollen/internal/peer"
	"pollen/internal/platform/disk"
)

const urlFileName = "url"

// Config configures Run. Every field is required.
type Config struct {
	// ProfileDirectory holds the settings and the peer's state.
	ProfileDirectory string
	// Peer supplies the network options; the page sets the rest.
	Peer peer.Config
	// LoginCommand is what "start at login" registers.
	LoginCommand []string
	// OnReady receives the page's URL.
	OnReady func(url string)
	// OpenDirectory shows a directory in the file manager.
	OpenDirectory func(path string) error
	Logger        *slog.Logger
}

// Run serves the page and runs the member until ctx is done or the user quits.
// If another process already uses the profile, Run passes that one's URL to
// OnReady and returns.
func Run(ctx context.Context, config Config) error {
	urlPath := filepath.Join(config.ProfileDirectory, urlFileName)
	lock, err := disk.LockDirectory(disk.OS{}, config.ProfileDirectory)
	if errors.Is(err, disk.ErrLocked) {
		if url, readErr := disk.ReadFile(disk.OS{}, urlPath, maxProfileFileSize); readErr == nil {
			config.OnReady(string(url))
			return nil
		}
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	member, err := newSupervisor(config)
	if err != nil {
		return err
	}
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	stopServer, err := servePage(&api{config: config, member: member, stop: quit}, urlPath)
	switch {
	case err == nil:
		defer stopServer()
	case member.settings.StateName == "":
		return fmt.Errorf("start the page: %w", err)
	default:
		config.Logger.Warn(listenerWarning, "error", err)
	}
	member.supervisePeer(ctx)
	return nil
}

// servePage starts the HTTP server of the page and the player, and records the page's URL at urlPath.
func servePage(a *api, urlPath string) (stop func(), err error) {
	listener, err := listenOnLoopback(filepath.Join(a.config.ProfileDirectory, a.member.settings.StateName))
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	url := fmt.Sprintf("http://%s/#%s", listener.Addr(), token)
	if err := disk.WriteFile(urlPath, []byte(url), 0o600); err != nil {
		a.config.Logger.Warn("starting Pollen again will not reopen this page", "error", err)
	}
	a.member.host = listener.Addr().String()
	stop = startServer(listener, newHandler(a, token), a.config.Logger)
	a.config.OnReady(url)
	return stop, nil
}
