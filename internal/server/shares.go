package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	confirmationsFileName = "confirmations"
	// confirmationTimeout allows for a budget that delays the answer. shortConfirmationTimeout is the most that
	// a silent origin delays a start, and a removed one the use of its share.
	confirmationTimeout      = 20 * time.Second
	shortConfirmationTimeout = 2 * time.Second
	minConfirmationDelay     = 250 * time.Millisecond
	// announcementShare is the fraction of this origin's budget that announceShare may use.
	announcementShare = 0.005
	// An origin without a share admits no write, so its exchanges are charged at these estimates.
	dialBytes     = 256
	exchangeBytes = 3 << 10
)

// errNoShare is why an origin that may use none of the budget keeps its ports closed.
var errNoShare = errors.New("this origin has no share of the budget")

// confirmations has the highest catalog sequence that each other origin is known to follow.
type confirmations struct {
	changed wait.Broadcast
	// storeMutex orders the writes of the file.
	storeMutex sync.Mutex

	mutex     sync.Mutex
	sequences map[string]uint64
}

func (p *Process) getConfirmationsPath() string {
	return filepath.Join(p.roles[0].stateDirectory, confirmationsFileName)
}

// findUsableShare is catalog.Catalog.FindUsableShare for the origin of the process.
func (p *Process) findUsableShare(current *catalog.Catalog) (share float64, awaited []string) {
	p.confirmations.mutex.Lock()
	defer p.confirmations.mutex.Unlock()
	entry, _ := current.FindServerEntry(identity.RoleOrigin, p.roles[0].getName())
	if entry.Address != p.roles[0].getAddress() { // followEntries has yet to apply current.
		return 0, nil
	}
	return current.FindUsableShare(entry.Address, p.confirmations.sequences)
}

// checkShare returns why the origin of the process may send nothing, or nil.
func (p *Process) checkShare() error {
	if p.config.Origin == nil {
		return nil
	}
	switch share, awaited := p.findUsableShare(p.config.Directory.Catalog()); {
	case share > 0:
		return nil
	case len(awaited) == 0:
		return fmt.Errorf(`%w, because %s does not list %q; if only its address has changed, give its section name = %[3]q`, errNoShare, operator.ConfigFileName, p.roles[0].getName())
	default:
		return fmt.Errorf("%w until origin %s confirms its lower share; start that origin or, if it is off for good, delete its section",
			errNoShare, strings.Join(awaited, " and "))
	}
}

// maintainShare asks for the confirmations that limit this origin's share, until ctx is done.
func (p *Process) maintainShare(ctx context.Context) {
	for ctx.Err() == nil {
		changed := p.config.Directory.Catalogs.Changed()
		current := p.config.Directory.Catalog()
		backoff := wait.Backoff{Initial: minConfirmationDelay, Maximum: catalogsync.ComputeInterval(current, len(current.Origins))}
		stop := wait.StartTask(ctx, func(ctx context.Context) {
			wait.Retry(ctx, backoff.ComputeDelay, func(failureCount int) wait.Outcome {
				p.requestConfirmations(ctx, confirmationTimeout)
				share, awaited := p.findUsableShare(current)
				if len(awaited) == 0 {
					return wait.Done
				}
				if failureCount == 0 && ctx.Err() == nil {
					p.config.Logger.Warn("this origin's share rises only when others confirm their lower ones", "share", share, "origins", awaited)
				}
				return wait.Failed
			})
			p.announceShare(ctx, current)
		})
		select {
		case <-ctx.Done():
		case <-changed:
		case <-p.entryChanged:
		}
		stop()
	}
}

// requestConfirmations offers the catalog to each awaited origin.
// An origin without any share takes one to be off that refuses the connection: see announceShare. A stopped server keeps its ports.
func (p *Process) requestConfirmations(ctx context.Context, timeout time.Duration) {
	offered := p.config.Directory.Catalog()
	share, awaited := p.findUsableShare(offered)
	if p.account.Status().StopCause != nil {
		return
	}
	var exchanges sync.WaitGroup
	for _, address := range awaited {
		exchanges.Go(func() {
			if catalog.FindShare(offered.Origins, address) == 0 {
				p.confirmRemoval(ctx, address, offered)
			} else if _, err := p.offerCatalog(ctx, timeout, address, offered); err == nil || share == 0 && transport.IsRefused(err) {
				p.recordConfirmation(address, offered.Sequence)
			} else {
				p.config.Logger.Debug("no confirmation of a lower share", "error", err)
			}
		})
	}
	exchanges.Wait()
}

// confirmRemoval takes the origin at the removed address to be off, unless another process answers there under this origin's name.
func (p *Process) confirmRemoval(ctx context.Context, address string, offered *catalog.Catalog) {
	status, err := p.offerCatalog(ctx, shortConfirmationTimeout, address, offered)
	// A process that learns of the change from this offer applies it only afterwards.
	if !transport.IsRefused(err) && !errors.Is(err, context.DeadlineExceeded) && wait.Sleep(ctx, minConfirmationDelay) {
		status, _ = p.offerCatalog(ctx, shortConfirmationTimeout, address, offered)
	}
	if status != nil && status.ProcessID != p.id && status.OriginName == p.roles[0].getName() {
		p.config.Logger.Warn("another process runs under this origin's name at its former address; stop one of the two", "address", address)
	} else if ctx.Err() == nil {
		p.recordConfirmation(address, offered.Sequence)
	}
}

