package loan

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// Requests ahead of the renewal are at least minRequestInterval apart, and beyond requestBurst of them as far as computePause says.
	minRequestInterval = 150 * time.Millisecond
	requestBurst       = 6
	minRedialDelay     = 250 * time.Millisecond
	maxRedialDelay     = time.Second
	// A surge starts at surgeFactor times the base share (journal/one-budget.md).
	surgeFactor = 4
	// Beyond surgeBurst such requests there is one in surgeInterval, so that recurring bursts do not take from the origins.
	surgeBurst    = 10
	surgeInterval = 10 * time.Second
)

// remoteOrigin is what a coordinator uses of one origin's rate.
type remoteOrigin struct {
	term term
	// rate is the origin's, in bytes per second, as it has stated or else by the catalog.
	rate     int64
	isLinked bool
	// offers passes a connection that the origin has dialed to the link, which then owns it.
	offers chan *transport.Conn
}

// followOriginsLocked keeps the terms of removed origins, which may be listed again before those end.
func (d *Divider) followOriginsLocked() {
	for _, remote := range d.origins {
		remote.rate = 0
		d.endBorrowingLocked(remote)
	}
	if !d.config.HasCoordinator {
		return
	}
	for _, origin := range d.catalog.Origins {
		if d.origins[origin.Address] == nil {
			d.origins[origin.Address] = &remoteOrigin{term: term{d.computeShareRangeLocked(d.coordinatorAddress).minimum, d.inheritedUntil}, offers: make(chan *transport.Conn)}
		}
		d.origins[origin.Address].rate = int64(float64(d.budget) * origin.Share)
	}
}

// endBorrowingLocked precedes the next link, whose first request replaces what the origin withholds.
func (d *Divider) endBorrowingLocked(remote *remoteOrigin) {
	remote.isLinked, remote.term.share = false, min(remote.term.share, d.computeShareRangeLocked(d.coordinatorAddress).base)
}

// MaintainLinks links the process's coordinator to each origin in another process, until ctx is done.
func (d *Divider) MaintainLinks(ctx context.Context, endpoint *transport.Endpoint) {
	for ctx.Err() == nil {
		linkContext, cancel := context.WithCancel(ctx)
		var links sync.WaitGroup
		d.mutex.Lock()
		outdated, limits := d.linksOutdated.Changed(), d.computeShareRangeLocked(d.coordinatorAddress)
		for _, origin := range d.catalog.Origins {
			if origin.Address != d.originAddress {
				added := &link{divider: d, remote: d.origins[origin.Address], limits: limits, ownAddress: d.coordinatorAddress, outdated: outdated}
				added.surgeRequests = rate.NewLimiter(rate.Every(surgeInterval), surgeBurst)
				links.Go(func() { added.redial(linkContext, endpoint, origin.Address) })
			}
		}
		d.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-outdated:
		}
		cancel()
		links.Wait()
	}
}

// link is a coordinator's side of one pair, under one list of servers.
type link struct {
	divider    *Divider
	remote     *remoteOrigin // guarded by divider.mutex
	limits     shareRange
	ownAddress string
	outdated   <-chan struct{}
	demand     demandMeter
	// earlyRequests limits the requests ahead of the renewal, and surgeRequests those of a surge above the base share.
	earlyRequests, surgeRequests *rate.Limiter
	// surge is the last result of updateSurgeLocked.
	surge share
}

// AcceptOffer takes a connection on which an origin has sent offer, and returns when that is closed.
func (d *Divider) AcceptOffer(ctx context.Context, conn *transport.Conn, offer *wire.LoanLink) error {
	d.mutex.Lock()
	remote := d.origins[offer.Address]
	d.mutex.Unlock()
	if remote == nil || conn.Remote().Role != identity.RoleOrigin {
		return fmt.Errorf("a loan link is offered for %q by role %v, expected a listed origin", offer.Address, conn.Remote().Role)
	}
	budget.SetPriority(conn.NetConn(), budget.LoanExchange)
	select {
	case remote.offers <- conn:
		<-conn.Done()
	case <-time.After(Duration):
	case <-ctx.Done():
	}
	return nil
}

// redial keeps one connection at a time. An offered one replaces it, because the origin has none.
func (l *link) redial(ctx context.Context, endpoint *transport.Endpoint, address string) {
	var offered *transport.Conn
	for ctx.Err() == nil {
		first := offered
		stop := wait.StartTask(ctx, func(ctx context.Context) { l.useConnections(ctx, endpoint, address, first) })
		select {
		case <-ctx.Done():
		case offered = <-l.remote.offers:
		}
		if stop(); offered != first && ctx.Err() != nil {
			offered.Close()
		}
	}
}

// useConnections begins with first, unless that is nil, and then dials.
func (l *link) useConnections(ctx context.Context, endpoint *transport.Endpoint, address string, first *transport.Conn) {
	useConnection := func(conn *transport.Conn) wait.Outcome {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		defer l.divider.update(func() { l.divider.endBorrowingLocked(l.remote) })
		start := time.Now()
		if l.renewLoans(ctx, conn); time.Since(start) < Duration {
			return wait.Failed
		}
		return wait.Stable
	}
	if first != nil {
		useConnection(first)
	}
	backoff := wait.Backoff{Initial: minRedialDelay, Maximum: max(maxRedialDelay, l.computePause(dialBytes))}
	wait.Retry(ctx, backoff.ComputeDelay, func(int) wait.Outcome {
		conn, err := l.divider.dialServer(ctx, endpoint, address, identity.RoleOrigin)
		if err != nil {
			return wait.Failed
		}
		return useConnection(conn)
	})
}

func (l *link) computePause(byteCount int) time.Duration {
	l.divider.mutex.Lock()
	defer l.divider.mutex.Unlock()
	return computePause(byteCount, l.limits.base.applyTo(l.remote.rate))
}

