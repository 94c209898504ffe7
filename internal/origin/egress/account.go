// Package egress keeps what all servers together send after the signing of the operator's total under that total.
//
// Each server process has an Account: a random ID and a count of its bytes on the
// wire. The catalog names the account of the first origin, which alone may spend the
// total. Every other server sends only within a lease from it, and the first origin
// counts each lease as spent until it is returned. So the list of servers and their
// shares play no part in the bound.
//
// Counts and leases are stored before the bytes are sent, so a crash never lowers
// them. A file that is missing, damaged or may be outdated is replaced by an account
// with another ID. That account has no lease, and no catalog names it until the
// operator starts a new total. An Account is safe for concurrent use.
package egress

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

const (
	// A reservation covers reservationTime at the budget's rate, but at most 1/headroomDivisor of
	// the total and 1/reservationDivisor of what the process has sent, and at least
	// minReservationBytes. A crash counts the unused part as spent.
	reservationDivisor  = 8
	reservationTime     = 10 * time.Second
	minReservationBytes = 256 << 10
	// minUsableBytes is the remainder at which a server stops.
	minUsableBytes = 16 << 10
	// The last 1/headroomDivisor of the total, and at least minHeadroomBytes, is left for the
	// packets that the kernel sends without a write. computeClosingBytes is left in addition.
	headroomDivisor  = 100
	minHeadroomBytes = 256 << 10
	// overrunDivisor gives the part of the unleased bytes by which the kernel may pass a lease while it is renewed.
	overrunDivisor = 4
	// storeInterval is the longest time between two writes of the file.
	storeInterval = 10 * time.Second
	// A server whose remainder is only reserved for retransmissions waits up to acknowledgementTimeout
	// before it stops, and recomputes the remainder every acknowledgementPollInterval.
	acknowledgementTimeout      = time.Second
	acknowledgementPollInterval = 50 * time.Millisecond
)

// The causes for which a server sends nothing.
var (
	ErrSpent        = errors.New("the egress total is spent")
	ErrUnknownCount = errors.New("the egress so far is unknown")
	ErrNoLease      = errors.New("this server has no lease of the egress total")
)

// Config configures an Account.
type Config struct {
	Catalogs *catalog.Holder
	// Limiter admits every write of the process. It must not have admitted any yet.
	Limiter *budget.Limiter
	// Identity and Address, the entry in the catalog, are those of the process's origin, or else of its coordinator.
	Identity *identity.Identity
	Address  string
	// GetCoordinatorAddress, if not nil, returns the entry of the process's coordinator.
	GetCoordinatorAddress func() string
	// Budget replaces the catalog's unless it is zero.
	Budget units.Budget
	// StateDirectory is locked by the caller.
	StateDirectory string
	// PreparedDirectory is where PrepareAccount may have created the first origin's account.
	PreparedDirectory string
	// OperatorDirectory gets a record of the conversion of a file of format 1, where a restore of StateDirectory leaves it.
	OperatorDirectory string
	Host              host.Host
}

// Status is a snapshot of an Account.
type Status struct {
	Account string
	// SentBytes is the count of this server, across restarts.
	SentBytes int64
	// At the first origin, OthersSentBytes is what the other servers had sent when they last renewed
	// their leases, and LeasedBytes how much more those allow.
	OthersSentBytes, LeasedBytes int64
	// RecordedCounts is for wire.ServerStatus.OtherSentBytes. It must not be modified.
	RecordedCounts map[string]int64
	// RemainingBytes is the part of the total that is neither sent nor leased to another
	// server, or budget.Unlimited.
	RemainingBytes int64
	// StopCause is not nil while the process must keep its sockets closed.
	StopCause error
}

// assessment is a Status with the StopCause that applies once budget.Limiter.IsOverrun holds.
type assessment struct {
	Status
	overrunCause error
}

