// Package coordinator introduces members to each other.
//
// Introductions use soft state only: the members that are connected to this
// coordinator, and a sample of the members of every other, which joins the shards
// into one swarm. There are no bitmaps, so a restarted coordinator is useful as soon
// as members reconnect. A member is introduced only while its session is open and
// its last report accepts partners. A lost or wrong introduction costs time only.
//
// Three coordinators also keep, on disk, each member's newest process and
// last ledger position. From them a member learns that it has lost ledger records,
// or that another device has taken over its invitation.
package coordinator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/host"
	"pollen/internal/platform/keyedlimit"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// firstMessageTimeout limits the wait for the message that opens a session.
	firstMessageTimeout = 30 * time.Second
)

// Config holds the dependencies of a Coordinator.
type Config struct {
	Endpoint *transport.Endpoint
	// Address is this coordinator's entry in the catalog.
	Address string
	// OperatorKey verifies the documents that other nodes deliver.
	OperatorKey ed25519.PublicKey
	// Catalogs supplies the catalog, and receives those of other nodes. It must not be empty.
	Catalogs *catalog.Holder
	// RefreshCatalog, if not nil, updates Catalogs before a member is answered.
	RefreshCatalog func()
	// CheckCaughtUp, if not nil, returns an error while no member may be answered.
	CheckCaughtUp func() error
	// DescribeServer, if not nil, returns what other servers are told about the process.
	DescribeServer func() wire.ServerStatus
	// ServeLog, if not nil, answers a transfer of the change log.
	ServeLog func(conn *transport.Conn, first wire.Message) error
	// ServeLoans, if not nil, takes the connection of an origin that has sent offer.
	ServeLoans func(ctx context.Context, conn *transport.Conn, offer *wire.LoanLink) error
	// ServePatch, if not nil, answers a member that has lost every origin.
	ServePatch func(conn *transport.Conn, request *wire.PatchRequest) error
	// ListPredecessors, if not nil, gives wire.RegisterResponse.Predecessors.
	ListPredecessors func(identity.MemberID) []identity.MemberID
	// IsCutOff, if not nil, gives wire.CatalogStatus.IsCutOff.
	IsCutOff func() bool
	// HasRemoteOrigin, if not nil, reports whether the first origin is in another process. AskFirstOrigin then
	// exchanges catalogs with it, which updates Catalogs and the result of IsCutOff.
	HasRemoteOrigin func() bool
	AskFirstOrigin  func(context.Context)
	// OriginRestarts may be nil. Each value sends wire.OriginRestart to every member.
	OriginRestarts <-chan struct{}
	// StateDirectory exists and belongs to this coordinator alone; "" keeps nothing.
	StateDirectory string
	// Registrations may be nil.
	Registrations *RegistrationLog
	// RecordCurrent, if not nil, receives each wire.Document.StorageSequence of a command, with the Host.LocalTime of its arrival.
	RecordCurrent func(checkTime time.Duration, sequence uint64)
	// Match is the matching policy for packs.
	Match match.Config
	// Observer, if not nil, receives the member reports of every coordinator.
	Observer Observer
	Host     host.Host
	Logger   *slog.Logger
}

// Coordinator serves one shard of the members.
type Coordinator struct {
	config      Config
	documents   *metadata.Cache
	sentinels   sentinels
	sources     *documentSources
	directory   *directory
	unevenSwaps *unevenSwaps
	devices     *deviceTable
	updates     updateTable
	uptime      uptime
	originCheck originCheck
	// memberMessages outlives the sessions, so that registering again gains a member nothing.
	memberMessages *keyedlimit.Limiter[identity.MemberID]
	tasks          sync.WaitGroup
	// shardLinks has the *shardLink of each other coordinator, by address.
	shardLinks sync.Map
	// nextAmendmentTime is a Host.LocalTime.
	nextAmendmentTime atomic.Int64
}

// New returns a Coordinator that serves once Run is called.
func New(config Config) *Coordinator {
	return &Coordinator{
		config: config, documents: metadata.NewCache(config.OperatorKey), directory: newDirectory(config.Match, config.Host.NewRandom()),
		devices: newDeviceTable(), unevenSwaps: newUnevenSwaps(presence.Day(config.Host.DayLength()), config.Host.NewRandom()),
		originCheck:    originCheck{changed: wait.NewSignal()},
		sources:        &documentSources{random: config.Host.NewRandom()},
		memberMessages: keyedlimit.New[identity.MemberID](memberMessagesPerSecond, memberMessageBurst),
	}
}

