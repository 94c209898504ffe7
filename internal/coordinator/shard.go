package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	shardUpdateInterval    = 200 * time.Millisecond
	shardHeartbeatInterval = 5 * time.Second
	shardSilenceTimeout    = 3 * shardHeartbeatInterval
	shardRedialInterval    = time.Second
	shardOutboxCapacity    = 4096
)

// shardLink is the connection between two coordinators. Both sides send a
// sample of their members, their documents and their device records, and forward signals.
type shardLink struct {
	address string
	outbox  outbox
}

func (c *Coordinator) listCoordinators() []string {
	if current := c.documents.Snapshot().Catalog; current != nil {
		return current.Coordinators
	}
	return nil
}

// maintainShardLinks dials the coordinators in the catalog whose address sorts
// after this one's. The others dial this one, so each pair has one link.
func (c *Coordinator) maintainShardLinks(ctx context.Context) {
	isDialed := map[string]bool{}
	for {
		replaced := c.documents.Snapshot().Replaced()
		for _, address := range c.listCoordinators() {
			if address > c.config.Address && !isDialed[address] {
				isDialed[address] = true
				c.tasks.Go(func() { c.redialShard(ctx, address) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		}
	}
}

func (c *Coordinator) redialShard(ctx context.Context, address string) {
	for active := true; active; active = wait.Sleep(ctx, rand.N(shardRedialInterval)) {
		if !slices.Contains(c.listCoordinators(), address) {
			continue
		}
		dialContext, cancel := context.WithTimeout(ctx, shardHeartbeatInterval)
		conn, err := c.config.Endpoint.Dial(dialContext, address)
		cancel()
		if err == nil {
			c.serveConnection(ctx, conn)
		}
	}
}

func (c *Coordinator) serveShardLink(ctx context.Context, conn *transport.Conn) error {
	own := &wire.ShardSubscription{Address: c.config.Address, Versions: c.documents.Snapshot().Versions, IncludeStatuses: c.config.Observer != nil}
	if err := conn.Send(own); err != nil {
		return err
	}
	subscription, err := receiveFirst[*wire.ShardSubscription](conn)
	if err != nil {
		return err
	}
	link := &shardLink{address: subscription.Address, outbox: outbox{conn: conn, capacity: shardOutboxCapacity, tasks: &c.tasks}}
	defer c.directory.removeShardLink(link)
	if c.config.Observer != nil {
		defer c.config.Observer.DropSource(link.address)
	}
	c.config.Logger.Info("linked to another coordinator", "address", link.address)
	defer c.config.Logger.Info("the link to another coordinator ended", "address", link.address)

	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	group.Go(func() error { return c.receiveShardMessages(link) })
	group.Go(func() error { return c.sendShardUpdates(ctx, conn, subscription.Versions) })
	group.Go(func() error { return c.sendDeviceRecords(ctx, conn) })
	if subscription.IncludeStatuses {
		group.Go(func() error {
			return c.streamStatuses(ctx, func(rows []wire.StatusRow) error {
				return conn.Send(&wire.StatusBatch{Rows: rows, EgressBytes: c.config.Endpoint.SentBytes()})
			})
		})
	}
	return group.Wait()
}

func (c *Coordinator) sendShardUpdates(ctx context.Context, conn *transport.Conn, versions wire.Versions) error {
	sample := &shardSample{listings: map[identity.MemberID]wire.Listing{}}
	var lastSent time.Time
	for active := true; active; active = wait.Sleep(ctx, shardUpdateInterval) {
		documents := c.documents.Snapshot().TakeNewer(&versions)
		update := c.directory.refreshSample(sample)
		if len(documents)+len(update.Listed)+len(update.Removed) == 0 && time.Since(lastSent) < shardHeartbeatInterval {
			continue
		}
		if err := conn.Send(append(documents, update)...); err != nil {
			return err
		}
		lastSent = time.Now()
	}
	return ctx.Err()
}

func (c *Coordinator) receiveShardMessages(link *shardLink) error {
	for {
		message, err := receiveWithin(link.outbox.conn, shardSilenceTimeout)
		if err != nil {
			return err
		}
		if err := c.handleShardMessage(link, message); err != nil {
			return err
		}
	}
}

func (c *Coordinator) handleShardMessage(link *shardLink, message wire.Message) error {
	switch message := message.(type) {
	case *wire.ShardUpdate:
		c.directory.applyShardUpdate(link, message)
	case *wire.DevicePage:
		c.applyDevicePage(message)
	case *wire.Signal:
		if target := c.directory.findOutbox(message.Target, false); target != nil {
			target.enqueue(message)
		}
	case *wire.StatusBatch:
		if c.config.Observer != nil {
			c.config.Observer.ApplyPage(link.address, message)
		}
	case *wire.Document:
		return c.acceptDocument(message)
	default:
		return fmt.Errorf("%w: unexpected %T from a coordinator", wire.ErrMalformed, message)
	}
	return nil
}
