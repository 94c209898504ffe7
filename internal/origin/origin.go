// Package origin is the server that holds the pack, and the only node that gives
// pieces without a swap.
//
// superseed.Seeder decides who gets which piece, and budget.Limiter when it may be
// sent. This package connects them to members, and follows the catalog: a new
// version, a revocation or a changed budget takes effect without a restart.
// Every piece is verified against the manifest before it is sent.
//
// A stored log of delivered pieces and released members
// saves a second copy after a restart. Losing it costs bytes, and never breaks the
// budget or stops the origin.
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/exchange/metadata"
	"pollen/internal/exchange/rendezvous"
	"pollen/internal/origin/budget"
	"pollen/internal/origin/egress"
	"pollen/internal/origin/liveseed"
	"pollen/internal/origin/loan"
	"pollen/internal/origin/superseed"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// firstMessageTimeout limits the wait for the message that opens a session.
	firstMessageTimeout = 10 * time.Second
	// versionRetryInterval is how long a member waits if its version is not the origin's.
	versionRetryInterval = 2 * time.Second
	// maxStandInClientCount bounds the members that meet at this origin while no coordinator answers.
	maxStandInClientCount = 1024
)

// Config configures an Origin.
type Config struct {
	// Directory is the operator directory. The caller runs its WatchCatalog.
	Directory Directory
	// Catalogs is the holder of Directory's catalogs.
	Catalogs *catalog.Holder
	// Address is this origin's entry in every catalog. It defaults to that of the origin at Index in the current one.
	Address string
	Index   int
	// ListenAddress defaults to the catalog's port on every interface, or to the
	// catalog's address if that is a loopback address.
	ListenAddress string
	// StateDirectory defaults to a subdirectory of Directory. The caller locks it.
	StateDirectory string
	// Budget, for all origins together, replaces the catalog's unless it is zero.
	Budget units.Budget
	// FindUsableShare, if not nil, returns how much of this origin's share in a catalog no other origin
	// may still be using. The caller calls ReapplyCatalog when that has risen.
	FindUsableShare func(*catalog.Catalog) float64
	// ComputeAssistOffset, if not nil, returns what must be added to Status.AssistBytes to get the bytes that count against
	// a catalog's assist limit. The caller calls ReapplyCatalog when that has changed.
	ComputeAssistOffset func(*catalog.Catalog) int64
	// RecordAssistBytes, if not nil, takes the Status.AssistBytes of the origin at address, for ComputeAssistOffset.
	RecordAssistBytes func(address string, byteCount int64)
	// IsResumed means that the process has been running. New then leaves it to CheckReady to report a budget that is too low.
	IsResumed bool
	// MaxSessions bounds the open pack sessions; zero means superseed.DefaultMaxSessions.
	MaxSessions int
	// Limiter is that of the whole process, and the caller runs it. With nil, the origin runs one of its own.
	Limiter *budget.Limiter
	// Loans, if not nil, takes the origin's rate in place of Limiter, and divides it between the origin and the coordinators.
	Loans *loan.Divider
	// Account limits Limiter to the operator's total. With nil there is no total.
	Account *egress.Account
	// DescribeServer, if not nil, returns what other servers are told about the process.
	DescribeServer func() wire.ServerStatus
	// ServeLog, if not nil, answers a transfer of the change log.
	ServeLog func(conn *transport.Conn, first wire.Message) error
	Host     host.Host
	Logger   *slog.Logger
}

// Origin serves the packs within one budget. It is safe for concurrent use.
type Origin struct {
	config   Config
	limiter  *budget.Limiter
	endpoint *transport.Endpoint
	logs     map[string]*deliveryLog // by pack name; only applyCatalog adds to it
	live     *liveseed.Seeder
	standIn  *rendezvous.Server
	counters counters
	patches  *PatchServer
	reapply  wait.Signal
	// catalogApplied is for followAssistCounts.
	catalogApplied wait.Signal
	// matchedBalances is by pack name, and only applyCatalog uses it.
	matchedBalances map[string]matchedBalance

	mutex         sync.Mutex
	connections   map[identity.MemberID][]*transport.Conn // oldest first
	distributions []*distribution
	catalogError  error // why the current pack is not served
}

