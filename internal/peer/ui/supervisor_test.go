package ui

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/layout"
)

func TestInvitationCreatesItsStateOnlyOnce(t *testing.T) {
	drive, config := filepath.Join(t.TempDir(), "drive"), newPeerConfig(t)
	s := &supervisor{config: Config{ProfileDirectory: drive, Peer: config, Logger: slog.New(slog.DiscardHandler)}}
	current, invitation := settings{StateName: "member", OutputDirectory: config.OutputDirectory}, *config.Invitation
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	requireSuccess(t, errors.Join(s.runPeer(ended, current, config.Invitation), os.Rename(drive, drive+"-unplugged")))
	err := s.runPeer(ended, current, config.Invitation)
	if _, statErr := os.Lstat(drive); !errors.Is(err, layout.ErrOutputUnavailable) || !errors.Is(statErr, fs.ErrNotExist) {
		t.Errorf("actual errors %v and, for the mount point, %v; expected %v and no directory", err, statErr, layout.ErrOutputUnavailable)
	}
	if err := s.runPeer(ended, current, &invitation); err != nil {
		t.Errorf("an invitation that is entered again returned %v, expected a first start", err)
	}
}
