package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/outbox"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// Up to maxFastLinkCount links, counted in each direction, get an update every minShardInterval.
	minShardInterval = 200 * time.Millisecond
	maxShardInterval = time.Second
	maxFastLinkCount = 30

	shardHeartbeatInterval = 5 * time.Second
	shardSilenceTimeout    = 3 * shardHeartbeatInterval
	shardRedialInterval    = time.Second
	shardOutboxCapacity    = 8192
)

// shardLink is the connection between two coordinators. Both sides send a
// sample of their members, their documents and their device records, and forward signals.
type shardLink struct {
	address string
	outbox  *outbox.Queue[wire.Message]
	devices *deviceReader
	// recentContacts are the last that the other coordinator has sent.
	recentContacts atomic.Pointer[[]wire.Contact]
}

// computeShardInterval returns the time between two updates on a link. It grows with the number of links, so that their packets' headers cost about the same.
func computeShardInterval(current *catalog.Catalog) time.Duration {
	linkCount := len(current.Coordinators) * (len(current.Coordinators) - 1)
	return min(max(time.Duration(linkCount)*minShardInterval/maxFastLinkCount, minShardInterval), maxShardInterval)
}

// maintainShardLinks follows the catalog's list of coordinators.
func (c *Coordinator) maintainShardLinks(ctx context.Context) {
	isDialed := map[string]bool{}
	c.documents.Follow(ctx, func(snapshot *metadata.Snapshot) {
		c.devices.setCoordinators(snapshot.Catalog.Coordinators, c.config.Address)
		for _, address := range snapshot.Catalog.Coordinators {
			if !isDialed[address] && c.shouldDial(address) {
				isDialed[address] = true
				c.tasks.Go(func() { c.redialShard(ctx, address) })
			}
		}
	})
}

// shouldDial is true for a listed coordinator whose address sorts after this one's, so each pair has one link.
// Nobody dials a removed coordinator, so that one dials all, to hand over its device records.
func (c *Coordinator) shouldDial(address string) bool {
	listed := c.documents.Snapshot().Catalog.Coordinators
	return slices.Contains(listed, address) && (address > c.config.Address || !slices.Contains(listed, c.config.Address))
}

func (c *Coordinator) redialShard(ctx context.Context, address string) {
	backoff := wait.Backoff{Initial: shardRedialInterval, Maximum: shardRedialInterval, Jitter: 1, Entropy: c.config.Host}
	wait.Retry(ctx, backoff.DrawDelay, func(int) wait.Outcome {
		if _, isLinked := c.shardLinks.Load(address); isLinked || !c.shouldDial(address) {
			return wait.Failed
		}
		dialContext, cancel := context.WithTimeout(ctx, shardHeartbeatInterval)
		conn, err := c.config.Endpoint.DialServer(dialContext, address, identity.RoleCoordinator)
		cancel()
		if err == nil {
			c.serveConnection(ctx, conn, func() error { return c.serveShardLink(ctx, conn, nil) })
		}
		return wait.Failed
	})
}

// serveShardLink runs one link. subscription is the other side's, or nil if it has yet to arrive.
func (c *Coordinator) serveShardLink(ctx context.Context, conn *transport.Conn, subscription *wire.ShardSubscription) error {
	own := &wire.ShardSubscription{Address: c.config.Address, Versions: c.documents.Snapshot().Versions, IncludeStatuses: c.config.Observer != nil}
	err := conn.Send(own)
	if err == nil && subscription == nil {
		subscription, err = receiveFirst[*wire.ShardSubscription](conn)
	}
	if err != nil {
		return err
	}
	link := &shardLink{address: subscription.Address, outbox: outbox.New(conn, shardOutboxCapacity, conn.Send)}
	defer link.outbox.Close()
	link.devices = c.devices.addLink(link.address)
	defer c.devices.removeLink(link.devices)
	defer c.directory.removeShardLink(link)
	c.shardLinks.Store(link.address, link)
	defer func() {
		// A newer link has sent its rows once, and they stay valid.
		if c.shardLinks.CompareAndDelete(link.address, link) && c.config.Observer != nil {
			c.config.Observer.DropSource(link.address)
		}
	}()
	c.config.Logger.Info("linked to another coordinator", "address", link.address)

	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	group.Go(func() error { return c.receiveShardMessages(conn, link) })
	group.Go(func() error { return c.sendShardUpdates(ctx, conn, subscription.Versions) })
	group.Go(func() error { return c.sendDevicePages(ctx, conn, link.devices) })
	group.Go(func() error { return c.sendRecentContacts(ctx, conn) })
	if subscription.IncludeStatuses {
		group.Go(func() error {
			return c.streamStatuses(ctx, func(page *wire.StatusBatch) error { return conn.Send(page) })
		})
	}
	err = group.Wait()
	c.config.Logger.Info("the link to another coordinator ended", "address", link.address, "error", err)
	return err
}

func (c *Coordinator) sendShardUpdates(ctx context.Context, conn *transport.Conn, versions wire.Versions) error {
	sample := &shardSample{listings: map[identity.MemberID]wire.Listing{}}
	var lastSent time.Time
	for active := true; active; active = wait.Sleep(ctx, computeShardInterval(c.documents.Snapshot().Catalog)) {
		documents, _ := c.documents.Snapshot().TakeUpdate(&versions, metadata.AnySize)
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

func (c *Coordinator) receiveShardMessages(conn *transport.Conn, link *shardLink) error {
	for {
		message, err := receiveWithin(conn, shardSilenceTimeout)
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
	case *wire.Candidates:
		link.recentContacts.Store(&message.Contacts)
	case *wire.DevicePage:
		return c.applyDevicePage(link.devices, message)
	case *wire.DeliveryReport:
		c.routeDeliveries(message.Content, message.Deliveries, true)
	case *wire.SharedRecipients:
		c.unevenSwaps.addSharedRecipients(link, message)
	case *wire.RelayedIntroductions:
		if target := c.directory.findOutbox(message.Recipient, false); target != nil {
			target.Enqueue(&message.Introductions)
		}
	case *wire.Signal:
		if target := c.directory.findOutbox(message.Target, false); target != nil {
			target.EnqueueRelayed(message)
		}
	case *wire.StatusBatch:
		c.applyStatusBatch(link.address, message)
	case *wire.Document:
		return c.acceptDocument(message)
	case *wire.DocumentUpdate:
		return c.acceptUpdate(message)
	default:
		return fmt.Errorf("%w: unexpected %T from a coordinator", wire.ErrMalformed, message)
	}
	return nil
}