// New checks config, opens the current pack and starts listening. The caller
// must call Run, which releases everything when it returns.
func New(config Config) (*Origin, error) {
	current := config.Directory.Catalog()
	if config.Address == "" {
		if config.Index < 0 || config.Index >= len(current.Origins) {
			return nil, fmt.Errorf("origin index %d is not one of the %d origins in pollen.toml", config.Index, len(current.Origins))
		}
		config.Address = current.Origins[config.Index].Address
	}
	config.ListenAddress = cmp.Or(config.ListenAddress, transport.DeriveListenAddress(config.Address))
	config.StateDirectory = cmp.Or(config.StateDirectory, config.Directory.IndexedStateDirectory(identity.RoleOrigin, config.Index))
	config.MaxSessions = cmp.Or(config.MaxSessions, superseed.DefaultMaxSessions)
	o := &Origin{config: config, logs: map[string]*deliveryLog{}, connections: make(map[identity.MemberID][]*transport.Conn), reapply: wait.NewSignal()}
	o.matchedBalances, o.catalogApplied = map[string]matchedBalance{}, wait.NewSignal()
	if err := config.checkRate(current); err != nil && !config.IsResumed && !config.isAwaitingPack(current) {
		return nil, err
	}
	o.patches = &PatchServer{Directory: config.Directory, BuildPatch: config.Directory.BuildPatch, ComputeRate: o.computeRate, Logger: config.Logger}
	o.standIn = rendezvous.NewServer(maxStandInClientCount, config.Directory.Catalog, config.Host.NewRandom())
	o.limiter = cmp.Or(config.Limiter, budget.NewLimiter(0, nil))
	self, err := config.Directory.LoadIdentity(identity.RoleOrigin)
	if err != nil {
		return nil, err
	}
	o.live = liveseed.New(liveseed.Config{
		OperatorKey: self.OperatorKey(), Limiter: o.limiter, Share: o.getShare, StateDirectory: config.StateDirectory,
		Catalog: config.Directory.Catalog(), Announce: o.announceDocument, FetchVersion: o.fetchStreamVersion, Host: config.Host, Logger: config.Logger,
	})
	_ = disk.MakeDirectories(config.Host.FS(), config.StateDirectory, 0o700) // The writes report a failure.
	o.catalogError = o.applyCatalog(current)                                 // The other packs and the live stream are served without a pack that fails.
	o.endpoint, err = transport.Listen(transport.Config{Identity: self, Host: config.Host, Address: config.ListenAddress, Meter: o.limiter})
	if err != nil {
		o.closePacks()
		return nil, err
	}
	return o, nil
}

// Endpoint returns the endpoint on which the origin listens.
func (o *Origin) Endpoint() *transport.Endpoint { return o.endpoint }

// Run serves members until ctx is done.
func (o *Origin) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if o.config.Limiter == nil {
		group.Go(func() error { o.limiter.Run(ctx); return nil })
	}
	group.Go(func() error { o.followCatalog(ctx); return nil })
	group.Go(func() error { o.followAssistCounts(ctx); return nil })
	group.Go(func() error { o.relayClaims(ctx); return nil })
	group.Go(func() error { return o.acceptConnections(ctx, group) })
	group.Go(func() error { return o.live.Run(ctx) })
	err, status := group.Wait(), o.Status()
	o.config.Logger.Info("origin stopped", "wire_bytes", status.WireBytes, "handshakes", status.HandshakeCount,
		"first_piece_bytes", status.GrantedBytes[superseed.GrantBootstrap], "first_copy_bytes", status.GrantedBytes[superseed.GrantSeeding],
		"rescue_bytes", status.GrantedBytes[superseed.GrantRescue], "assist_bytes", status.GrantedBytes[superseed.GrantAssist],
		"matched_rescue_bytes", status.GrantedBytes[superseed.GrantMatched])
	defer o.closePacks()
	return errors.Join(err, o.endpoint.Close())
}

func (o *Origin) announceDocument(ctx context.Context, document *wire.Document) error {
	return metadata.Announce(ctx, o.endpoint, o.config.Directory.Catalog().Coordinators, document)
}

