// Package misbehave runs dishonest members in the lab's own swarms.
//
// Each is the product's peer with its outgoing messages rewritten or dropped, so
// it keeps working as the protocol changes and none of this is in the product's
// binary. The trace of such a member records what its peer meant to send, not
// what was sent.
package misbehave

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store/layout"
	"pollen/internal/scenario"
)

// wipeInterval is how long a wiper uses one device key.
const wipeInterval = 5 * time.Second

// wipedFileNames are the state that tells partners who a device is and what it owes.
var wipedFileNames = [...]string{"identity", "ledger"}

// Run runs one member with behavior until ctx is done or, with
// config.ExitOnComplete, until its pack is complete.
func Run(ctx context.Context, behavior scenario.Behavior, config peer.Config) error {
	interceptor, err := NewInterceptor(behavior)
	if err != nil {
		return err
	}
	config.WrapSender = interceptor.WrapSender
	if behavior == scenario.Wiper {
		return runWiper(ctx, config)
	}
	return runPeer(ctx, config)
}

func runPeer(ctx context.Context, config peer.Config) error {
	member, err := peer.New(config)
	if err != nil {
		return err
	}
	return member.Run(ctx)
}

// runWiper keeps its pieces and returns to its partners as a new device.
func runWiper(ctx context.Context, config peer.Config) error {
	if config.StateDirectory == "" {
		config.StateDirectory = filepath.Join(config.OutputDirectory, layout.DefaultStateName)
	}
	for {
		lifetime, cancel := context.WithTimeout(ctx, wipeInterval)
		err := runPeer(lifetime, config)
		isExpired := errors.Is(lifetime.Err(), context.DeadlineExceeded)
		cancel()
		if err != nil || !isExpired || ctx.Err() != nil {
			return err
		}
		for _, name := range wipedFileNames {
			if err := os.Remove(filepath.Join(config.StateDirectory, name)); err != nil {
				return fmt.Errorf("wipe the state: %w", err)
			}
		}
	}
}
