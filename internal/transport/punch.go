package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/quic-go/quic-go"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat"
	"pollen/internal/transport/nat/entries"
)

// searchDialName is the TLS server name of a connection that SearchAndDial dials.
const searchDialName = "search"

// errArrived ends the context of expectHandshake.
var errArrived = errors.New("the member has connected")

// punchAndDial is the side of a hole punch that called Connect.
func (e *Endpoint) punchAndDial(ctx context.Context, member identity.MemberID, remote wire.Route, signal func() error) (*Conn, error) {
	address, err := e.traversal.Punch(ctx, member, e.listPunchTargets(remote), func(attempt int) error { return repeatSignal(attempt, signal) })
	if errors.Is(err, nat.ErrAlreadyPunching) {
		return nil, ErrAlreadyConnected
	}
	if err != nil {
		return nil, err
	}
	return e.admitAndDialQUIC(ctx, address)
}

func (e *Endpoint) admitAndDialQUIC(ctx context.Context, address netip.AddrPort) (*Conn, error) {
	if err := e.entries.AdmitFlow(entries.Dial, entries.IdentifyFlow("udp", e.address.Port(), address)); err != nil {
		return nil, err
	}
	return e.dialQUIC(ctx, address)
}

// switchToQUIC is punchAndDial after TCP has stalled. A failure makes the next attempt use TCP again.
func (e *Endpoint) switchToQUIC(ctx context.Context, member identity.MemberID, remote wire.Route, signal func() error) (*Conn, error) {
	conn, err := e.punchAndDial(ctx, member, remote, signal)
	if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, ErrAlreadyConnected) {
		e.recordStall(remoteID{member: member}, pathQUIC)
	}
	return conn, err
}

// listPunchTargets treats a public member, which punches only if QUIC is forced or TCP has stalled, as a permissive one.
func (e *Endpoint) listPunchTargets(remote wire.Route) []netip.AddrPort {
	routes := [2]wire.Route{e.Route(), remote}
	for index, route := range routes {
		if route.Reachability == wire.Public {
			routes[index].Reachability, routes[index].UDP = wire.Permissive, route.Public
		}
	}
	return nat.ListPunchTargets(routes[0], routes[1])
}

// punchAndAccept is the side of a hole punch that called Answer.
func (e *Endpoint) punchAndAccept(ctx context.Context, member identity.MemberID, remote wire.Route) error {
	targets := e.listPunchTargets(remote)
	if len(targets) == 0 {
		return ErrUnreachable
	}
	return e.expectHandshake(ctx, member, targets, func(ctx context.Context) error {
		if !e.forcesQUIC && !e.stalls.choosePath(remoteID{member: member}).prefersQUIC && canPunchTCP(e.Route(), remote) {
			if conn, err := e.answerTCPPunch(ctx, remote); err == nil {
				return e.acceptAnswered(conn, member)
			} else if hasJustConnected(e.findOpenConn(remote.Public)) || ctx.Err() != nil {
				return ctx.Err()
			}
		}
		return e.traversal.InviteHandshake(ctx, member, targets)
	})
}

// expectHandshake admits QUIC handshakes from targets while invite runs. It cancels
// invite, and succeeds, when member has connected.
func (e *Endpoint) expectHandshake(ctx context.Context, member identity.MemberID, targets []netip.AddrPort, invite func(context.Context) error) error {
	defer e.quicPermits.permitTargets(targets)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	e.expectedArrivals.Store(&cancel, member)
	defer e.expectedArrivals.Delete(&cancel)
	if err := invite(ctx); !errors.Is(context.Cause(ctx), errArrived) {
		return err
	}
	return nil
}

// reportArrival ends the calls of expectHandshake for member.
func (e *Endpoint) reportArrival(member identity.MemberID) {
	for cancel, expected := range e.expectedArrivals.Range {
		if expected == member {
			(*cancel.(*context.CancelCauseFunc))(errArrived)
		}
	}
}

// SearchAndDial is Connect for routes that need a port search. ctx should have a deadline.
func (e *Endpoint) SearchAndDial(ctx context.Context, member identity.MemberID, request nat.SearchRequester) (*Conn, error) {
	return e.connectMember(ctx, member, func(ctx context.Context) (*Conn, error) {
		socket, address, err := e.traversal.Search(ctx, member, request)
		if err != nil {
			return nil, fmt.Errorf("port search: %w", err)
		}
		session, err := quic.Dial(ctx, socket, net.UDPAddrFromAddrPort(address), e.cloneTLSConfig(searchDialName), e.newQUICConfig())
		if err != nil {
			return nil, errors.Join(fmt.Errorf("QUIC handshake with %s: %w", address, err), socket.Close())
		}
		context.AfterFunc(session.Context(), func() { socket.Close() })
		return e.setUpStream(ctx, session, session.OpenStreamSync, (*quic.Stream).Write)
	})
}

// AnswerSearch is the other side of SearchAndDial, with the parameters of
// nat.Traversal.AnswerSearch. The connection comes out of Accept. ctx should have a deadline.
func (e *Endpoint) AnswerSearch(ctx context.Context, member identity.MemberID, address netip.Addr, ports nat.PortRange, respond func(isAccepted bool)) error {
	return e.expectHandshake(ctx, member, []netip.AddrPort{netip.AddrPortFrom(address, 0)}, func(ctx context.Context) error {
		source, err := e.traversal.AnswerSearch(ctx, member, address, ports, respond)
		if err != nil {
			return err
		}
		return e.traversal.InviteHandshake(ctx, member, []netip.AddrPort{source})
	})
}

// HasSearchedConn reports whether a connection to member took a port search.
func (e *Endpoint) HasSearchedConn(member identity.MemberID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.connsByMember[member], func(conn *Conn) bool { return conn.serverName == searchDialName })
}