// Run serves until ctx is cancelled or the endpoint fails. It closes every
// connection before it returns.
func (c *Coordinator) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer c.tasks.Wait()
	defer cancel()
	_ = c.offerCatalog() // The first is never deferred.
	c.devices.setCoordinators(c.documents.Snapshot().Catalog.Coordinators, c.config.Address)
	if c.config.StateDirectory != "" {
		c.persistDevices(ctx)
	}
	c.tasks.Go(func() { c.followCatalog(ctx) })
	c.tasks.Go(func() { c.uptime.followClock(ctx, c.config.Host) })
	c.tasks.Go(func() { c.broadcastDocuments(ctx) })
	c.tasks.Go(func() { c.checkFirstOrigin(ctx) })
	c.tasks.Go(func() { c.introduceDonors(ctx) })
	c.tasks.Go(func() { c.broadcastOriginRestarts(ctx) })
	c.tasks.Go(func() { c.maintainShardLinks(ctx) })
	if c.config.Observer != nil {
		c.tasks.Go(func() { c.feedObserver(ctx) })
	}
	for {
		conn, err := c.config.Endpoint.Accept(ctx)
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept a coordinator connection: %w", err)
		}
		if conn.Remote().Role == identity.RoleMember {
			c.tasks.Go(func() { c.serveMember(ctx, conn) })
		} else {
			c.tasks.Go(func() { c.serveConnection(ctx, conn, func() error { return c.serveInbound(ctx, conn) }) })
		}
	}
}

func (c *Coordinator) serveConnection(ctx context.Context, conn *transport.Conn, serve func() error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	c.logProtocolError(conn, serve())
}

func (c *Coordinator) logProtocolError(conn *transport.Conn, err error) {
	if errors.Is(err, wire.ErrMalformed) {
		c.config.Logger.Warn("closed a connection that broke the protocol",
			"address", conn.RemoteAddress(), "member", conn.Remote().Member, "error", err)
	}
}

// serveInbound serves another server, whose first message states its purpose.
func (c *Coordinator) serveInbound(ctx context.Context, conn *transport.Conn) error {
	first, err := receiveWithin(conn, firstMessageTimeout)
	if err != nil {
		return err
	}
	if catalogsync.IsLogTransfer(first) && c.config.ServeLog != nil {
		return c.config.ServeLog(conn, first)
	}
	switch first := first.(type) {
	case *wire.Document:
		return c.answerDocument(conn, first)
	case *wire.LoanLink:
		if c.config.ServeLoans != nil {
			return c.config.ServeLoans(ctx, conn, first)
		}
	case *wire.ShardSubscription:
		if conn.Remote().Role == identity.RoleCoordinator {
			return c.serveShardLink(ctx, conn, first)
		}
	}
	return fmt.Errorf("%w: %T from role %v opens no session", wire.ErrMalformed, first, conn.Remote().Role)
}

// answerDocument accepts one document from a server and confirms it.
func (c *Coordinator) answerDocument(conn *transport.Conn, document *wire.Document) error {
	if document.Kind != wire.StreamDocument {
		if document.StorageSequence != 0 && conn.Remote().Role != identity.RoleFeed && c.config.RecordCurrent != nil {
			c.config.RecordCurrent(c.config.Host.LocalTime(), document.StorageSequence)
		}
		return catalogsync.Answer(conn, c.config.Catalogs, document, c.config.DescribeServer)
	}
	if len(document.Data) > 0 { // An empty one only asks for the version.
		if err := c.documents.Accept(document); err != nil {
			return err
		}
	}
	return conn.Send(&wire.RegisterResponse{Versions: c.documents.Snapshot().Versions})
}

func (c *Coordinator) broadcastOriginRestarts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.config.OriginRestarts:
		}
		for _, session := range c.directory.listSessions() {
			session.outbox.EnqueueRelayed(&wire.OriginRestart{})
		}
	}
}

// receiveWithin returns the next message, or an error after timeout.
func receiveWithin(conn *transport.Conn, timeout time.Duration) (wire.Message, error) {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	return conn.Receive()
}

// receiveFirst returns the message that opens a session, which must be an M.
func receiveFirst[M wire.Message](conn *transport.Conn) (M, error) {
	message, err := receiveWithin(conn, firstMessageTimeout)
	expected, matches := message.(M)
	if err == nil && !matches {
		err = fmt.Errorf("%w: the first message is %T, expected %T", wire.ErrMalformed, message, expected)
	}
	return expected, err
}
