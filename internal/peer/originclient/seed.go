package originclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pollen/internal/peer/entry"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// SeedRequest is a newcomer's request for the first fragment of Piece (package entry).
type SeedRequest struct {
	Piece int
	// Finish is called once, with the origin's unverified answer, or with an empty one after a failure.
	Finish func(*wire.Seed) error
}

// serveSeedRequests asks the primary origin for each seed, until ctx is done.
func (c *client) serveSeedRequests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-c.SeedRequests:
			primary := c.links[max(slices.IndexFunc(c.links, func(l *link) bool { return l.isPrimary() && !l.isFailing.Load() }), 0)]
			seed, err := primary.fetchSeed(ctx, request.Piece)
			c.Logger.Debug("asked an origin for a seed", "piece", request.Piece, "bytes", len(seed.Data), "error", errors.Join(err, request.Finish(&seed)))
		}
	}
}

func (l *link) fetchSeed(ctx context.Context, piece int) (wire.Seed, error) {
	ctx, cancel := context.WithTimeout(ctx, entry.SetupTimeout)
	defer cancel()
	conn, err := l.Endpoint.DialServer(ctx, l.origin.Address, identity.RoleOrigin)
	if err != nil {
		return wire.Seed{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // Receive gets any error.
	if err := conn.Send(&wire.SeedRequest{Content: wire.ContentID(l.header.ContentID()), Piece: piece}); err != nil {
		return wire.Seed{}, err
	}
	message, err := conn.Receive()
	if err != nil {
		return wire.Seed{}, err
	}
	seed, isSeed := message.(*wire.Seed)
	if !isSeed {
		return wire.Seed{}, fmt.Errorf("%w: unexpected %T", wire.ErrMalformed, message)
	}
	return *seed, nil
}
