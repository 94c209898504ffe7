package peer

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/identity/identitytest"
)

func TestInvitationDoesNotRestartADownloadThatHasDisappeared(t *testing.T) {
	coordinator, err := net.Listen("tcp", "127.0.0.1:0") // It never answers.
	if err != nil {
		t.Fatal(err)
	}
	defer coordinator.Close()
	addresses := []string{coordinator.Addr().String()}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	startAndStop := func(config Config) error {
		p, err := New(config)
		if err != nil {
			return err
		}
		return p.Run(ctx)
	}
	for name, test := range map[string]struct {
		change    func(config *Config, movedDirectory string) error
		isRefused bool
	}{
		"absent":            {func(*Config, string) error { return nil }, true},
		"empty mount point": {func(c *Config, _ string) error { return os.Mkdir(c.OutputDirectory, 0o700) }, true},
		"mount point with hidden files": {func(c *Config, _ string) error {
			return os.MkdirAll(filepath.Join(c.OutputDirectory, ".Trashes"), 0o700)
		}, true},
		"new location":   {func(c *Config, moved string) error { c.OutputDirectory = moved; return nil }, false},
		"download again": {func(c *Config, _ string) error { c.DownloadAgain = true; return nil }, false},
		"another operator": {func(c *Config, _ string) error {
			c.Invitation = identitytest.NewAuthority(t).Invite(1, addresses)
			return nil
		}, false},
		"only the state is lost": {func(c *Config, _ string) error { return os.MkdirAll(filepath.Join(c.OutputDirectory, "film"), 0o700) }, false},
		"unusable profile": {func(c *Config, _ string) error {
			c.ProfileDirectory = filepath.Join(c.ProfileDirectory, "file")
			return os.WriteFile(c.ProfileDirectory, nil, 0o600)
		}, false},
	} {
		output := filepath.Join(t.TempDir(), "films")
		config := Config{
			Invitation: identitytest.NewAuthority(t).Invite(1, addresses), OutputDirectory: output, ProfileDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0",
		}
		firstErr := startAndStop(config)
		if err := errors.Join(firstErr, os.Rename(output, output+"-moved"), test.change(&config, output+"-moved")); err != nil {
			t.Fatal(err)
		}
		err := startAndStop(config)
		_, stateErr := os.Lstat(filepath.Join(output, layout.DefaultStateName))
		if (err != nil) != test.isRefused || test.isRefused && (!strings.Contains(err.Error(), "--download-again") || !errors.Is(stateErr, fs.ErrNotExist)) {
			t.Errorf("%s: actual error %v and state %v, expected refusal %t", name, err, stateErr, test.isRefused)
		}
	}
}

func TestInvitationDoesNotCreateAStateWhoseDriveIsAbsent(t *testing.T) {
	drive := filepath.Join(t.TempDir(), "drive")
	config := Config{
		Invitation: identitytest.NewAuthority(t).Invite(1, []string{"127.0.0.1:1"}), OutputDirectory: t.TempDir(), StateDirectory: filepath.Join(drive, "state"),
		ProfileDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0",
	}
	p, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(p.closeResources(), os.RemoveAll(drive), os.WriteFile(filepath.Join(config.OutputDirectory, "film"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "connect its drive") {
		t.Errorf("actual error %v, expected a refusal", err)
	}
}
