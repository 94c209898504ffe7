// Package loan divides the budget between origins and the coordinators in other processes.
//
// Each coordinator has a base share of each origin's rate. Over one connection for each such pair it lends what
// it does not use to the origin, or borrows more, for Duration at a time.
//
// The invariant: at every instant an origin withholds at least the share that the coordinator uses, provided that
// their catalogs list the same servers. A lender lowers its rate before it sends, and the borrower counts Duration from
// an earlier instant than the lender. Without messages both return to the base share. Nothing is stored: a new
// process assumes for Duration that its predecessor has lent all that it could.
//
// A Divider is safe for concurrent use.
package loan

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
)

// Config holds the dependencies of a Divider.
type Config struct {
	Catalogs *catalog.Holder
	// Limiter is that of the whole process. The Divider sets its portion.
	Limiter *budget.Limiter
	// ComputeBudget returns the budget of all servers in bytes per second.
	ComputeBudget  func(*catalog.Catalog) int64
	HasCoordinator bool
	// GetOriginAddress and GetCoordinatorAddress return the entries of the process, or "".
	GetOriginAddress, GetCoordinatorAddress func() string
	Host                                    host.Host
}

// Divider sets the portion of one process, which has an origin, a coordinator or both.
type Divider struct {
	config Config
	// inheritedUntil ends the loans that an earlier process may have made.
	inheritedUntil time.Time
	termsChanged   wait.Signal
	linksOutdated  wait.Broadcast

	mutex sync.Mutex
	// catalog is the last one applied. The fields up to coordinatorAddress are derived from it.
	catalog                           *catalog.Catalog
	budget                            int64
	originAddress, coordinatorAddress string
	// originRate is that of the process's origin before any loan, or zero while it has none.
	originRate int64
	// coordinators and origins have the other side of each pair, by address.
	coordinators map[string]*remoteCoordinator
	origins      map[string]*remoteOrigin
	live         demandMeter
	suspends     suspendDetector
}

// NewDivider sets the first portion. The caller must call Run, and ApplyCatalog for each new catalog.
func NewDivider(config Config) *Divider {
	d := &Divider{
		config: config, inheritedUntil: time.Now().Add(Duration), termsChanged: wait.NewSignal(),
		coordinators: map[string]*remoteCoordinator{}, origins: map[string]*remoteOrigin{},
	}
	d.ApplyCatalog()
	return d
}

// Run ends each loan at its expiry, until ctx is done.
func (d *Divider) Run(ctx context.Context) {
	for ctx.Err() == nil {
		d.mutex.Lock()
		nextExpiry := d.applyPortionLocked()
		d.mutex.Unlock()
		var expired <-chan time.Time
		if !nextExpiry.IsZero() {
			expired = time.After(time.Until(nextExpiry))
		}
		select {
		case <-ctx.Done():
		case <-expired:
		case <-d.termsChanged:
		}
	}
}

// SetOriginRate takes the part of the budget that belongs to the process's origin, in bytes per second.
func (d *Divider) SetOriginRate(bytesPerSecond int64) {
	d.update(func() {
		d.followCatalogLocked()
		d.originRate = bytesPerSecond
	})
}

// ApplyCatalog follows the current catalog and the process's entries in it.
func (d *Divider) ApplyCatalog() { d.update(d.followCatalogLocked) }

// update calls change under the mutex, and applies the result to the limiter before it returns.
func (d *Divider) update(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
	d.applyPortionLocked()
	d.termsChanged.Notify()
}

func (d *Divider) followCatalogLocked() {
	former, current := d.catalog, d.config.Catalogs.Current()
	bytesPerSecond, originAddress, coordinatorAddress := cmp.Or(d.config.ComputeBudget(current), budget.RateWithoutPack), d.config.GetOriginAddress(), d.config.GetCoordinatorAddress()
	hasSameServers := former != nil && slices.Equal(former.Origins, current.Origins) && slices.Equal(former.Coordinators, current.Coordinators)
	if hasSameServers && bytesPerSecond == d.budget && originAddress == d.originAddress && coordinatorAddress == d.coordinatorAddress {
		return
	}
	d.catalog, d.budget, d.originAddress, d.coordinatorAddress = current, bytesPerSecond, originAddress, coordinatorAddress
	d.followCoordinatorsLocked()
	d.followOriginsLocked()
	d.linksOutdated.Notify()
}

func (d *Divider) computeShareRangeLocked(coordinatorAddress string) shareRange {
	return computeShareRange(len(d.catalog.Coordinators), slices.Contains(d.catalog.Coordinators, coordinatorAddress))
}

// applyPortionLocked returns the time at which the portion may next change by itself, or zero.
// A coordinator lends only its rate and keeps the burst of its base share, so that a lone registration does not wait for a loan.
func (d *Divider) applyPortionLocked() (nextExpiry time.Time) {
	now, portion := time.Now(), budget.NewPortion(d.originRate)
	if d.endInterruptedLoansLocked(now) {
		nextExpiry = now.Add(suspendCheckInterval)
	}
	addTerm := func(current term, base share, signedRate int64) {
		used := current.getShare(now, base)
		portion.Rate += used.applyTo(signedRate)
		portion.BurstRate += max(used, base).applyTo(signedRate)
		if now.Before(current.expiry) && (nextExpiry.IsZero() || current.expiry.Before(nextExpiry)) {
			nextExpiry = current.expiry
		}
	}
	maps.DeleteFunc(d.coordinators, func(address string, remote *remoteCoordinator) bool {
		return remote.conn == nil && !now.Before(remote.term.expiry) && !slices.Contains(d.catalog.Coordinators, address)
	})
	for address, remote := range d.coordinators {
		addTerm(remote.term, d.computeShareRangeLocked(address).base, -d.originRate)
	}
	if now.Before(d.inheritedUntil) { // The assumed terms add up to more than a predecessor can have lent.
		unlentRate := d.originRate - convertFraction(MaxFraction).applyTo(d.originRate)
		portion.Rate, portion.BurstRate = max(portion.Rate, unlentRate), max(portion.BurstRate, unlentRate)
	}
	base := d.computeShareRangeLocked(d.coordinatorAddress).base
	for _, remote := range d.origins {
		if d.originRate == 0 { // A coordinator beside an origin uses only that one's rate.
			addTerm(remote.term, base, remote.rate)
			portion.Budget += remote.rate
		}
	}
	d.config.Limiter.SetPortion(portion)
	return nextExpiry
}