func (o *Origin) fetchStreamVersion(ctx context.Context) (uint64, error) {
	return metadata.FetchStreamVersion(ctx, o.endpoint, o.config.Directory.Catalog().Coordinators)
}

func (o *Origin) acceptConnections(ctx context.Context, group *errgroup.Group) error {
	for {
		conn, err := o.endpoint.Accept(ctx)
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept a connection: %w", err)
		}
		o.counters.handshakeCount.Add(1)
		group.Go(func() error {
			if err := o.serveConnection(ctx, conn); err != nil && !errors.Is(err, io.EOF) {
				o.config.Logger.Debug("connection ended", "member", conn.Remote().Member, "error", err)
			}
			return nil
		})
	}
}

func (o *Origin) serveConnection(ctx context.Context, conn *transport.Conn) error {
	defer closeConnection(conn)
	defer context.AfterFunc(ctx, func() { closeConnection(conn) })()
	defer o.unregisterConnection(conn)
	if err := o.registerConnection(conn); err != nil {
		o.sendRevocation(conn)
		return err
	}
	first, err := receiveFirstMessage(conn)
	if err != nil {
		return err
	}
	if conn.IsUpdateOnly() && !o.isUpdateSession(first) {
		return conn.Send(&wire.PackRelease{RetryAfter: versionRetryInterval, LacksContent: true})
	}
	if offer, isExchange := first.(*wire.Document); isExchange {
		return catalogsync.Answer(conn, o.config.Catalogs, offer, o.describeServer)
	}
	if catalogsync.IsLogTransfer(first) && o.config.ServeLog != nil {
		return o.config.ServeLog(conn, first)
	}
	if _, isLease := first.(*wire.LeaseRequest); isLease && o.config.Account != nil {
		return o.config.Account.ServeLeases(conn, first)
	}
	if link, isLink := first.(*wire.LoanLink); isLink && o.config.Loans != nil {
		return o.config.Loans.ServeLink(conn, link)
	}
	if _, isRequest := first.(*wire.AssistCountsRequest); isRequest && conn.Remote().Role == identity.RoleOrigin {
		return o.serveAssistCounts(conn)
	}
	if claims, isRelay := first.(*wire.AssistClaims); isRelay && conn.Remote().Role == identity.RoleOrigin {
		return o.serveClaims(conn, claims)
	}
	if request, isRendezvous := first.(*wire.Rendezvous); isRendezvous {
		return o.standIn.Serve(ctx, conn, request)
	}
	if request, isPatch := first.(*wire.PatchRequest); isPatch {
		return o.patches.ServeRequest(conn, request)
	}
	if request, isSeed := first.(*wire.SeedRequest); isSeed {
		return o.serveSeed(conn, request)
	}
	if upload, isUpload := first.(*wire.PackUpload); isUpload {
		return o.serveUpload(conn, upload)
	}
	demand, isPack := first.(*wire.PackDemand)
	if !isPack {
		return o.live.Serve(conn, first)
	}
	switch current := o.findDistribution(demand.Content); {
	case conn.Remote().Role != identity.RoleMember:
		return fmt.Errorf("%w: %T from role %v opens no session", wire.ErrMalformed, first, conn.Remote().Role)
	case current == nil || !current.admitsMember(conn.Remote().Member):
		return conn.Send(&wire.PackRelease{RetryAfter: versionRetryInterval, LacksContent: true})
	default:
		return current.serveMember(conn, demand, o.endpoint.Identity())
	}
}

// describeServer first applies the rate, because another origin takes the answer as the confirmation of a lowered share.
func (o *Origin) describeServer() wire.ServerStatus {
	o.applyRate()
	if o.config.DescribeServer == nil {
		return wire.ServerStatus{}
	}
	return o.config.DescribeServer()
}

func receiveFirstMessage(conn *transport.Conn) (wire.Message, error) {
	timeout := time.AfterFunc(firstMessageTimeout, func() { closeConnection(conn) })
	defer timeout.Stop()
	return conn.Receive()
}

// closeConnection ends conn without blocking. Close returns no error.
func closeConnection(conn *transport.Conn) { _ = conn.Close() }