// Account limits one process to its part of the total.
type Account struct {
	config   Config
	address  atomic.Pointer[string] // replaces config.Address
	status   atomic.Pointer[assessment]
	changed  wait.Broadcast
	leaseDue wait.Signal
	// loadError is why the file could not be read. It is then never replaced.
	loadError error
	isNew     bool

	// mutex is held while the file is written. Writes to the network do not take it.
	mutex sync.Mutex
	state state
	// countOffset converts the Limiter's count to the account's.
	countOffset int64
	// leaseError and unleasedBytes are the outcome of the last request for a lease.
	leaseError    error
	unleasedBytes int64
	// lastWallTime and lastMonotonicTime are the two clocks at the last reservation.
	lastWallTime, lastMonotonicTime time.Time
	// acknowledgementDeadline is zero unless the stop is deferred for unacknowledged data.
	acknowledgementDeadline time.Time
	// releaseCredit limits the releases, or at the first origin the recalls.
	releaseCredit *rate.Limiter
}

// Open continues the account in config.StateDirectory. The caller must call Run and then Close.
func Open(ctx context.Context, config Config) *Account {
	a := &Account{config: config, leaseDue: wait.NewSignal(), releaseCredit: newReleaseCredit()}
	a.address.Store(&config.Address)
	a.state, a.isNew, a.loadError = loadState(config.Host, config.StateDirectory)
	current := config.Catalogs.Current()
	totalID := getTotalID(current)
	isReplaced := a.isNew
	a.isNew = a.isNew || a.state.IsUnused
	if a.state.ID == legacyID {
		a.convertState(current)
	}
	a.takePreparedAccountLocked(totalID)
	if isReplaced && totalID != "" && a.state.ID != totalID { // Only a new total can name this account, and that starts from zero.
		a.state.Granted = nil
	}
	a.countOffset, a.state.IsUnused = a.state.Count, false
	a.chargeDowntime()
	config.Limiter.SetAllowance(0, 0)
	_ = a.renewLease(ctx, firstLeaseTimeout) // Status reports a failure that matters.
	a.recordConversion()
	return a
}

// takePreparedAccountLocked merges the first origin's counts into the account totalID, if Config.PreparedDirectory has it.
func (a *Account) takePreparedAccountLocked(totalID string) {
	if totalID == "" || a.loadError != nil || !a.isFirstOrigin() || a.state.ID == totalID {
		return
	}
	prepared, ok := takeState(a.config.PreparedDirectory, totalID)
	if !ok {
		return
	}
	former := a.state
	a.state = prepared
	a.countOffset += prepared.Count
	a.state.Count += former.Count
	a.state.MergedID = former.ID
	for id, granted := range former.Granted {
		a.raiseOtherCountLocked(id, granted.SentBytes)
	}
}

// getTotalID returns the ID of the account that may spend the total, or "" without a total.
func getTotalID(current *catalog.Catalog) string {
	if current.EgressLimit == 0 {
		return ""
	}
	return cmp.Or(current.EgressAccount, legacyID)
}

func (a *Account) getAddress() string { return *a.address.Load() }

func computeChecksum(address string) uint32 { return crc32.ChecksumIEEE([]byte(address)) }

// listAddressChecksums returns wire.LeaseRequest.AddressChecksums.
func (a *Account) listAddressChecksums() []uint32 {
	if a.config.GetCoordinatorAddress == nil {
		return []uint32{computeChecksum(a.getAddress())}
	}
	return []uint32{computeChecksum(a.getAddress()), computeChecksum(a.config.GetCoordinatorAddress())}
}

// SetAddress replaces Config.Address after the server's entry has changed. It is empty for one that is not listed.
func (a *Account) SetAddress(address string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.address.Store(&address)
	a.takePreparedAccountLocked(getTotalID(a.config.Catalogs.Current()))
	a.reserveLocked()
}

func (a *Account) isFirstOrigin() bool {
	return a.config.Identity.Role() == identity.RoleOrigin && a.getAddress() == a.config.Catalogs.Current().Origins[0].Address
}

