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
	_, err := ExchangeVersion(ctx, endpoint, addresses, document)
	return err
}

// ExchangeVersion is Announce, and returns the highest version of the document's kind that
// any coordinator then has.
func ExchangeVersion(ctx context.Context, endpoint *transport.Endpoint, addresses []string, document *wire.Document) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	versions, failures := make([]uint64, len(addresses)), make([]error, len(addresses))
	var deliveries sync.WaitGroup
	for index, address := range addresses {
		deliveries.Go(func() {
			var err error
			if versions[index], err = deliverDocument(ctx, endpoint, address, document); err != nil {
				failures[index] = fmt.Errorf("announce to coordinator %s: %w", address, err)
			}
		})
	}
	deliveries.Wait()
	if slices.Contains(failures, nil) {
		return slices.Max(versions), nil
	}
	return 0, errors.Join(failures...)
}

// FetchStreamVersion returns the highest version of a stream announcement that any coordinator has.
func FetchStreamVersion(ctx context.Context, endpoint *transport.Endpoint, addresses []string) (uint64, error) {
	return ExchangeVersion(ctx, endpoint, addresses, &wire.Document{Kind: wire.StreamDocument})
}

func deliverDocument(ctx context.Context, endpoint *transport.Endpoint, address string, document *wire.Document) (uint64, error) {
	conn, err := endpoint.DialServer(ctx, address, identity.RoleCoordinator)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(document); err != nil {
		return 0, err
	}
	reply, err := conn.Receive()
	if response, ok := reply.(*wire.RegisterResponse); ok {
		return response.Versions[document.Kind], nil
	}
	return 0, err
}
