package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const announceTimeout = 8 * time.Second

// Announce delivers a server's document to every coordinator in addresses. It
// succeeds if one of them confirms it, because coordinators and members pass it on.
func Announce(ctx context.Context, endpoint *transport.Endpoint, addresses []string, document *wire.Document) error {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	failures := make([]error, len(addresses))
	var deliveries sync.WaitGroup
	for index, address := range addresses {
		deliveries.Go(func() {
			if err := deliverDocument(ctx, endpoint, address, document); err != nil {
				failures[index] = fmt.Errorf("announce to coordinator %s: %w", address, err)
			}
		})
	}
	deliveries.Wait()
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

func deliverDocument(ctx context.Context, endpoint *transport.Endpoint, address string, document *wire.Document) error {
	conn, err := endpoint.DialServer(ctx, address, identity.RoleCoordinator)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(document); err != nil {
		return err
	}
	_, err = conn.Receive()
	return err
}
