package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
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

// Replica keeps the catalogs and the change log of one process synchronized with those of all servers.
// Its methods are safe for concurrent use.
type Replica struct {
	Catalogs *catalog.Holder
	// Log may be nil outside a server. ApplyLog, unless it is nil, is called after a branch may have been added to it.
	Log      *changelog.Copy
	ApplyLog func() error
	// StateDirectory is where a server saves both. It is set before the server listens.
	StateDirectory string
	// LocalServers run in this process. They share Catalogs, so they are not asked. During
	// a call only RenameLocalServer may change it.
	LocalServers []Server
	// HasReadStorage is set in a command whose Catalogs has the newest entry of the log's storage. It then tells the servers that.
	HasReadStorage bool
	// CatchUpTimeout, unless it is zero, replaces the default wait of CatchUp for a silent server.
	CatchUpTimeout time.Duration
	Host           host.Host
	Logger         *slog.Logger

	mutex   sync.Mutex
	results map[Server]Result
	// arrivingHeads has the heads of the branches that are being received.
	arrivingHeads []changelog.Stamp

	acknowledgementBytes atomic.Int64
	currency             currency

	saveMutex sync.Mutex
	saved     savedState
}

// Result is the outcome of an exchange with one server.
type Result struct {
	Server Server
	// IsAsked is false before the first exchange, and while PollServers does not run after it.
	IsAsked bool
	// Status is nil unless the server has answered.
	Status *wire.ServerStatus
	// Err is why the server has not answered, or has not confirmed what it was given.
	Err error
	// SentBytes is that of the last answer.
	SentBytes int64
	// Clock is the zero value unless Status states a time.
	Clock ClockCheck
}

// DescribeFault returns "" for a server that is ready.
func (r Result) DescribeFault() string {
	switch {
	case !r.IsAsked:
		return ""
	case r.Status == nil:
		return fmt.Sprintf("%v does not answer", r.Server)
	case r.Status.Problem != "":
		return fmt.Sprintf("%v is not ready: %s", r.Server, r.Status.Problem)
	default:
		return ""
	}
}

// CatchUp takes what servers saved in stateDirectories, and then what every server has, authenticated
// as self. It carries on without a damaged record or an unreachable server.
func (r *Replica) CatchUp(ctx context.Context, self *identity.Identity, stateDirectories []string) error {
	for _, stateDirectory := range stateDirectories {
		if err := r.loadState(stateDirectory); err != nil {
			r.Logger.Warn("continuing without what a server has saved", "error", err)
		}
	}
	return r.runWithEndpoint(ctx, self, func(endpoint *transport.Endpoint) {
		// An answer may list further servers.
		for servers := r.listRemoteServers(); len(servers) > 0 && ctx.Err() == nil; {
			runInParallel(servers, func(server Server) {
				r.askServer(ctx, endpoint, server, &wire.Document{}, cmp.Or(r.CatchUpTimeout, catchUpTimeout))
			})
			r.pullNewBranches(ctx, endpoint)
			servers = nil
			for _, result := range r.ListResults() {
				if !result.IsAsked {
					servers = append(servers, result.Server)
				}
			}
		}
	})
}

func (r *Replica) runWithEndpoint(ctx context.Context, self *identity.Identity, run func(*transport.Endpoint)) error {
	endpoint, err := transport.Listen(transport.Config{Identity: self, Host: r.Host})
	if err != nil {
		return fmt.Errorf("exchange catalogs with the servers: %w", err)
	}
	RefuseRevokedKeys(endpoint, r.Catalogs.List()...)
	run(endpoint)
	return errors.Join(ctx.Err(), endpoint.Close())
}

// PollServers asks the other servers periodically through endpoint, until ctx is done.
func (r *Replica) PollServers(ctx context.Context, endpoint *transport.Endpoint) {
	r.expireResults() // Those of CatchUp include the servers that were still starting.
	defer r.expireResults()
	defer wait.StartTask(ctx, func(ctx context.Context) { r.forwardReleasedKeys(ctx, endpoint) })()
	defer wait.StartTask(ctx, func(ctx context.Context) { r.forwardLog(ctx, endpoint) })()
	loggedFaults := map[Server]string{}
	for {
		serverCount := len(r.LocalServers) + len(r.listRemoteServers())
		if !r.waitForPoll(ctx, ComputeInterval(r.Catalogs.Current(), serverCount*(serverCount-1))) {
			return
		}
		r.askServers(ctx, endpoint, NewDocument(r.Catalogs.Current()), pollTimeout)
		r.pullNewBranches(ctx, endpoint)
		for _, result := range r.ListResults() {
			fault := result.DescribeFault()
			if fault != "" && fault != loggedFaults[result.Server] && ctx.Err() == nil {
				r.Logger.Warn("another server has a fault", "alert", fault)
			}
			loggedFaults[result.Server] = fault
		}
	}
}

// forwardReleasedKeys offers each new key to the other servers, which would otherwise get it with their next poll.
func (r *Replica) forwardReleasedKeys(ctx context.Context, endpoint *transport.Endpoint) {
	forwardedCount := 0
	r.Catalogs.Follow(ctx, 0, func(*catalog.Catalog) error {
		if count := r.Catalogs.ReleasedKeys().Len(); count > forwardedCount {
			forwardedCount = count
			r.askServers(ctx, endpoint, NewKeysDocument(r.Catalogs), pollTimeout)
		}
		return nil
	})
}

