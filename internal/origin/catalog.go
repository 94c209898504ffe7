package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// catalogRetryInterval is the wait after a catalog arrived before its pack's index.
const catalogRetryInterval = 2 * time.Second

// followCatalog applies each new catalog until ctx is done. While a pack cannot be opened or its source
// is damaged, it repeats that, because the operator's remedy need not change the catalog.
func (o *Origin) followCatalog(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	ticker := time.NewTicker(catalogRetryInterval)
	defer ticker.Stop()
	var changed <-chan struct{}
	for o.ReapplyCatalog(); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-o.reapply:
		case <-ticker.C:
			if o.CheckReady() == nil {
				continue
			}
		}
		changed = o.config.Catalogs.Changed()
		current := o.config.Directory.Catalog()
		err := o.applyCatalog(current)
		o.mutex.Lock()
		o.catalogError = err
		o.mutex.Unlock()
		o.catalogApplied.Notify()
		if err != nil {
			errorLog.Do(func() {
				o.config.Logger.Error("cannot serve the current version", "version", current.NewestVersion(), "error", err)
			})
		}
	}
}

// ReapplyCatalog has the current catalog applied again. It does not block.
func (o *Origin) ReapplyCatalog() { o.reapply.Notify() }

// CheckReady returns why the origin cannot serve all of the current pack from a
// current operator directory, or nil.
func (o *Origin) CheckReady() error {
	if err := o.CheckCatalog(); err != nil {
		return err
	}
	if text := o.Status().SourceError; text != "" {
		return errors.New(text)
	}
	return nil
}

// CheckCatalog returns an error if the operator directory is outdated or the
// current pack could not be opened.
func (o *Origin) CheckCatalog() error {
	if err := o.config.Directory.CheckCurrent(); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.catalogError
}

// applyCatalog is idempotent, and is not called concurrently.
func (o *Origin) applyCatalog(current *catalog.Catalog) error {
	o.applyRate()
	for _, held := range o.config.Catalogs.List() {
		o.disconnectMembers(held.Revoked)
	}
	if o.config.FindUsableShare != nil && catalog.FindShare(current.Origins, o.config.Address) == 0 {
		return o.applyPacks(current) // The owner of the share moves or stops this origin, and reports why.
	}
	return errors.Join(o.config.checkRate(current), o.applyPacks(current))
}

// applyRate reads the catalog under the mutex, so that an earlier rate never replaces a later one.
func (o *Origin) applyRate() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	bytesPerSecond := o.computeRate(o.config.Directory.Catalog())
	if o.config.Loans != nil {
		o.config.Loans.SetOriginRate(bytesPerSecond)
	} else {
		o.limiter.SetRate(bytesPerSecond)
	}
}

// isAwaitingPack reports whether the budget is in copies, and current has no pack to give it a size.
func (c *Config) isAwaitingPack(current *catalog.Catalog) bool {
	return c.computeStatedBudget(current) == 0 && len(current.ListPacks()) == 0
}

// computeRate returns this origin's budget in bytes per second. It is zero if
// the catalog no longer lists this origin.
func (o *Origin) computeRate(current *catalog.Catalog) int64 {
	if o.config.FindUsableShare != nil {
		return int64(o.config.computeBudget(current) * o.config.FindUsableShare(current))
	}
	return o.config.computeListedRate(current)
}

// computeBudget returns the budget of all origins in bytes per second.
func (c *Config) computeBudget(current *catalog.Catalog) float64 {
	if c.isAwaitingPack(current) {
		return budget.RateWithoutPack
	}
	return c.computeStatedBudget(current)
}

func (c *Config) computeStatedBudget(current *catalog.Catalog) float64 {
	if c.Budget == (units.Budget{}) {
		return float64(current.Budget)
	}
	return float64(c.Budget.Rate(current.TotalPackSize()))
}

func (c *Config) computeListedRate(current *catalog.Catalog) int64 {
	return int64(c.computeBudget(current) * catalog.FindShare(current.Origins, c.Address))
}

func (c *Config) checkRate(current *catalog.Catalog) error {
	if c.isAwaitingPack(current) {
		return fmt.Errorf("%w, or for a live stream alone state the budget in bytes, such as 72GB/h; until then all servers together answer at up to %v/s",
			catalog.ErrNoPack, units.Size(budget.RateWithoutPack))
	}
	if listedRate := c.computeListedRate(current); listedRate < budget.MinRate {
		return fmt.Errorf("this origin's budget is %d bytes per second and must be at least %d; state a higher budget in bytes, such as 72GB/h", listedRate, budget.MinRate)
	}
	return nil
}

// computeRemainingEgress returns this origin's share of what is left of the operator's total, in bytes.
func (o *Origin) computeRemainingEgress() int64 {
	if o.config.Account != nil {
		return o.config.Account.Status().RemainingBytes
	}
	return budget.Unlimited
}

// getShare returns this origin's current fraction of the budget.
func (o *Origin) getShare() float64 {
	start, end := o.findShare(o.config.Directory.Catalog())
	return end - start
}

// findShare returns this origin's interval of [0, 1], in proportion to its budget.
func (o *Origin) findShare(current *catalog.Catalog) (start, end float64) {
	var total float64
	for _, listed := range current.Origins {
		if listed.Address == o.config.Address {
			start, end = total, total+listed.Share
		}
		total += listed.Share
	}
	return start / total, end / total
}

// registerConnection makes conn subject to revocation.
func (o *Origin) registerConnection(conn *transport.Conn) error {
	member := conn.Remote().Member
	o.mutex.Lock()
	o.connections[member] = append(o.connections[member], conn)
	o.mutex.Unlock()
	o.config.Directory.RefreshCatalog()
	if o.config.Catalogs.IsRevoked(member) {
		return fmt.Errorf("member %d is revoked", member)
	}
	if conn.Remote().Role == identity.RoleMember {
		return o.config.Directory.CheckCaughtUp()
	}
	return nil
}

// sendRevocation answers a revoked member's exchange with only the catalog that revokes it. A status would confirm its version.
func (o *Origin) sendRevocation(conn *transport.Conn) {
	first, _ := receiveFirstMessage(conn) // It is nil after an error.
	offer, isExchange := first.(*wire.Document)
	if current := o.config.Directory.Catalog(); isExchange && current.IsRevoked(conn.Remote().Member) {
		_ = conn.Send(catalogsync.EncodeAnswer(o.config.Catalogs, offer, current)...) // The member repeats the exchange.
	}
}

func (o *Origin) unregisterConnection(conn *transport.Conn) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	member := conn.Remote().Member
	o.connections[member] = slices.DeleteFunc(o.connections[member], func(other *transport.Conn) bool { return other == conn })
	if len(o.connections[member]) == 0 {
		delete(o.connections, member)
	}
}

func (o *Origin) disconnectMembers(members []identity.MemberID) {
	var conns []*transport.Conn
	o.mutex.Lock()
	for _, member := range members {
		conns = append(conns, o.connections[member]...)
	}
	o.mutex.Unlock()
	for _, conn := range conns {
		closeConnection(conn)
	}
}