// Status returns a snapshot. It does not wait for the disk.
func (a *Account) Status() Status {
	assessed, spentBytes := a.status.Load(), a.config.Limiter.SpentBytes()
	status := assessed.Status
	if status.StopCause == nil && a.config.Limiter.IsOverrun() {
		status.StopCause = assessed.overrunCause
	}
	status.SentBytes += spentBytes
	if status.RemainingBytes != budget.Unlimited {
		status.RemainingBytes = max(status.RemainingBytes-spentBytes, 0)
	}
	return status
}

// AdoptCount adds what a release without accounts has sent, unless a server has used the account before.
func (a *Account) AdoptCount(byteCount int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isNew {
		a.countOffset += byteCount
		a.reserveLocked()
	}
}

// Changed returns a channel that is closed when Status.StopCause may have changed.
func (a *Account) Changed() <-chan struct{} { return a.changed.Changed() }

// Run renews the reservation and the lease until ctx is done.
func (a *Account) Run(ctx context.Context) {
	defer wait.StartTask(ctx, a.maintainLease)()
	defer wait.StartTask(ctx, a.announceOverruns)()
	for ctx.Err() == nil {
		catalogChanged := a.config.Catalogs.Changed()
		a.mutex.Lock()
		a.reserveLocked()
		interval := storeInterval
		if !a.acknowledgementDeadline.IsZero() {
			interval = acknowledgementPollInterval
		}
		a.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-catalogChanged:
		case <-a.config.Limiter.RenewalDue():
		case <-time.After(interval):
		}
	}
}

// announceOverruns lets the server stop while Run waits for the disk, until ctx is done.
func (a *Account) announceOverruns(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.config.Limiter.Overrun():
			a.changed.Notify()
		}
	}
}

// Close stores the exact count and returns the unused lease. The Limiter admits nothing afterwards.
func (a *Account) Close() error {
	a.config.Limiter.SetAllowance(0, 0)
	a.returnLease()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.state.Count = a.countSentLocked()
	return a.storeLocked()
}

func (a *Account) countSentLocked() int64 { return a.countOffset + a.config.Limiter.SpentBytes() }

// resetLocked starts a count from zero in next.
func (a *Account) resetLocked(next state) {
	a.config.Limiter.SetAllowance(0, 0)
	a.state, a.countOffset = next, -a.config.Limiter.SpentBytes()
}

// followCatalogLocked returns the current catalog, and drops a count or a lease that it has replaced.
func (a *Account) followCatalogLocked() *catalog.Catalog {
	current := a.config.Catalogs.Current()
	totalID := getTotalID(current)
	if totalID == UnconfirmedID && a.state.TotalID == "" { // The new total that follows then drops the count.
		a.state.TotalID = totalID
	}
	if totalID == "" || a.isFirstOrigin() && a.state.ID != totalID {
		return current
	}
	if a.state.TotalID != "" && a.state.TotalID != totalID {
		next := newState(errors.New("the stored count belonged to an earlier total"))
		if a.state.ID == totalID {
			next.ID = totalID
		}
		a.resetLocked(next)
	}
	a.state.TotalID = totalID
	a.includeStartCountsLocked(current.EgressStart.Counts)
	a.dropUnlistedLeasesLocked(current)
	if current.EgressLimit < a.state.Held.Limit || current.EgressStart.ComputeOffset() != a.state.Held.Offset {
		a.state.Held.Ceiling = 0
	}
	return current
}

// includeStartCountsLocked raises the counts to those at the signing of the total, so that deducting those frees no later byte.
func (a *Account) includeStartCountsLocked(counts map[string]int64) {
	a.countOffset += max(counts[a.state.ID]+counts[a.state.MergedID]-a.countSentLocked(), 0)
	if a.isFirstOrigin() {
		for id, count := range counts {
			a.raiseOtherCountLocked(id, count)
		}
	}
}

