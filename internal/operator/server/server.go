// Package server assembles the process of an origin, a coordinator or both from an
// operator directory. A process learns the newest catalog from its own record and from
// the other servers before it listens, and follows both while it runs. While the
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
	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/egress"
	"pollen/internal/origin"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/transport"
)

// coordinatorRate, in bytes per second, limits a coordinator that shares no origin's budget.
const coordinatorRate = 125e6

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

// OriginConfig has the fields of the same names in origin.Config.
type OriginConfig struct {
	Index         int
	ListenAddress string
	Budget        config.Budget
}

// CoordinatorConfig configures a process's coordinator.
type CoordinatorConfig struct {
	// Index is this coordinator's position in the catalog's list.
	Index int
	// ListenAddress has the default of origin.Config. Like the origin's, it may lack the port.
	ListenAddress string
	Match         match.Config
}

// role is the origin or the coordinator of a process.
type role struct {
	identity *identity.Identity
	// address is the entry in the catalog, by which the role finds itself in every later one.
	address        atomic.Pointer[string]
	listenAddress  string
	index          int
	stateDirectory string
	lock           io.Closer
}

func (r *role) getAddress() string { return *r.address.Load() }

// Process is one server. Its methods are safe for concurrent use.
type Process struct {
	config        Config
	id            uint64
	roles         []*role // the origin first
	limiter       *budget.Limiter
	account       *egress.Account
	replica       *catalogsync.Replica
	origin        atomic.Pointer[origin.Origin] // nil unless it listens
	confirmations confirmations
	assistCounts  assistCounts
	renamed       wait.Signal // for maintainShare
	// claimMutex orders the calls of checkRename and handleAddressClaim, and yieldedAddress is the last address that the latter has given up.
	claimMutex     sync.Mutex
	yieldedAddress atomic.Value
	// isResumed is set once the process has been stopped. Run and superviseOrigin use it in turn.
	isResumed bool
	// addressMutex serializes the writes of an addressRecord.
	addressMutex sync.Mutex
	// lastEntryCheck is owned by checkOwnEntry.
	lastEntryCheck time.Time
	// assumedRename is set only by Open.
	assumedRename assumedRename
	// originRestarted is for coordinator.Config.OriginRestarts.
	originRestarted wait.Signal
}

// Open locks the state directories and brings the catalog up to date. The caller must
// call Run, which releases everything when it returns.
func Open(ctx context.Context, config Config) (*Process, error) {
	directory := config.Directory
	p := &Process{
		config: config, id: rand.Uint64(), renamed: wait.NewSignal(), originRestarted: wait.NewSignal(), limiter: budget.NewLimiter(coordinatorRate, config.Trace),
	}
	p.replica = &catalogsync.Replica{Catalogs: directory.Catalogs, Host: config.Host, Logger: config.Logger}
	configured := directory.Catalog()
	recordDirectories := directory.ListStateDirectories()
	if config.StateDirectory != "" {
		recordDirectories = append(recordDirectories, config.StateDirectory)
	}
	err := p.replica.CatchUp(ctx, directory.ServerKey(), recordDirectories)
	if err == nil && config.Origin != nil {
		p.limiter = budget.NewLimiter(0, config.Trace) // The origin sets the rate.
		err = p.addRole(configured, identity.RoleOrigin, config.Origin.Index, config.Origin.ListenAddress)
	}
	if err == nil && config.Coordinator != nil {
		err = p.addRole(configured, identity.RoleCoordinator, config.Coordinator.Index, config.Coordinator.ListenAddress)
	}
	if err != nil {
		return nil, errors.Join(err, p.unlockDirectories())
	}
	first := p.roles[0]
	p.limiter.ChargeBytes(p.replica.EstimateRoundBytes())
	accountConfig := egress.Config{
		Catalogs: directory.Catalogs, Limiter: p.limiter, Identity: first.identity, Address: first.getAddress(),
		CoordinatorAddress: p.getCoordinatorAddress(), StateDirectory: first.stateDirectory,
		PreparedDirectory: directory.IndexedStateDirectory(identity.RoleOrigin, 0), Host: config.Host,
	}
	if config.Origin != nil {
		accountConfig.Budget = config.Origin.Budget
	}
	p.account = egress.Open(ctx, accountConfig)
	p.assistCounts.byteCounts = loadRecord[map[string]int64](config.Host.FS(), p.getAssistCountsPath())
	p.recordPolledCounts()
	if config.Origin != nil {
		p.confirmations.sequences = p.loadConfirmations()
		p.requestConfirmations(ctx, shortConfirmationTimeout)
	}
	return p, nil
}