// ListResults returns the last outcome for each server in another process.
func (r *Replica) ListResults() (results []Result) {
	servers := r.listRemoteServers()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, server := range servers {
		results = append(results, cmp.Or(r.results[server], Result{Server: server}))
	}
	return results
}

func (r *Replica) recordResult(server Server, status *wire.ServerStatus, roundTrip time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := Result{server, true, status, err, r.results[server].SentBytes, r.compareClock(status, roundTrip)}
	if status != nil {
		result.SentBytes = status.SentBytes
	}
	if r.results == nil {
		r.results = map[Server]Result{}
	}
	r.results[server] = result
}

func (r *Replica) expireResults() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for server, result := range r.results {
		r.results[server] = Result{Server: server, SentBytes: result.SentBytes}
	}
}

// EstimateRoundBytes returns about what CatchUp has sent.
func (r *Replica) EstimateRoundBytes() int {
	byteCount := int(r.acknowledgementBytes.Load())
	for _, result := range r.ListResults() {
		if byteCount += dialBytes; result.Status != nil {
			byteCount += exchangeBytes
		}
	}
	return byteCount
}

// FindFirstOriginAccount returns the ID of the first origin's egress account, or "" if it has not answered.
func (r *Replica) FindFirstOriginAccount() string {
	for _, result := range r.ListResults() {
		if result.Status != nil && result.Server == ListServers(r.Catalogs.Current(), identity.RoleOrigin)[0] {
			return result.Status.Account
		}
	}
	return ""
}

// findRemoteOrigin returns the first origin, unless that runs in this process.
func (r *Replica) findRemoteOrigin() (first Server, isRemote bool) {
	origins := ListServers(r.Catalogs.Current(), identity.RoleOrigin)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(origins) == 0 {
		return Server{}, false
	}
	return origins[0], !slices.Contains(r.LocalServers, origins[0])
}

// HasRemoteOrigin reports whether the first origin is in another process.
func (r *Replica) HasRemoteOrigin() bool {
	_, isRemote := r.findRemoteOrigin()
	return isRemote
}

// IsCutOff reports whether the first origin is in another process and has not answered the last exchange.
func (r *Replica) IsCutOff() bool {
	first, isRemote := r.findRemoteOrigin()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return isRemote && r.results[first].Status == nil
}

// AskFirstOrigin polls only that server, unless it runs in this process.
func (r *Replica) AskFirstOrigin(ctx context.Context, endpoint *transport.Endpoint) {
	if first, isRemote := r.findRemoteOrigin(); isRemote {
		r.askServer(ctx, endpoint, first, NewDocument(r.Catalogs.Current()), pollTimeout)
	}
}

// RenameLocalServer gives the entry former of LocalServers another address.
func (r *Replica) RenameLocalServer(former Server, address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.LocalServers[slices.Index(r.LocalServers, former)].Address = address
}

func (r *Replica) listRemoteServers() (servers []Server) {
	current := r.Catalogs.Current()
	if current == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, role := range []identity.Role{identity.RoleCoordinator, identity.RoleOrigin} {
		for _, server := range ListServers(current, role) {
			if !slices.Contains(r.LocalServers, server) {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

func runInParallel(servers []Server, run func(Server)) {
	var group sync.WaitGroup
	for _, server := range servers {
		group.Go(func() { run(server) })
	}
	group.Wait()
}

func (r *Replica) askServers(ctx context.Context, endpoint *transport.Endpoint, offer *wire.Document, timeout time.Duration) {
	runInParallel(r.listRemoteServers(), func(server Server) { r.askServer(ctx, endpoint, server, offer, timeout) })
}

// askServer records and returns the answer of server, which is nil if there is none.
func (r *Replica) askServer(ctx context.Context, endpoint *transport.Endpoint, server Server, offer *wire.Document, timeout time.Duration) (answer *wire.ServerStatus) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var held [][]byte
	for _, known := range r.Catalogs.List() {
		held = append(held, known.Signed())
	}
	if r.HasReadStorage {
		offer = &wire.Document{Kind: offer.Kind, Data: offer.Data, StorageSequence: r.Catalogs.Current().Sequence}
	}
	askTime := r.Host.LocalTime()
	hasDocument := false
	status, err := Exchange(ctx, endpoint, server, offer, func(document *wire.Document) error {
		hasDocument = true
		return AcceptDocument(r.Catalogs, document)
	}, append(held, r.Catalogs.ReleasedKeys().Signed())...)
	if err != nil {
		r.Logger.Debug("no catalog exchange", "error", err)
		if hasDocument && r.isKeyRevoked(endpoint.Identity()) {
			err = errKeyRefused
		}
	} else {
		answer = cmp.Or(status.Server, &wire.ServerStatus{})
		r.recordAnswer(server, askTime)
	}
	r.recordResult(server, answer, r.Host.LocalTime()-askTime, err)
	return answer
}

// isKeyRevoked reports whether any of Catalogs revokes key, as each server that holds them then does.
func (r *Replica) isKeyRevoked(key *identity.Identity) bool {
	return slices.ContainsFunc(r.Catalogs.List(), func(held *catalog.Catalog) bool { return held.IsKeyRevoked(key.DeviceKey()) })
}