// checkOwnEntry returns errEntryInUse if this process has answered its own poll of another origin, and another process answers at its own address.
func (p *Process) checkOwnEntry(ctx context.Context) error {
	for _, result := range p.replica.ListResults() {
		if result.Server.Role != identity.RoleOrigin || result.Status == nil || result.Status.ProcessID != p.id || time.Since(p.lastEntryCheck) < confirmationTimeout || p.checkShare() != nil {
			continue
		}
		p.lastEntryCheck = time.Now()
		own := *p.roles[0].entry.Load()
		if status, _ := p.offerCatalog(ctx, confirmationTimeout, own.Address, p.config.Directory.Catalog()); status != nil && status.ProcessID != p.id && own == *p.roles[0].entry.Load() {
			return fmt.Errorf("this is origin %q, but %w %s, and this one at %s; start it with the name of that entry", own.Name, errEntryInUse, own.Address, result.Server.Address)
		}
	}
	return nil
}

// announceShare offers current to each listed origin that was lowered for this added one, until that answers. One that was
// taken to be off may start from a catalog that does not list this origin, and would use its former share until the next poll.
func (p *Process) announceShare(ctx context.Context, current *catalog.Catalog) {
	share, lowered := current.FindUsableShare(p.roles[0].getAddress(), nil)
	if share > 0 {
		return
	}
	seconds := float64(len(lowered)*dialBytes) / (announcementShare * max(float64(current.Budget)*catalog.FindShare(current.Origins, p.roles[0].getAddress()), 1))
	interval := max(minConfirmationDelay, time.Duration(seconds*float64(time.Second)))
	var exchanges sync.WaitGroup
	for _, address := range lowered {
		exchanges.Go(func() {
			for catalog.FindShare(current.Origins, address) > 0 && wait.Sleep(ctx, interval) {
				if p.findOriginStopCause() != nil {
					continue
				}
				if status, _ := p.offerCatalog(ctx, confirmationTimeout, address, p.config.Directory.Catalog()); status != nil {
					return
				}
			}
		})
	}
	exchanges.Wait()
}

// openDialEndpoint returns an endpoint for one connection to another origin, and charges its dial.
func (p *Process) openDialEndpoint() (*transport.Endpoint, error) {
	endpoint, err := transport.Listen(transport.Config{Identity: p.roles[0].identity, Host: p.config.Host})
	if err == nil {
		endpoint.SetRevokedKeys(p.config.Directory.Catalog().RevokedKeys)
		p.limiter.ChargeBytes(dialBytes)
	}
	return endpoint, err
}

// offerCatalog returns the status of the origin at address, if that has stated one, and an error unless it has saved offered.
func (p *Process) offerCatalog(ctx context.Context, timeout time.Duration, address string, offered *catalog.Catalog) (*wire.ServerStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := p.exchangeCatalogs(ctx, catalogsync.Server{Role: identity.RoleOrigin, Address: address}, offered)
	if status != nil && status.IsCatalogUnsaved {
		err = fmt.Errorf("origin %s cannot save the catalog", address)
	}
	return status, err
}

// exchangeCatalogs offers a catalog to server, takes those of its answer, and returns its status, if it has stated one. ctx must have a deadline.
func (p *Process) exchangeCatalogs(ctx context.Context, server catalogsync.Server, offered *catalog.Catalog) (*wire.ServerStatus, error) {
	endpoint, err := p.openDialEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	status, err := catalogsync.Exchange(ctx, endpoint, server, catalogsync.NewDocument(offered),
		func(document *wire.Document) error {
			return catalogsync.AcceptDocument(p.config.Directory.Catalogs, document)
		})
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err) // A dial reports its first error, also if another address has timed out.
	}
	p.limiter.ChargeBytes(exchangeBytes + len(offered.Signed()))
	p.recordCounts(server, status.Server)
	return status.Server, nil
}

func (p *Process) recordConfirmation(address string, sequence uint64) {
	c := &p.confirmations
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	if sequence <= c.sequences[address] {
		return
	}
	sequences := map[string]uint64{}
	maps.Copy(sequences, c.sequences) // Only the holder of storeMutex replaces the map.
	sequences[address] = sequence
	if err := storeRecord(p.config.Host.FS(), p.getConfirmationsPath(), sequences); err != nil {
		p.config.Logger.Warn("after a restart this origin must ask for its share again", "error", err)
	}
	c.mutex.Lock()
	c.sequences = sequences
	c.mutex.Unlock()
	c.changed.Notify()
	if running := p.origin.Load(); running != nil {
		running.ReapplyCatalog()
	}
}
