package egress

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// A server leases a fraction of what is left of the total, on which it runs while the
	// first origin is down. An origin's is originFraction times its share of the budget.
	originFraction      = 0.5
	coordinatorFraction = 0.02
	// leaseInterval is how often an idle server's lease follows the remainder.
	leaseInterval = 30 * time.Second
	// leaseTimeout allows for a budget that delays the answer. firstLeaseTimeout is the most
	// that a silent first origin delays a start or a shutdown.
	leaseTimeout      = 20 * time.Second
	firstLeaseTimeout = 2 * time.Second
	minRetryDelay     = 250 * time.Millisecond
	// A server without a lease may admit no write, so its requests are charged at these estimates.
	dialBytes     = 256
	exchangeBytes = 3 << 10
)

// maintainLease renews the lease until ctx is done.
func (a *Account) maintainLease(ctx context.Context) {
	backoff := wait.Backoff{Initial: minRetryDelay, Maximum: leaseInterval}
	catalogChanged, failureCount := a.config.Catalogs.Changed(), 0
	for {
		delay, leaseDue := leaseInterval, a.leaseDue
		if failureCount > 0 {
			delay, leaseDue = backoff.ComputeDelay(failureCount), nil
		}
		select {
		case <-ctx.Done():
			return
		case <-catalogChanged:
			a.mutex.Lock()
			a.releaseCredit = newReleaseCredit()
			a.mutex.Unlock()
		case <-leaseDue:
		case <-time.After(delay):
		}
		catalogChanged = a.config.Catalogs.Changed()
		if failureCount++; a.renewLease(ctx, leaseTimeout) == nil {
			failureCount = 0
		}
	}
}

// renewLease asks for a lease if this server needs one, and then renews the reservation.
func (a *Account) renewLease(ctx context.Context, timeout time.Duration) (err error) {
	if current := a.config.Catalogs.Current(); current.EgressLimit > 0 && !a.isFirstOrigin() {
		fraction := a.computeFraction(current)
		// A server that has used its lease must close its ports instead of holding connections that it cannot answer.
		stopTimer := wait.StartTask(ctx, func(ctx context.Context) {
			if wait.Sleep(ctx, firstLeaseTimeout) {
				a.recordLeaseOutcome(fmt.Errorf("no answer within %v", firstLeaseTimeout))
			}
		})
		stopReleases := a.startReleases(ctx)
		// The second request confirms a lease that has shrunk, which frees the difference.
		err = a.requestLeases(ctx, timeout, fraction, fraction)
		stopReleases()
		stopTimer()
	}
	a.recordLeaseOutcome(err)
	return err
}

func (a *Account) recordLeaseOutcome(err error) {
	if err != nil && !errors.Is(err, ErrSpent) {
		err = fmt.Errorf("%w, which the first origin %s keeps: %w", ErrNoLease, a.config.Catalogs.Current().Origins[0].Address, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case <-a.leaseDue: // It was about the previous lease.
	default:
	}
	a.leaseError = err
	a.reserveLocked()
}

// returnLease gives the unused lease back. If the first origin does not answer, a listed server keeps it for its next process.
func (a *Account) returnLease() {
	if current := a.config.Catalogs.Current(); current.EgressLimit > 0 && !a.isFirstOrigin() {
		if a.computeFraction(current) == 0 {
			a.mutex.Lock()
			a.state.Held.Ceiling = 0
			a.mutex.Unlock()
		}
		defer a.startReleases(context.Background())()
		_ = a.requestLeases(context.Background(), firstLeaseTimeout, 0)
	}
}

// computeFraction is zero for a server that the catalog no longer lists.
func (a *Account) computeFraction(current *catalog.Catalog) float64 {
	switch share := catalog.FindShare(current.Origins, a.getAddress()); {
	case a.config.Identity.Role() == identity.RoleOrigin && share > 0:
		return originFraction * share
	case slices.Contains(current.Coordinators, a.getAddress()), a.config.GetCoordinatorAddress != nil && slices.Contains(current.Coordinators, a.config.GetCoordinatorAddress()):
		return coordinatorFraction
	default:
		return 0
	}
}

// requestLeases sends one request for each of fractions, on one connection.
func (a *Account) requestLeases(ctx context.Context, timeout time.Duration, fractions ...float64) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	endpoint, err := transport.Listen(transport.Config{Identity: a.config.Identity, Host: a.config.Host})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	endpoint.SetRevokedKeys(a.config.Catalogs.Current().RevokedKeys)
	a.config.Limiter.ChargeBytes(dialBytes)
	conn, err := endpoint.DialServer(ctx, a.config.Catalogs.Current().Origins[0].Address, identity.RoleOrigin)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	a.config.Limiter.ChargeBytes(exchangeBytes)
	for _, fraction := range fractions {
		if err = a.requestLease(conn, fraction); err != nil && !errors.Is(err, ErrSpent) {
			break
		}
	}
	return err
}

func (a *Account) requestLease(conn *transport.Conn, fraction float64) error {
	request, err := a.buildRequest(fraction)
	if err != nil {
		return err
	}
	if err := conn.Send(request); err != nil {
		return err
	}
	message, err := conn.Receive()
	if err != nil {
		return err
	}
	response, isResponse := message.(*wire.LeaseResponse)
	if !isResponse {
		return fmt.Errorf("%w: %T answers a lease request", wire.ErrMalformed, message)
	}
	return a.applyResponse(request, response)
}

// buildRequest stores the request's sequence number and ceiling, so that no later process contradicts them.
func (a *Account) buildRequest(fraction float64) (*wire.LeaseRequest, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current, held := a.followCatalogLocked(), &a.state.Held
	if fraction == 0 {
		held.Ceiling = 0
	}
	if a.state.Count > held.Ceiling {
		a.reserveLocked()
	}
	a.state.RequestSequence++
	request := a.describeLeaseLocked(current, fraction)
	request.OtherSentBytes = a.listRecordedCountsLocked(current)
	return request, a.storeLocked()
}

func (a *Account) describeLeaseLocked(current *catalog.Catalog, fraction float64) *wire.LeaseRequest {
	held := a.state.Held
	return &wire.LeaseRequest{
		Total: getTotalID(current), Limit: current.EgressLimit, Offset: current.EgressStart.ComputeOffset(), Account: a.state.ID, ConvertedAddress: a.state.ConvertedAddress,
		Sequence: a.state.RequestSequence, GrantedSequence: held.Sequence,
		SentBytes: a.countSentLocked() + a.computeClosingBytes(current, a.config.Limiter.CountUnacknowledgedBytes()), Ceiling: held.Ceiling, Fraction: fraction,
		AddressChecksums: a.listAddressChecksums(),
	}
}

func (a *Account) applyResponse(request *wire.LeaseRequest, response *wire.LeaseResponse) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case response.HasOtherTotal || request.Account != a.state.ID:
		return errors.New("that origin follows another total; copy the newest operator directory to every server")
	case response.IsRepeated:
		err := errors.New("the stored count was older than its lease")
		a.resetLocked(newState(err))
		return err
	}
	a.state.Held = lease{Sequence: request.Sequence, Ceiling: response.Ceiling, SentBytes: request.SentBytes, Limit: response.Limit, Offset: request.Offset}
	a.unleasedBytes, a.releaseCredit = response.UnleasedBytes, newReleaseCredit()
	switch {
	case request.Fraction == 0:
		return errors.New("the catalog no longer lists this server")
	case response.Ceiling-request.SentBytes < minLeaseBytes:
		return newSpentError(response.Limit)
	default:
		return nil
	}
}
