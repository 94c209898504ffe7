package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport/nat/entries"
)

// Without UDP the TCP punch has no fallback, so both members dial for as long as the attempt lasts.
// Each is a TLS client, and the signalled one names its dial a reverse dial. The handshake
// therefore completes whether a SYN meets the other dial or the listener (journal/tcp-punch.md).

// punchRedialInterval is the mean pause after a SYN that a router has refused. Its own
// router keeps the entry meanwhile, so the other member's SYN reaches the listener.
const punchRedialInterval = 200 * time.Millisecond

// punchTCPOnly is the side of such a punch that called Connect.
func (e *Endpoint) punchTCPOnly(ctx context.Context, member identity.MemberID, address netip.AddrPort, signal func() error) (_ *Conn, err error) {
	defer func() {
		if err == nil || errors.Is(err, context.DeadlineExceeded) {
			e.traversal.RecordTCPPunch(err == nil)
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reverseDial sync.WaitGroup
	var reversed *Conn
	var reverseErr error
	reverseDial.Go(func() {
		defer cancel()
		if wait.Sleep(ctx, tcpPunchLead) {
			reversed, reverseErr = e.awaitReverseDial(ctx, member, signal)
		}
	})
	dialed, err := e.dialUntilPunched(ctx, entries.Dial, member, address, "")
	cancel()
	reverseDial.Wait()
	switch {
	case reversed != nil && dialed != nil:
		reversed.shutDown()
		return dialed, nil
	case reversed != nil:
		return reversed, nil
	case errors.Is(err, context.Canceled) && reverseErr != nil:
		return nil, reverseErr
	default:
		return dialed, err
	}
}

// dialUntilPunched is dialMemberTCP for a member behind a router. It uses only the listening port.
func (e *Endpoint) dialUntilPunched(ctx context.Context, purpose entries.Purpose, member identity.MemberID, address netip.AddrPort, serverName string) (*Conn, error) {
	for {
		socket, err := e.openSocket(ctx, purpose, address, true)
		if err == nil {
			return e.negotiateHandshake(ctx, e.newTCPStream(socket), member, e.cloneTLSConfig(serverName))
		}
		existing := e.findOpenConn(address)
		isBeingDelivered := hasJustConnected(existing) && existing.serverName == reverseDialName // to awaitReverseDial
		if existing != nil && !isBeingDelivered {
			return nil, ErrAlreadyConnected
		}
		if !isPortConflict(err) && !IsRefused(err) && !isHostUnreachable(err) {
			return nil, fmt.Errorf("punch towards %s: %w", address, err)
		}
		if !wait.Sleep(ctx, e.config.Host.RandomDuration(2*punchRedialInterval)) {
			return nil, fmt.Errorf("punch towards %s: %w (last attempt: %w)", address, ctx.Err(), err)
		}
	}
}
