// Package server assembles the process of an origin, a coordinator or both from an
// operator directory. A process learns the newest catalog from its own record and from
// the other servers before it listens, and follows both while it runs. While the
// operator's egress total allows it nothing, it keeps running with its ports closed.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"

	"pollen/internal/coordinator"
	"pollen/internal/operator"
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
	Budget        int64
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
	index    int
	// address is the entry in the catalog.
	address, listenAddress string
	stateDirectory         string
	lock                   io.Closer
}

// Process is one server. Its methods are safe for concurrent use.
type Process struct {
	config  Config
	roles   []*role // the origin first
	limiter *budget.Limiter
	account *egress.Account
	replica *catalogsync.Replica
	origin  atomic.Pointer[origin.Origin] // nil unless it listens
}

// Open locks the state directories and brings the catalog up to date. The caller must
// call Run, which releases everything when it returns.
func Open(ctx context.Context, config Config) (*Process, error) {
	directory := config.Directory
	p := &Process{config: config, limiter: budget.NewLimiter(coordinatorRate, config.Trace)}
	p.replica = &catalogsync.Replica{Catalogs: directory.Catalogs, LocalIndexes: map[identity.Role]int{}, Host: config.Host, Logger: config.Logger}
	if config.Origin != nil {
		p.replica.LocalIndexes[identity.RoleOrigin] = config.Origin.Index
		p.limiter = budget.NewLimiter(0, config.Trace) // The origin sets the rate.
	}
	if config.Coordinator != nil {
		p.replica.LocalIndexes[identity.RoleCoordinator] = config.Coordinator.Index
	}
	recordDirectories := directory.ListStateDirectories()
	if config.StateDirectory != "" {
		recordDirectories = append(recordDirectories, config.StateDirectory)
	}
	err := p.replica.CatchUp(ctx, directory.ServerKey(), recordDirectories)
	if err == nil && config.Origin != nil {
		err = p.addRole(identity.RoleOrigin, config.Origin.ListenAddress)
	}
	if err == nil && config.Coordinator != nil {
		err = p.addRole(identity.RoleCoordinator, config.Coordinator.ListenAddress)
	}
	if err != nil {
		return nil, errors.Join(err, p.unlockDirectories())
	}
	first := p.roles[0]
	p.limiter.ChargeBytes(p.replica.EstimateRoundBytes())
	p.account = egress.Open(ctx, egress.Config{
		Catalogs: directory.Catalogs, Limiter: p.limiter, Identity: first.identity, Index: first.index,
		StateDirectory: first.stateDirectory, PreparedDirectory: directory.IndexedStateDirectory(identity.RoleOrigin, 0), Host: config.Host,
	})
	return p, nil
}

func (p *Process) addRole(kind identity.Role, listenAddress string) (err error) {
	directory, index := p.config.Directory, p.replica.LocalIndexes[kind]
	listed := catalogsync.ListServers(directory.Catalog(), kind)
	if index < 0 || index >= len(listed) {
		return fmt.Errorf("--index is %d, but the %vs in %s are numbered 0 to %d", index, kind, operator.ConfigFileName, len(listed)-1)
	}
	added := &role{index: index, address: listed[index].Address, stateDirectory: p.config.StateDirectory}
	added.listenAddress = completeListenAddress(listenAddress, added.address)
	if added.stateDirectory == "" {
		added.stateDirectory = directory.IndexedStateDirectory(kind, index)
	} else if len(p.roles) > 0 {
		added.stateDirectory = filepath.Join(added.stateDirectory, kind.String())
	}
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
	for err == nil && p.waitUntilAllowed(ctx) {
		err = p.runRoles(ctx, observer)
	}
	if cause := context.Cause(ctx); errors.Is(cause, operator.ErrKeyRevoked) {
		err = errors.Join(err, cause)
	}
	stopAccount()
	stopLimiter()
	if err := p.account.Close(); err != nil {
		p.config.Logger.Warn("the stored egress count is not exact", "error", err)
	}
	return errors.Join(err, p.unlockDirectories())
}

// waitUntilAllowed returns true once the process may send, and false when ctx is done.
func (p *Process) waitUntilAllowed(ctx context.Context) bool {
	cause := p.account.Status().StopCause
	if cause == nil || ctx.Err() != nil {
		return ctx.Err() == nil
	}
	p.config.Logger.Error("this server has stopped sending", "cause", cause)
	for _, stopped := range p.roles {
		release, err := discardPackets(p.config.Host, stopped.listenAddress)
		if err != nil {
			p.config.Logger.Warn("the operating system still answers connection attempts", "address", stopped.listenAddress, "error", err)
		}
		defer release()
	}
	return p.waitForAccount(ctx, false)
}

// waitForAccount returns true once the account's state equals isStopped, and false when ctx is done.
func (p *Process) waitForAccount(ctx context.Context, isStopped bool) bool {
	for ctx.Err() == nil {
		changed := p.account.Changed()
		if hasCause := p.account.Status().StopCause != nil; hasCause == isStopped {
			return true
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return false
}
