// Package server assembles the process of an origin, a coordinator or both from an
// operator directory. A process takes the change log from its own copy, the
// other servers and the storage before it listens, and follows them while it runs. While the
// operator's egress total allows it nothing, it keeps running with its ports closed. So does an origin without a share of the budget.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/coordinator"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/origin"
	"pollen/internal/origin/budget"
	"pollen/internal/origin/egress"
	"pollen/internal/origin/loan"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/trace"
	"pollen/internal/transport"
)

// Config configures a Process. It needs Directory, Logger, and Origin or Coordinator or both.
type Config struct {
	Directory *operator.Directory
	// StateDirectory defaults to a subdirectory of Directory for each role. A coordinator
	// beside an origin uses its subdirectory "coordinator".
	StateDirectory string
	Origin         *OriginConfig
	Coordinator    *CoordinatorConfig
	// Trace may be nil.
	Trace  *trace.Recorder
	Host   host.Host
	Logger *slog.Logger
}

// OriginConfig configures a process's origin.
type OriginConfig struct {
	// Name is that of its entry. Without it, Index selects the entry at the first start, and stands for that name afterwards.
	Name  string
	Index int
	// ListenAddress and Budget are those of origin.Config.
	ListenAddress string
	Budget        units.Budget
}

// CoordinatorConfig configures a process's coordinator.
type CoordinatorConfig struct {
	// Name and Index are as in OriginConfig.
	Name  string
	Index int
	// ListenAddress has the default of origin.Config. Like the origin's, it may lack the port.
	ListenAddress string
	Match         match.Config
}

// role is the origin or the coordinator of a process.
type role struct {
	identity *identity.Identity
	// entry has no address while the catalog does not list its name. lastAddress holds the last one that it had.
	entry          atomic.Pointer[catalog.ServerEntry]
	lastAddress    atomic.Value
	listenAddress  string
	index          int
	stateDirectory string
	lock           io.Closer
	// storeMutex orders the writes of the nameRecord.
	storeMutex sync.Mutex
}

func (r *role) getName() string { return r.entry.Load().Name }

func (r *role) getAddress() string { return r.entry.Load().Address }

// getListenAddress takes what listenAddress lacks from the address in the catalog. It returns "" if the role has never had one.
func (r *role) getListenAddress() string {
	listedAddress, _ := r.lastAddress.Load().(string)
	if _, _, err := net.SplitHostPort(r.listenAddress); err == nil || listedAddress == "" {
		return r.listenAddress
	} else if r.listenAddress == "" {
		return transport.DeriveListenAddress(listedAddress)
	}
	_, port, _ := net.SplitHostPort(listedAddress) // The configuration was validated.
	return net.JoinHostPort(strings.Trim(r.listenAddress, "[]"), port)
}

// Process is one server. Its methods are safe for concurrent use.
type Process struct {
	config              Config
	id                  uint64
	roles               []*role // the origin first
	limiter             *budget.Limiter
	loans               *loan.Divider // sets the rate of limiter
	account             *egress.Account
	replica             *catalogsync.Replica
	origin              atomic.Pointer[origin.Origin]      // nil unless it listens
	coordinatorEndpoint atomic.Pointer[transport.Endpoint] // the same
	confirmations       confirmations
	assistCounts        assistCounts
	entryChanged        wait.Signal // for maintainShare
	// restartRoles, once it is set, ends the current call of runUntilMoved.
	restartRoles atomic.Pointer[context.CancelFunc]
	// isResumed is set once the process has been stopped. Run and superviseOrigin use it in turn.
	isResumed bool
	// discardingListeners is owned by Run.
	discardingListeners []net.Listener
	// lastEntryCheck is owned by checkOwnEntry.
	lastEntryCheck time.Time
	// bucketChain is the chain that was last read from the bucket. Open and then pollBucket own it.
	bucketChain *changelog.Chain
	// mirrorError is why the copies of the packs in buckets are not complete.
	mirrorError atomic.Pointer[error]
	// originRestarted is for coordinator.Config.OriginRestarts.
	originRestarted wait.Signal
	// originProcessIDs has the last wire.ServerStatus.ProcessID of each other origin, by address.
	originProcessIDs sync.Map
	// registrations is nil without a coordinator.
	registrations *coordinator.RegistrationLog
}

