package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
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
	return current.FindUsableShare(p.roles[0].address, p.confirmations.sequences)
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
		return fmt.Errorf("%w, because %s no longer lists %s; if its address has changed, restart it", errNoShare, operator.ConfigFileName, p.roles[0].address)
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
		})
		select {
		case <-ctx.Done():
		case <-changed:
		}
		stop()
	}
}

// requestConfirmations offers the catalog to each awaited origin. One that the operator has removed is taken to be off if it does not answer.
func (p *Process) requestConfirmations(ctx context.Context, timeout time.Duration) {
	offered := p.config.Directory.Catalogs.List()[0]
	_, awaited := p.findUsableShare(offered)
	if p.account.Status().StopCause != nil {
		return
	}
	var exchanges sync.WaitGroup
	for _, address := range awaited {
		exchanges.Go(func() {
			isRemoved, timeout := catalog.FindShare(offered.Origins, address) == 0, timeout
			if isRemoved {
				timeout = shortConfirmationTimeout
			}
			if err := p.offerCatalog(ctx, timeout, address, offered); err == nil || isRemoved && ctx.Err() == nil {
				p.recordConfirmation(address, offered.Sequence)
			} else {
				p.config.Logger.Debug("no confirmation of a lower share", "error", err)
			}
		})
	}
	exchanges.Wait()
}

func (p *Process) offerCatalog(ctx context.Context, timeout time.Duration, address string, offered *catalog.Catalog) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	endpoint, err := transport.Listen(transport.Config{Identity: p.roles[0].identity, Host: p.config.Host})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	endpoint.SetRevokedKeys(p.config.Directory.Catalog().RevokedKeys)
	p.limiter.ChargeBytes(dialBytes)
	server := catalogsync.Server{Role: identity.RoleOrigin, Address: address}
	status, err := catalogsync.Exchange(ctx, endpoint, server, catalogsync.NewDocument(offered),
		func(document *wire.Document) error {
			return catalogsync.AcceptDocument(p.config.Directory.Catalogs, document)
		})
	if err != nil {
		return err
	}
	p.limiter.ChargeBytes(exchangeBytes + len(offered.Signed()))
	p.recordCounts(server, status.Server)
	if status.Server != nil && status.Server.IsCatalogUnsaved {
		return fmt.Errorf("origin %s cannot save the catalog", address)
	}
	return nil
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