// renewLoans returns when conn fails. The poll between servers reports a silent origin.
func (l *link) renewLoans(ctx context.Context, conn *transport.Conn) {
	response, err := exchangeMessages[*wire.LoanResponse](conn, &wire.LoanLink{Address: l.ownAddress})
	if err != nil {
		return
	}
	l.updateIfCurrent(func() { l.remote.rate, l.remote.isLinked = response.OriginRate, true })
	l.earlyRequests = rate.NewLimiter(rate.Every(l.computePause(exchangeBytes)), requestBurst)
	var requestTime time.Time
	for isFirst := true; isFirst || l.waitUntilDue(ctx, requestTime); isFirst = false {
		requestTime = time.Now()
		usage := l.divider.config.Limiter.MeasureUsage()
		var request *wire.LoanRequest
		if l.updateIfCurrent(func() { request = l.buildRequestLocked(usage, isFirst) }); request == nil {
			continue
		}
		if response, err = exchangeMessages[*wire.LoanResponse](conn, request); err != nil {
			return
		}
		l.updateIfCurrent(func() {
			l.remote.rate, l.remote.term.share = response.OriginRate, share(min(response.GrantedShare, request.RequestedShare))
			if l.remote.term.share > l.limits.base {
				l.remote.term.expiry = requestTime.Add(Duration - expiryMargin)
			}
		})
	}
}

// updateIfCurrent is Divider.update, unless another list of servers applies.
func (l *link) updateIfCurrent(change func()) {
	l.divider.update(func() {
		select {
		case <-l.outdated:
		default:
			change()
		}
	})
}

// waitUntilDue returns true at the time of the next renewal, or earlier if the coordinator lacks tokens.
// The loan counts from lastRequestTime, so a slow answer delays the renewal only up to maxRenewalInterval from then.
func (l *link) waitUntilDue(ctx context.Context, lastRequestTime time.Time) bool {
	renewalContext, cancel := context.WithTimeout(ctx, min(renewalInterval, maxRenewalInterval-time.Since(lastRequestTime)))
	defer cancel()
	var shortage <-chan struct{}
	if wait.Sleep(ctx, minRequestInterval) && l.earlyRequests.Tokens() >= 1 {
		if l.demand.growth > 0 || l.surge > 0 { // The last request was a guess.
			return l.earlyRequests.Allow()
		}
		if l.mayBorrowMore() {
			shortage = l.divider.config.Limiter.Shortage()
		}
	}
	select {
	case <-renewalContext.Done():
	case <-shortage:
		l.earlyRequests.Allow()
	}
	return ctx.Err() == nil
}

func (l *link) mayBorrowMore() bool {
	l.divider.mutex.Lock()
	defer l.divider.mutex.Unlock()
	return l.divider.originRate == 0 && l.remote.term.getShare(time.Now(), l.limits.base) < l.limits.maximum
}

// buildRequestLocked lowers the coordinator's share to what the request promises. It returns nil if both sides may stay at the base share.
func (l *link) buildRequestLocked(usage budget.Usage, isFirst bool) *wire.LoanRequest {
	now, requested := time.Now(), l.computeRequestedShareLocked(usage)
	held := l.remote.term.getShare(now, l.limits.base)
	if requested == l.limits.base && held == requested && !isFirst {
		return nil
	}
	if l.remote.term.share = min(held, requested); l.remote.term.share <= l.limits.base {
		l.remote.term.expiry = now.Add(Duration)
	}
	return &wire.LoanRequest{UsedShare: uint32(l.remote.term.share), RequestedShare: uint32(requested)}
}

// computeRequestedShareLocked divides the demand that the unlinked origins do not cover among the linked ones.
// A coordinator beside a running origin uses that origin's rate.
func (l *link) computeRequestedShareLocked(usage budget.Usage) share {
	lowest := l.limits.minimum
	isLendingWorthwhile := float64((l.limits.base - lowest).applyTo(l.remote.rate)) >= minLoanRate
	if !isLendingWorthwhile {
		lowest = l.limits.base
	}
	if l.divider.originRate > 0 {
		return lowest
	}
	demand := l.demand.estimateDemand(time.Now(), usage, l.divider.config.Limiter.Portion().Rate)
	demand += l.divider.config.Limiter.ComputeConnectionReserveRate(float64(l.divider.budget), len(l.divider.catalog.Coordinators))
	lowest = max(lowest, l.updateSurgeLocked(usage))
	var linkedRate int64
	for _, remote := range l.divider.origins {
		if remote.isLinked {
			linkedRate += remote.rate
		} else {
			demand -= float64(remote.term.getShare(time.Now(), l.limits.base).applyTo(remote.rate))
		}
	}
	return min(max(convertFraction(demand/float64(max(linkedRate, 1))), lowest), l.limits.maximum)
}

// updateSurgeLocked returns the least share to request after a backlog that began below the base share. The backlog
// understates that demand, because members wait in the listen queue or for an answer before they cause more. Without a backlog
// the result falls to the base share and then to zero. It exceeds the base share only while an early request can lower it again.
func (l *link) updateSurgeLocked(usage budget.Usage) share {
	isLending := l.remote.term.getShare(time.Now(), l.limits.base) < l.limits.base
	if l.surge /= surgeFactor; usage.BacklogBytes > 0 && (isLending || l.surge > 0) {
		l.surge = surgeFactor * l.limits.base
	}
	if l.surge > l.limits.base && (l.earlyRequests.Tokens() < 1 || !l.surgeRequests.Allow()) {
		l.surge = l.limits.base
	}
	if l.surge < l.limits.base {
		l.surge = 0
	}
	return l.surge
}
