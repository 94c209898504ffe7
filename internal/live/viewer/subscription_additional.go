package viewer

import (
	"context"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// An origin seeds only its own viewers, so the origins of a few viewers can have under one copy of the stream together.
// Those viewers then take seeds from further origins (journal/bugs/lone-viewer-at-a-small-origin.md).
const (
	// minSeededCopies allows for the duplicates among the seeds of several origins.
	minSeededCopies = 3
	// additionalProbeInterval spaces the probes that keep an additional origin seeding, also in a new epoch, and the attempts to connect.
	additionalProbeInterval = 5 * time.Second
	additionalIdleTimeout   = 3 * additionalProbeInterval
)

// maintainAdditionalOrigins receives the seeds of other origins than that at address while s.needsMoreSeeds holds, until ctx is cancelled.
func (s *session) maintainAdditionalOrigins(ctx context.Context, address string) {
	var receivers sync.WaitGroup
	defer receivers.Wait()
	var connected sync.Map
	for wait.Sleep(ctx, additionalProbeInterval) {
		for _, other := range s.listAdditionalOrigins(address) {
			if _, isConnected := connected.LoadOrStore(other, true); !isConnected {
				receivers.Go(func() {
					defer connected.Delete(other)
					s.viewer.config.Logger.Debug("no live connection to an additional origin", "cause", s.receiveSeeds(ctx, other))
				})
			}
		}
	}
}

// listAdditionalOrigins returns the first origins whose budgets, with that of the origin at address, amount to minSeededCopies.
func (s *session) listAdditionalOrigins(address string) (addresses []string) {
	v, current := s.viewer, s.viewer.config.Catalog()
	if !s.needsMoreSeeds.Load() || current == nil || current.Budget <= 0 {
		return nil
	}
	v.mutex.Lock()
	missingShare := minSeededCopies * s.follower.Stream.RequiredUploadRate() / float64(current.Budget)
	v.mutex.Unlock()
	origins := v.rankOrigins(current.Origins)
	for _, origin := range origins {
		if origin.Address == address {
			missingShare -= origin.Share
		}
	}
	for _, origin := range origins {
		if origin.Address != address && missingShare > 0 {
			addresses, missingShare = append(addresses, origin.Address), missingShare-origin.Share
		}
	}
	return addresses
}

// receiveSeeds ignores the origin's statuses: the clock and the ranges come from the viewer's own origin alone.
func (s *session) receiveSeeds(ctx context.Context, address string) error {
	conn, err := s.viewer.config.Endpoint.DialServer(ctx, address, identity.RoleOrigin)
	if err != nil {
		return err
	}
	closeConn := func() { _ = conn.Close() } // Receive or Send then returns the cause.
	idleTimer := time.AfterFunc(additionalIdleTimeout, closeConn)
	defer closeConn()
	defer idleTimer.Stop()
	defer context.AfterFunc(ctx, closeConn)()
	for probeTime := (time.Time{}); err == nil && s.needsMoreSeeds.Load(); idleTimer.Reset(additionalIdleTimeout) {
		if time.Since(probeTime) >= additionalProbeInterval {
			probeTime, err = time.Now(), conn.Send(&wire.LiveProbe{})
			continue
		}
		var message wire.Message
		message, err = conn.Receive()
		if piece, isPiece := message.(*wire.LivePiece); isPiece {
			if err = s.receivePiece(piece); err == nil {
				err = conn.Send(&wire.LiveReceipt{})
			}
		}
	}
	return err
}
