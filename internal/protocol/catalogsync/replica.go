package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// catchUpTimeout is the most that a silent server delays a command or a start.
	catchUpTimeout = 2 * time.Second
	// pollTimeout allows for a server whose budget delays its answer.
	pollTimeout = 20 * time.Second
)

// Replica keeps the catalogs of one process synchronized with those of all servers.
// Its methods are safe for concurrent use.
type Replica struct {
	Catalogs *catalog.Holder
	// LocalIndexes has the index of each server that runs in this process. Those
	// share Catalogs, so they are not asked.
	LocalIndexes map[identity.Role]int
	Host         host.Host
	Logger       *slog.Logger

	mutex  sync.Mutex
	alerts []string
}

// exchangeResult has either status or err.
type exchangeResult struct {
	server Server
	status *wire.CatalogStatus
	err    error
}

// CatchUp accepts the catalogs that servers saved in stateDirectories, and then
// asks every server once, authenticated as self. It carries on without a damaged
// record or an unreachable server. It offers no catalog, because the operator
// may not yet have copied that catalog's pack to the servers.
func (r *Replica) CatchUp(ctx context.Context, self *identity.Identity, stateDirectories []string) error {
	for _, stateDirectory := range stateDirectories {
		if err := r.Catalogs.LoadRecord(r.Host.FS(), stateDirectory); err != nil {
			r.Logger.Warn("continuing without a server's saved catalog", "error", err)
		}
	}
	endpoint, err := transport.Listen(transport.Config{Identity: self, Host: r.Host})
	if err != nil {
		return fmt.Errorf("ask the servers for a newer catalog: %w", err)
	}
	r.askServers(ctx, endpoint, &wire.Document{Kind: wire.CatalogDocument}, catchUpTimeout)
	return errors.Join(ctx.Err(), endpoint.Close())
}

// Run saves each new catalog in stateDirectory, and asks the other servers
// periodically through endpoint, until ctx is done.
func (r *Replica) Run(ctx context.Context, endpoint *transport.Endpoint, stateDirectory string) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() { r.saveCatalogs(ctx, stateDirectory) })
	for {
		serverCount := len(r.LocalIndexes) + len(r.listRemoteServers())
		if !wait.Sleep(ctx, ComputeInterval(r.Catalogs.Current(), serverCount*(serverCount-1))) {
			return
		}
		results := r.askServers(ctx, endpoint, NewDocument(r.Catalogs.Current()), pollTimeout)
		if ctx.Err() == nil {
			r.updateAlerts(results)
		}
	}
}

// ListAlerts describes each other server that was unreachable or not ready when
// Run last asked it.
func (r *Replica) ListAlerts() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.alerts)
}

func (r *Replica) saveCatalogs(ctx context.Context, stateDirectory string) {
	r.Catalogs.Follow(ctx, time.Minute, func(*catalog.Catalog) error {
		err := r.Catalogs.SaveRecord(r.Host.FS(), stateDirectory)
		if err != nil {
			r.Logger.Error("cannot save the catalog", "error", err)
		}
		return err
	})
}

func (r *Replica) listRemoteServers() []Server {
	current := r.Catalogs.Current()
	var servers []Server
	addServer := func(role identity.Role, index int, address string) {
		if localIndex, hasRole := r.LocalIndexes[role]; !hasRole || index != localIndex {
			servers = append(servers, Server{role, address})
		}
	}
	for index, address := range current.Coordinators {
		addServer(identity.RoleCoordinator, index, address)
	}
	for index, origin := range current.Origins {
		addServer(identity.RoleOrigin, index, origin.Address)
	}
	return servers
}

func (r *Replica) askServers(ctx context.Context, endpoint *transport.Endpoint, offer *wire.Document, timeout time.Duration) []exchangeResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	servers := r.listRemoteServers()
	results := make([]exchangeResult, len(servers))
	var exchanges sync.WaitGroup
	for index, server := range servers {
		exchanges.Go(func() {
			status, err := Exchange(ctx, endpoint, server, offer, func(document *wire.Document) error {
				_, err := r.Catalogs.Accept(document.Data)
				return err
			})
			results[index] = exchangeResult{server, status, err}
		})
	}
	exchanges.Wait()
	return results
}

func (r *Replica) updateAlerts(results []exchangeResult) {
	var alerts []string
	for _, result := range results {
		if result.err != nil {
			r.Logger.Debug("no catalog exchange", "error", result.err)
			alerts = append(alerts, fmt.Sprintf("%v does not answer", result.server))
		} else if result.status.Problem != "" {
			alerts = append(alerts, fmt.Sprintf("%v is not ready: %s", result.server, result.status.Problem))
		}
	}
	previous := r.ListAlerts()
	for _, alert := range alerts {
		if !slices.Contains(previous, alert) {
			r.Logger.Warn("another server has a fault", "alert", alert)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.alerts = alerts
}
