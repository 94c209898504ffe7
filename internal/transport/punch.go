package transport

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Both members send datagrams to each other's external address. Each one opens
// the sender's NAT, so the first sent after both have started gets through.
// The signal that starts the second member is the only timing needed.

// punchAndDial is the side of a hole punch that called Connect.
func (e *Endpoint) punchAndDial(ctx context.Context, member identity.MemberID, remote wire.Route, signal func() error) (*Conn, error) {
	if err := e.startQUIC(); err != nil {
		return nil, err
	}
	readyID := makePunchID(kindReady, member, e.config.Identity.Member())
	ready, ok := e.datagrams.addWaiter(readyID)
	if !ok {
		return nil, ErrAlreadyConnected
	}
	defer e.datagrams.removeWaiter(readyID)
	targets := listPunchTargets(e.Route(), remote)
	source, err := repeatUntilDelivery(ctx, ready, func(attempt int) error {
		e.sendDatagram(makePunchID(kindOpen, e.config.Identity.Member(), member), targets...)
		return repeatSignal(attempt, signal)
	})
	if err == nil {
		err = checkPunchSource(source, targets)
	}
	if err != nil {
		return nil, fmt.Errorf("punch towards %v: %w", targets, err)
	}
	return e.dialQUIC(ctx, source)
}

// punchAndAccept is the side of a hole punch that called Answer.
func (e *Endpoint) punchAndAccept(ctx context.Context, member identity.MemberID, remote wire.Route) error {
	punch := e.expectPunch(member, listPunchTargets(e.Route(), remote))
	defer punch.stop()
	if canPunchTCP(e.Route(), remote) {
		if conn, err := e.answerTCPPunch(ctx, remote); err == nil {
			return e.acceptAnswered(conn, member)
		} else if len(punch.arrived) > 0 || hasJustConnected(e.findOpenConn(remote.Public)) {
			return nil
		}
	}
	if err := e.startQUIC(); err != nil {
		return err
	}
	return e.inviteHandshake(ctx, punch)
}

// inboundPunch is the state of the side that accepts the handshake.
type inboundPunch struct {
	readyID datagramID
	targets []netip.AddrPort
	// opened has the source of the dialer's kindOpen, and arrived reports its connection.
	// A concurrent punch for the same member has nil channels, and runs until its timeout.
	opened  <-chan netip.AddrPort
	arrived <-chan struct{}
	stop    func()
}

// expectPunch admits the datagrams and the handshake of member until stop is called.
func (e *Endpoint) expectPunch(member identity.MemberID, targets []netip.AddrPort) *inboundPunch {
	self := e.config.Identity.Member()
	openID := makePunchID(kindOpen, member, self)
	opened, ownsOpened := e.datagrams.addWaiter(openID)
	arrived, ownsArrived := e.arrivals.addWaiter(member)
	revokePermits := e.quicPermits.permitTargets(targets)
	return &inboundPunch{makePunchID(kindReady, self, member), targets, opened, arrived, func() {
		revokePermits()
		if ownsOpened {
			e.datagrams.removeWaiter(openID)
		}
		if ownsArrived {
			e.arrivals.removeWaiter(member)
		}
	}}
}

// inviteHandshake sends kindReady until the dialer has connected. It also answers each
// kindOpen at its source, because a symmetric NAT gives that a port that no route lists.
func (e *Endpoint) inviteHandshake(ctx context.Context, punch *inboundPunch) error {
	var responder sync.WaitGroup
	defer responder.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responder.Go(func() {
		for {
			select {
			case source := <-punch.opened:
				if checkPunchSource(source, punch.targets) == nil {
					e.sendDatagram(punch.readyID, source)
				}
			case <-ctx.Done():
				return
			}
		}
	})
	_, err := repeatUntilDelivery(ctx, punch.arrived, func(int) error {
		e.sendDatagram(punch.readyID, punch.targets...)
		return nil
	})
	return err
}

func checkPunchSource(source netip.AddrPort, targets []netip.AddrPort) error {
	if !slices.ContainsFunc(targets, func(target netip.AddrPort) bool { return target.Addr() == source.Addr() }) {
		return fmt.Errorf("the answer came from %s", source)
	}
	return nil
}

func makePunchID(kind datagramKind, sender, receiver identity.MemberID) datagramID {
	return datagramID{kind, uint64(sender)<<32 | uint64(receiver)}
}

// listPunchTargets returns the addresses of remote at which a punch can succeed.
func listPunchTargets(local, remote wire.Route) (targets []netip.AddrPort) {
	if local.SharesRouter(remote) {
		targets = append(targets, remote.Local)
	}
	if local.SharesIPv6(remote) {
		targets = append(targets, remote.IPv6)
	}
	if local.Reachability.CanPunch(remote.Reachability) && remote.UDP.IsValid() {
		targets = append(targets, remote.UDP)
	}
	return targets
}