// reserveLocked stores a count above the bytes sent, and lets the Limiter reach it.
func (a *Account) reserveLocked() {
	a.chargeClockStepLocked()
	current, limiter := a.followCatalogLocked(), a.config.Limiter
	a.chargeMissedRaiseLocked(current)
	sentBytes := a.countSentLocked()
	unacknowledgedBytes := limiter.CountUnacknowledgedBytes()
	closingBytes := a.computeClosingBytes(current, unacknowledgedBytes)
	status, ceiling := a.assessLocked(current, sentBytes, closingBytes)
	if status.StopCause != nil && a.canAwaitAcknowledgementsLocked(current, sentBytes, ceiling) {
		status.StopCause = nil
		a.acknowledgementDeadline = cmp.Or(a.acknowledgementDeadline, time.Now().Add(acknowledgementTimeout))
	} else {
		a.acknowledgementDeadline = time.Time{}
	}
	size := min(int64(limiter.Limits().RefillRate*reservationTime.Seconds()), cmp.Or(current.EgressLimit, budget.Unlimited)/headroomDivisor)
	size = min(max(min(size, limiter.SpentBytes()/reservationDivisor), minReservationBytes), ceiling-sentBytes)
	// Each byte of the reservation may be sent twice.
	size = min(size, max((ceiling-sentBytes)/2+max(a.computeHeadroomShare(current)-unacknowledgedBytes, 0)/2, minUsableBytes))
	allowance, renewalThreshold := sentBytes+size-a.countOffset, sentBytes+size/2-a.countOffset
	if size < minUsableBytes {
		allowance, renewalThreshold = 0, budget.Unlimited
	}
	if current.EgressLimit == 0 {
		limiter.SetAllowance(budget.Unlimited, renewalThreshold)
		limiter.SetCeiling(budget.Unlimited)
	} else { // The stored count may fall, but never below what the Limiter admits.
		limiter.SetCeiling(ceiling - a.countOffset + max(unacknowledgedBytes, a.computeHeadroomShare(current)))
		limiter.SetAllowance(min(allowance, a.state.Count-a.countOffset), budget.Unlimited)
	}
	overrunCause := a.setStopThresholdLocked(current, max(ceiling, sentBytes), closingBytes)
	if status.StopCause != nil { // A stop does not wait for the disk.
		a.publishStatus(status, overrunCause)
	}
	a.state.Count, a.state.Budget = max(allowance+a.countOffset, a.countSentLocked()), a.computeBudget(current)
	switch err := a.storeLocked(); {
	case current.EgressLimit == 0:
	case err != nil:
		limiter.SetAllowance(0, budget.Unlimited)
		status.StopCause, a.state.Count = err, a.countSentLocked()
	default:
		limiter.SetAllowance(allowance, renewalThreshold)
	}
	a.publishStatus(status, overrunCause)
}

func (a *Account) publishStatus(status Status, overrunCause error) {
	a.status.Store(&assessment{status, overrunCause})
	a.changed.Notify()
}

// setStopThresholdLocked has the server stop if its count passes ceiling before the next reservation, and returns the cause of that stop.
// Another server than the first origin may meanwhile be getting its next lease, which a part of the unleased bytes covers.
func (a *Account) setStopThresholdLocked(current *catalog.Catalog, ceiling, closingBytes int64) error {
	if current.EgressLimit == 0 {
		a.config.Limiter.SetStopThreshold(budget.Unlimited)
		return nil
	}
	threshold, cause := ceiling+closingBytes+2*minUsableBytes-a.countOffset, newSpentError(current.EgressLimit)
	if !a.isFirstOrigin() {
		threshold, cause = threshold+a.unleasedBytes/overrunDivisor, fmt.Errorf("%w, because it has used the last one before it could store the next", ErrNoLease)
	}
	a.config.Limiter.SetStopThreshold(threshold)
	return cause
}