// Open locks the state directories and brings the catalog up to date. The caller must
// call Run, which releases everything when it returns.
func Open(ctx context.Context, config Config) (*Process, error) {
	directory := config.Directory
	p := &Process{
		config: config, id: rand.Uint64(), entryChanged: wait.NewSignal(),
		originRestarted: wait.NewSignal(), limiter: budget.NewLimiter(0, config.Trace),
	}
	p.replica = &catalogsync.Replica{Catalogs: directory.Catalogs, Log: directory.Log, ApplyLog: directory.ApplyLog, Host: config.Host, Logger: config.Logger}
	configured := directory.Catalog()
	recordDirectories := directory.ListStateDirectories()
	if config.StateDirectory != "" {
		recordDirectories, directory.MirrorParent = append(recordDirectories, config.StateDirectory), config.StateDirectory
	}
	sentBytes, err := p.catchUp(ctx, recordDirectories)
	configured = cmp.Or(configured, directory.Catalog())
	if err == nil && config.Origin != nil {
		err = p.addRole(configured, identity.RoleOrigin, config.Origin.Name, config.Origin.Index, config.Origin.ListenAddress)
	}
	if err == nil && config.Coordinator != nil {
		err = p.addRole(configured, identity.RoleCoordinator, config.Coordinator.Name, config.Coordinator.Index, config.Coordinator.ListenAddress)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil { // A process that will not serve must not claim the first start.
		return nil, errors.Join(err, p.unlockDirectories())
	}
	p.openRegistrations()
	first := p.roles[0]
	p.replica.StateDirectory = first.stateDirectory
	p.limiter.ChargeBytes(sentBytes)
	accountConfig := egress.Config{
		Catalogs: directory.Catalogs, Limiter: p.limiter, Identity: first.identity, Address: first.getAddress(),
		GetCoordinatorAddress: p.getCoordinatorAddress, StateDirectory: first.stateDirectory,
		PreparedDirectory: directory.IndexedStateDirectory(identity.RoleOrigin, 0), OperatorDirectory: directory.Path, Host: config.Host,
	}
	if config.Origin != nil {
		accountConfig.Budget = config.Origin.Budget
	}
	p.loans = loan.NewDivider(loan.Config{
		Catalogs: directory.Catalogs, Limiter: p.limiter, Host: config.Host, HasCoordinator: config.Coordinator != nil,
		GetOriginAddress: p.getOriginAddress, GetCoordinatorAddress: p.getCoordinatorAddress,
		ComputeBudget: func(current *catalog.Catalog) int64 {
			return cmp.Or(int64(accountConfig.Budget.Rate(current.TotalPackSize())), current.Budget)
		},
	})
	p.account = egress.Open(ctx, accountConfig)
	p.assistCounts.byteCounts = p.loadAssistCounts()
	p.recordPolledCounts()
	if config.Origin != nil {
		p.confirmations.sequences = loadRecord[map[string]uint64](config.Host.FS(), p.getConfirmationsPath())
		p.requestConfirmations(ctx, shortConfirmationTimeout)
	}
	return p, nil
}

func (p *Process) addRole(configured *catalog.Catalog, kind identity.Role, name string, index int, listenAddress string) (err error) {
	directory := p.config.Directory
	added := &role{index: index, listenAddress: listenAddress, stateDirectory: p.config.StateDirectory}
	if added.stateDirectory != "" && len(p.roles) > 0 {
		added.stateDirectory = filepath.Join(added.stateDirectory, kind.String())
	}
	if added.identity, err = directory.LoadIdentity(kind); err != nil {
		return err
	}
	// Only serve has the dashboard, so it also starts after its origin has been removed.
	isOptional := kind == identity.RoleOrigin && p.config.Coordinator != nil && name == ""
	switch err := p.resolveEntry(added, configured, name); {
	case isOptional && errors.Is(err, errEntryInUse):
		added.entry.Store(&catalog.ServerEntry{})
		fallthrough
	case isOptional && errors.Is(err, errNotListed):
		p.config.Logger.Warn("only the coordinator starts", "cause", err)
	case err != nil:
		return err
	}
	added.lastAddress.Store(added.getAddress())
	if err := directory.CheckKey(added.identity); err != nil {
		return err
	}
	if added.lock, err = disk.LockDirectoryIfWritable(p.config.Host.FS(), added.stateDirectory); err != nil {
		return fmt.Errorf("lock the %v's state directory: %w", kind, err)
	}
	p.roles = append(p.roles, added)
	p.replica.LocalServers = append(p.replica.LocalServers, catalogsync.Server{Role: kind, Address: added.getAddress()})
	return nil
}

func (p *Process) unlockDirectories() (err error) {
	for _, locked := range p.roles {
		err = errors.Join(err, locked.lock.Close())
	}
	return err
}

// getOriginAddress returns "" if the process has no listed origin.
func (p *Process) getOriginAddress() string {
	if p.config.Origin == nil {
		return ""
	}
	return p.roles[0].getAddress()
}

// getCoordinatorAddress returns "" if the process has no coordinator.
func (p *Process) getCoordinatorAddress() string {
	if p.config.Coordinator == nil {
		return ""
	}
	return p.roles[len(p.roles)-1].getAddress()
}

// CoordinatorStateDirectory returns the state directory of the process's coordinator, which must exist.
func (p *Process) CoordinatorStateDirectory() string { return p.roles[len(p.roles)-1].stateDirectory }

// AdoptEgressCount is egress.Account.AdoptCount.
func (p *Process) AdoptEgressCount(byteCount int64) { p.account.AdoptCount(byteCount) }

// Run serves until ctx is done, a role fails or its key is revoked. observer, unless it is nil, receives the
// member reports of every coordinator.
func (p *Process) Run(ctx context.Context, observer coordinator.Observer) (err error) {
	// The limiter and the account outlive the roles, whose last packets they count.
	stopLimiter := wait.StartTask(context.WithoutCancel(ctx), p.limiter.Run)
	stopAccount := wait.StartTask(context.WithoutCancel(ctx), p.account.Run)
	defer wait.StartTask(ctx, func(ctx context.Context) { p.config.Directory.WatchCatalog(ctx, p.config.Logger) })()
	defer wait.StartTask(context.WithoutCancel(ctx), p.loans.Run)()
	defer wait.StartTask(ctx, p.replica.KeepSaved)()
	defer wait.StartTask(ctx, p.releaseKeys)()
	defer wait.StartTask(ctx, p.logRefusals)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer p.startFollowing(ctx, func(current *catalog.Catalog) {
		p.followEntries(current)
		p.loans.ApplyCatalog()
		for _, served := range p.roles {
			if err := p.config.Directory.CheckKey(served.identity); err != nil {
				cancel(err)
			}
		}
	})()
	stopShare, stopMirrors := func() {}, func() {}
	if p.config.Origin != nil {
		stopShare, stopMirrors = wait.StartTask(ctx, p.maintainShare), wait.StartTask(ctx, p.maintainMirrors)
	}
	stopPolling := wait.StartTask(ctx, p.pollBucket)
	stopCounts := wait.StartTask(ctx, func(ctx context.Context) { cancel(p.followOtherServers(ctx)) })
	for ; err == nil && ctx.Err() == nil; p.isResumed = true {
		err = p.runUntilMoved(ctx, observer)
	}
	p.closeDiscardingListeners()
	stopShare()
	stopMirrors()
	stopCounts()
	stopPolling()
	if cause := context.Cause(ctx); errors.Is(cause, operator.ErrKeyRevoked) || errors.Is(cause, errEntryInUse) {
		err = errors.Join(err, cause)
	}
	p.closeRegistrations()
	stopAccount()
	stopLimiter()
	if err := p.account.Close(); err != nil {
		p.config.Logger.Warn("the stored egress count is not exact", "error", err)
	}
	return errors.Join(err, p.unlockDirectories())
}
