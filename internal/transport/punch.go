package transport

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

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
	readyID := makeReadyID(member, e.config.Identity.Member())
	ready, ok := e.datagrams.addWaiter(readyID)
	if !ok {
		return nil, ErrAlreadyConnected
	}
	defer e.datagrams.removeWaiter(readyID)
	targets := listPunchTargets(e.Route(), remote)
	source, err := repeatUntilDelivery(ctx, ready, func(attempt int) error {
		e.sendDatagram(datagramID{kind: kindOpen}, targets...)
		return repeatSignal(attempt, signal)
	})
	if err != nil {
		return nil, fmt.Errorf("punch towards %v: %w", targets, err)
	}
	if !slices.ContainsFunc(targets, func(target netip.AddrPort) bool { return target.Addr() == source.Addr() }) {
		return nil, fmt.Errorf("punch towards %v: the answer came from %s", targets, source)
	}
	return e.dialQUIC(ctx, source)
}

// punchAndAccept is the side of a hole punch that called Answer.
func (e *Endpoint) punchAndAccept(ctx context.Context, member identity.MemberID, remote wire.Route) error {
	// A concurrent answer to the same member gets a nil channel, and punches until ctx ends.
	arrived, isFirst := e.arrivals.addWaiter(member)
	if isFirst {
		defer e.arrivals.removeWaiter(member)
	}
	if canPunchTCP(e.Route(), remote) {
		if conn, err := e.answerTCPPunch(ctx, remote); err == nil {
			return e.acceptAnswered(conn, member)
		} else if len(arrived) > 0 || hasJustConnected(e.findOpenConn(remote.Public)) {
			return nil
		}
	}
	if err := e.startQUIC(); err != nil {
		return err
	}
	targets := listPunchTargets(e.Route(), remote)
	defer e.quicPermits.permitTargets(targets)()
	_, err := repeatUntilDelivery(ctx, arrived, func(int) error {
		e.sendDatagram(makeReadyID(e.config.Identity.Member(), member), targets...)
		return nil
	})
	return err
}

func makeReadyID(sender, receiver identity.MemberID) datagramID {
	return datagramID{kindReady, uint64(sender)<<32 | uint64(receiver)}
}

// listPunchTargets returns the addresses of remote at which a punch can succeed.
func listPunchTargets(local, remote wire.Route) (targets []netip.AddrPort) {
	if local.SharesRouter(remote) {
		targets = append(targets, remote.Local)
	}
	if local.IPv6.IsValid() && remote.IPv6.IsValid() {
		targets = append(targets, remote.IPv6)
	}
	if local.Reachability == wire.Punchable && remote.Reachability == wire.Punchable && remote.UDP.IsValid() {
		targets = append(targets, remote.UDP)
	}
	return targets
}