func (p *Process) addRole(configured *catalog.Catalog, kind identity.Role, index int, listenAddress string) (err error) {
	directory := p.config.Directory
	added := &role{index: index, stateDirectory: p.config.StateDirectory}
	if added.stateDirectory == "" {
		added.stateDirectory = p.findStateDirectory(kind, index, findListedAddress(configured, kind, index))
	} else if len(p.roles) > 0 {
		added.stateDirectory = filepath.Join(added.stateDirectory, kind.String())
	}
	address, err := p.selectAddress(configured, kind, index, added.stateDirectory)
	if err != nil {
		return err
	}
	added.address.Store(&address)
	added.listenAddress = completeListenAddress(listenAddress, address)
	if added.identity, err = directory.LoadIdentity(kind); err != nil {
		return err
	}
	if err := directory.CheckKey(added.identity); err != nil {
		return err
	}
	if added.lock, err = disk.LockDirectoryIfWritable(p.config.Host.FS(), added.stateDirectory); err != nil {
		return fmt.Errorf("lock the %v's state directory: %w", kind, err)
	}
	p.roles = append(p.roles, added)
	p.replica.LocalServers = append(p.replica.LocalServers, catalogsync.Server{Role: kind, Address: address})
	return nil
}

// completeListenAddress takes what listenAddress lacks from the address in the catalog.
func completeListenAddress(listenAddress, listedAddress string) string {
	if _, _, err := net.SplitHostPort(listenAddress); err == nil || listenAddress == "" {
		return cmp.Or(listenAddress, transport.DeriveListenAddress(listedAddress))
	}
	_, port, _ := net.SplitHostPort(listedAddress) // The configuration was validated.
	return net.JoinHostPort(strings.Trim(listenAddress, "[]"), port)
}

func (p *Process) unlockDirectories() (err error) {
	for _, locked := range p.roles {
		err = errors.Join(err, locked.lock.Close())
	}
	return err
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
	defer wait.StartTask(ctx, func(ctx context.Context) { p.replica.SaveCatalogs(ctx, p.roles[0].stateDirectory) })()
	defer wait.StartTask(ctx, p.releaseKeys)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer p.startFollowing(ctx, func(*catalog.Catalog) {
		for _, served := range p.roles {
			if err := p.config.Directory.CheckKey(served.identity); err != nil {
				cancel(err)
			}
		}
	})()
	stopShare, stopRenameCheck := func() {}, func() {}
	if p.config.Origin != nil {
		stopShare = wait.StartTask(ctx, p.maintainShare)
		stopRenameCheck = wait.StartTask(ctx, p.verifyRename)
	}
	stopCounts := wait.StartTask(ctx, func(ctx context.Context) { cancel(p.followOtherServers(ctx)) })
	for ; err == nil && p.waitUntilAllowed(ctx); p.isResumed = true {
		err = p.runRoles(ctx, observer)
	}
	stopShare()
	stopRenameCheck()
	stopCounts()
	if cause := context.Cause(ctx); errors.Is(cause, operator.ErrKeyRevoked) || errors.Is(cause, errWrongEntry) {
		err = errors.Join(err, cause)
	}
	stopAccount()
	stopLimiter()
	if err := p.account.Close(); err != nil {
		p.config.Logger.Warn("the stored egress count is not exact", "error", err)
	}
	return errors.Join(err, p.unlockDirectories())
}
