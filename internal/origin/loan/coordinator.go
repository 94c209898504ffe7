package loan

import (
	"context"
	"net"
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
	// Requests ahead of the renewal are at least minRequestInterval apart. Beyond requestBurst of them they take at most
	// requestFraction of the coordinator's base share, and so do failed dials of dialBytes.
	minRequestInterval = 50 * time.Millisecond
	requestBurst       = 4
	requestFraction    = 0.05
	dialBytes          = 256
	minRedialDelay     = 250 * time.Millisecond
	maxRedialDelay     = time.Second
)

// remoteOrigin is what a coordinator uses of one origin's rate.
type remoteOrigin struct {
	term term
	// rate is the origin's, in bytes per second, as it has stated or else by the catalog.
	rate     int64
	isLinked bool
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
			d.origins[origin.Address] = &remoteOrigin{term: term{d.computeShareRangeLocked(d.coordinatorAddress).minimum, d.inheritedUntil}}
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
	usage      rateMeter
}

func (l *link) redial(ctx context.Context, endpoint *transport.Endpoint, address string) {
	backoff := wait.Backoff{Initial: minRedialDelay, Maximum: max(maxRedialDelay, l.computePause(dialBytes))}
	dialContext := transport.WithSocketHook(ctx, func(socket net.Conn) { budget.SetPriority(socket, budget.LoanExchange) })
	wait.Retry(ctx, backoff.ComputeDelay, func(int) wait.Outcome {
		attemptContext, cancel := context.WithTimeout(dialContext, 2*Duration)
		conn, err := endpoint.DialServer(attemptContext, address, identity.RoleOrigin)
		cancel()
		if err != nil {
			l.divider.config.Limiter.ChargeBytes(dialBytes)
			return wait.Failed
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		defer l.divider.update(func() { l.divider.endBorrowingLocked(l.remote) })
		start := time.Now()
		if l.renewLoans(ctx, conn); time.Since(start) < Duration {
			return wait.Failed
		}
		return wait.Stable
	})
}

// computePause returns the time in which byteCount bytes are requestFraction of the base share.
func (l *link) computePause(byteCount int) time.Duration {
	l.divider.mutex.Lock()
	defer l.divider.mutex.Unlock()
	return time.Duration(float64(byteCount) / requestFraction / float64(max(l.limits.base.applyTo(l.remote.rate), 1)) * float64(time.Second))
}

// renewLoans returns when conn fails. The poll between servers reports a silent origin.
func (l *link) renewLoans(ctx context.Context, conn *transport.Conn) {
	response, err := exchangeMessages(conn, &wire.LoanLink{Address: l.ownAddress})
	if err != nil {
		return
	}
	l.updateIfCurrent(func() { l.remote.rate, l.remote.isLinked = response.OriginRate, true })
	earlyRequests := rate.NewLimiter(rate.Every(l.computePause(exchangeBytes)), requestBurst)
	for isFirst := true; isFirst || l.waitUntilDue(ctx, earlyRequests); isFirst = false {
		requestTime, usage := time.Now(), l.divider.config.Limiter.MeasureUsage()
		var request *wire.LoanRequest
		if l.updateIfCurrent(func() { request = l.buildRequestLocked(usage, isFirst) }); request == nil {
			continue
		}
		if response, err = exchangeMessages(conn, request); err != nil {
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
func (l *link) waitUntilDue(ctx context.Context, earlyRequests *rate.Limiter) bool {
	renewalContext, cancel := context.WithTimeout(ctx, renewalInterval)
	defer cancel()
	var shortage <-chan struct{}
	if wait.Sleep(ctx, minRequestInterval) && l.mayBorrowMore() && earlyRequests.Tokens() >= 1 {
		shortage = l.divider.config.Limiter.Shortage()
	}
	select {
	case <-renewalContext.Done():
	case <-shortage:
		earlyRequests.Allow()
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
	isShort := usage.BacklogBytes > 0 && l.divider.originRate == 0
	if !isLendingWorthwhile || isShort {
		lowest = l.limits.base
	}
	if l.divider.originRate > 0 {
		return lowest
	}
	demand := UsageFactor*l.usage.measureRate(usage.SpentBytes, minRequestInterval) + float64(usage.BacklogBytes)/backlogTime.Seconds()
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

func exchangeMessages(conn *transport.Conn, request wire.Message) (*wire.LoanResponse, error) {
	defer time.AfterFunc(Duration, func() { conn.Close() }).Stop()
	if err := conn.Send(request); err != nil {
		return nil, err
	}
	return receiveMessage[*wire.LoanResponse](conn)
}