// canAwaitAcknowledgementsLocked reports whether a running server that has reached ceiling may keep its sockets open, without
// a reservation, because acknowledgements would raise ceiling. Its last reservation can pass ceiling by minUsableBytes.
func (a *Account) canAwaitAcknowledgementsLocked(current *catalog.Catalog, sentBytes, ceiling int64) bool {
	previous := a.status.Load()
	isExpired := !a.acknowledgementDeadline.IsZero() && !time.Now().Before(a.acknowledgementDeadline)
	if previous == nil || previous.StopCause != nil || isExpired || sentBytes-ceiling > 2*minUsableBytes {
		return false
	}
	acknowledged, _ := a.assessLocked(current, sentBytes, a.computeClosingBytes(current, 0))
	return acknowledged.StopCause == nil
}

// assessLocked returns the count up to which this server may send, and the Status for a Limiter at zero.
func (a *Account) assessLocked(current *catalog.Catalog, sentBytes, closingBytes int64) (status Status, ceiling int64) {
	status = Status{Account: a.state.ID, SentBytes: a.countOffset, RecordedCounts: a.listRecordedCountsLocked(current)}
	switch held := a.state.Held; {
	case current.EgressLimit == 0:
		status.RemainingBytes, ceiling = budget.Unlimited, budget.Unlimited
	case !a.isFirstOrigin():
		ceiling = held.Ceiling - closingBytes
		status.RemainingBytes = a.unleasedBytes + ceiling - a.countOffset
		if ceiling-sentBytes < minUsableBytes {
			status.StopCause = a.leaseError
		}
		if ceiling-sentBytes < max((held.Ceiling-held.SentBytes)/2, minUsableBytes) {
			a.leaseDue.Notify()
		}
	case a.state.ID != getTotalID(current):
		status.StopCause = fmt.Errorf(`%w, because %s; run "pollen apply DIR --new-total %s --spent SIZE" with what has been sent of the total`,
			ErrUnknownCount, cmp.Or(a.state.ResetCause, "the catalog names another account"), a.state.ID)
	default:
		status.OthersSentBytes, status.LeasedBytes = a.sumGrantedLocked()
		ceiling = computeUsableBytes(current.EgressLimit) - current.EgressStart.ComputeOffset() - status.OthersSentBytes - status.LeasedBytes - closingBytes
		status.RemainingBytes = ceiling - a.countOffset
		if ceiling-sentBytes < minUsableBytes {
			status.StopCause = newSpentError(current.EgressLimit)
			if status.LeasedBytes >= minLeaseBytes {
				status.StopCause = fmt.Errorf("%w; the count includes %v that other servers have leased and not returned", status.StopCause, units.Size(status.LeasedBytes))
			}
		}
	}
	return status, ceiling
}

// computeClosingBytes returns what the kernel may still send after this server has stopped, beyond the headroom.
func (a *Account) computeClosingBytes(current *catalog.Catalog, unacknowledgedBytes int64) int64 {
	return a.config.Limiter.ClosingBytes() + max(unacknowledgedBytes-a.computeHeadroomShare(current), 0)
}

// computeHeadroomShare returns this server's share of half of the headroom, which pays first for its retransmissions.
func (a *Account) computeHeadroomShare(current *catalog.Catalog) int64 {
	headroomBytes := current.EgressLimit - computeUsableBytes(current.EgressLimit)
	return int64(float64(headroomBytes/2) * catalog.FindShare(current.Origins, a.getAddress()))
}

func computeUsableBytes(limit int64) int64 {
	return limit - max(limit/headroomDivisor, minHeadroomBytes)
}

func newSpentError(limit int64) error {
	return fmt.Errorf(`%w (%v); raise egress_limit or cost_limit and run "pollen apply DIR"`, ErrSpent, units.Size(limit))
}

func (a *Account) storeLocked() error {
	if a.loadError != nil {
		return a.loadError
	}
	if err := storeState(a.config.Host, a.config.StateDirectory, &a.state); err != nil {
		return fmt.Errorf("store the egress count: %w", err)
	}
	return nil
}
