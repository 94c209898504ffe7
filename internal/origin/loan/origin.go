package loan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// liveReserveFactor allows for the bursts in which chunks are seeded.
	liveReserveFactor = 1.25
	// offerDelay is the time without a link after which the origin dials the coordinator.
	offerDelay = 3 * time.Second
)

var errReplacedLink = errors.New("the coordinator has opened another link")

// remoteCoordinator is what an origin withholds for one coordinator.
type remoteCoordinator struct {
	term term
	// requested is the share of its last request, which counts until the term ends.
	requested share
	// conn is its last link, or nil. A delayed request on any other could contradict the later ones.
	conn *transport.Conn
}

func (d *Divider) followCoordinatorsLocked() {
	for _, address := range d.catalog.Coordinators {
		if d.coordinators[address] == nil {
			d.coordinators[address] = &remoteCoordinator{term: term{d.computeShareRangeLocked(address).maximum, d.inheritedUntil}}
		}
	}
	delete(d.coordinators, d.coordinatorAddress) // It uses the same limiter.
}

// OfferLinks dials each coordinator that has no link, until ctx is done. The origin's listen backlog may be full
// of members while that of a restarted coordinator is empty, and a coordinator may hold a link that this process does not know.
func (d *Divider) OfferLinks(ctx context.Context, endpoint *transport.Endpoint) {
	var offers sync.WaitGroup
	defer offers.Wait()
	var isOffering sync.Map
	for wait.Sleep(ctx, d.computeOfferDelay()) {
		for _, address := range d.listUnlinkedCoordinators() {
			if _, isRunning := isOffering.LoadOrStore(address, true); !isRunning {
				offers.Go(func() {
					defer isOffering.Delete(address)
					_ = d.offerLink(ctx, endpoint, address) // The poll between servers reports a silent coordinator.
				})
			}
		}
	}
}

func (d *Divider) computeOfferDelay() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(offerDelay, computePause(dialBytes, computeShareRange(max(len(d.catalog.Coordinators), 1), true).base.applyTo(d.originRate)))
}

func (d *Divider) listUnlinkedCoordinators() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(d.catalog.Coordinators), func(address string) bool {
		return d.coordinators[address] == nil || d.coordinators[address].conn != nil
	})
}

func (d *Divider) offerLink(ctx context.Context, endpoint *transport.Endpoint, address string) error {
	conn, err := d.dialServer(ctx, endpoint, address, identity.RoleCoordinator)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	link, err := exchangeMessages[*wire.LoanLink](conn, &wire.LoanLink{Address: d.config.GetOriginAddress()})
	if err != nil {
		return err
	}
	return d.ServeLink(conn, link)
}

// ServeLink answers link and the later requests on conn, until that fails.
func (d *Divider) ServeLink(conn *transport.Conn, link *wire.LoanLink) error {
	if role := conn.Remote().Role; role != identity.RoleCoordinator {
		return fmt.Errorf("%w: a loan link from role %v, expected a coordinator", wire.ErrMalformed, role)
	}
	budget.SetPriority(conn.NetConn(), budget.LoanExchange)
	remote, response := d.addLink(conn, link.Address)
	defer d.removeLink(remote, conn)
	for {
		responseTime := time.Now()
		if err := conn.Send(response); err != nil {
			return err
		}
		request, err := receiveMessage[*wire.LoanRequest](conn)
		if err != nil {
			return err
		}
		if err := request.Validate(); err != nil {
			return err
		}
		if response = d.grantShare(link.Address, conn, request, responseTime); response == nil {
			return errReplacedLink
		}
	}
}

func (d *Divider) addLink(conn *transport.Conn, address string) (remote *remoteCoordinator, response *wire.LoanResponse) {
	d.update(func() {
		d.followCatalogLocked()
		if remote = d.coordinators[address]; remote == nil {
			remote = &remoteCoordinator{}
			d.coordinators[address] = remote
		} else if remote.conn != nil {
			_ = remote.conn.Close() // It neither blocks nor fails.
		}
		remote.conn, response = conn, &wire.LoanResponse{OriginRate: d.originRate}
	})
	return remote, response
}

func (d *Divider) removeLink(remote *remoteCoordinator, conn *transport.Conn) {
	d.update(func() {
		if remote.conn == conn {
			remote.conn = nil
		}
	})
}

// computeUnclaimedShareLocked returns what the other coordinators leave of poolFraction for the one at address. Each claims what it
// has, at least its base share, and its request up to an equal part. So one that has more gives that back with its next renewal.
func (d *Divider) computeUnclaimedShareLocked(address string, poolFraction float64) share {
	now, unclaimed := time.Now(), convertFraction(poolFraction)
	equalPart := unclaimed / share(max(len(d.catalog.Coordinators), 1))
	for otherAddress, other := range d.coordinators {
		claimed := d.computeShareRangeLocked(otherAddress).base
		if now.Before(other.term.expiry) {
			claimed = max(claimed, other.term.share, min(other.requested, equalPart))
		}
		if otherAddress != address {
			unclaimed -= min(claimed, unclaimed)
		}
	}
	return unclaimed
}

// grantShare returns nil if conn has been replaced. The coordinator has sent request after previousResponseTime.
func (d *Divider) grantShare(address string, conn *transport.Conn, request *wire.LoanRequest, previousResponseTime time.Time) (response *wire.LoanResponse) {
	live := budget.Usage{SpentBytes: d.config.Limiter.MeasureUsage().LiveSeedingBytes}
	d.update(func() {
		remote, limits := d.coordinators[address], d.computeShareRangeLocked(address)
		if remote == nil || remote.conn != conn {
			return
		}
		// Live seeding precedes control messages, as it does within one process.
		lendableFraction := 1 - liveReserveFactor*d.live.estimateDemand(time.Now(), live, 0)/float64(max(d.originRate, 1))
		limit := max(limits.base, min(limits.maximum, d.computeUnclaimedShareLocked(address, min(lendableFraction, MaxFraction))))
		remote.requested = share(request.RequestedShare)
		granted := min(remote.requested, limit)
		if remote.term = (term{max(granted, share(request.UsedShare)), time.Now().Add(Duration)}); remote.term.share < limits.base {
			remote.term.expiry = previousResponseTime.Add(Duration - expiryMargin)
		}
		response = &wire.LoanResponse{GrantedShare: uint32(granted), OriginRate: d.originRate}
	})
	return response
}
