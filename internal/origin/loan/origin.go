package loan

import (
	"errors"
	"fmt"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

var errReplacedLink = errors.New("the coordinator has opened another link")

// remoteCoordinator is what an origin withholds for one coordinator.
type remoteCoordinator struct {
	term term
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

// grantShare returns nil if conn has been replaced. The coordinator has sent request after previousResponseTime.
func (d *Divider) grantShare(address string, conn *transport.Conn, request *wire.LoanRequest, previousResponseTime time.Time) (response *wire.LoanResponse) {
	liveSeedingBytes := d.config.Limiter.MeasureUsage().LiveSeedingBytes
	d.update(func() {
		remote, limits := d.coordinators[address], d.computeShareRangeLocked(address)
		if remote == nil || remote.conn != conn {
			return
		}
		// Live seeding precedes control messages, as it does within one process.
		lendableFraction := 1 - UsageFactor*d.live.measureRate(liveSeedingBytes, Duration)/float64(max(d.originRate, 1))
		limit := max(limits.base, min(limits.maximum, convertFraction(lendableFraction/float64(max(len(d.catalog.Coordinators), 1)))))
		granted := min(share(request.RequestedShare), limit)
		if remote.term = (term{max(granted, share(request.UsedShare)), time.Now().Add(Duration)}); remote.term.share < limits.base {
			remote.term.expiry = previousResponseTime.Add(Duration - expiryMargin)
		}
		response = &wire.LoanResponse{GrantedShare: uint32(granted), OriginRate: d.originRate}
	})
	return response
}

func receiveMessage[M wire.Message](conn *transport.Conn) (M, error) {
	message, err := conn.Receive()
	expected, matches := message.(M)
	if err == nil && !matches {
		err = fmt.Errorf("%w: %T on a loan link, expected %T", wire.ErrMalformed, message, expected)
	}
	return expected, err
}
