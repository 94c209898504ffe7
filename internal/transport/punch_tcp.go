package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat/entries"
)

// Between two NATs that preserve ports, the SYN of each member opens the way
// for the other's, and they meet in one connection (RFC 5382, section 4.2).
// It is tried first because TCP takes a fraction of the CPU time of QUIC.

const (
	// tcpPunchTimeout is how long both members delay the UDP punch.
	tcpPunchTimeout = 400 * time.Millisecond
	// tcpPunchLead lets the first SYN leave before the signal.
	tcpPunchLead = 2 * time.Millisecond
)

func canPunchTCP(local, remote wire.Route) bool {
	preservesPort := func(route wire.Route) bool { return route.KeepsTCPPort() && route.UDP.Port() == route.Local.Port() }
	return preservesPort(local) && preservesPort(remote)
}

// punchBothAndDial returns the connection of whichever punch the other member completes.
func (e *Endpoint) punchBothAndDial(ctx context.Context, member identity.MemberID, remote wire.Route, signal func() error) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var tcpPunch sync.WaitGroup
	var tcpConn *Conn
	var tcpErr error
	isTCPConnected := func() bool { return tcpErr == nil || errors.Is(tcpErr, ErrAlreadyConnected) }
	tcpPunch.Go(func() {
		tcpConn, tcpErr = e.dialMemberTCP(ctx, member, remote.Public)
		if isTCPConnected() {
			cancel()
		}
	})
	udpConn, udpErr := e.signalAndFallBack(ctx, member, remote, signal)
	cancel()
	tcpPunch.Wait()
	if !isTCPConnected() {
		return udpConn, udpErr
	}
	if udpConn != nil {
		udpConn.shutDown()
	}
	return tcpConn, tcpErr
}

// signalAndFallBack signals member, and starts the UDP punch unless ctx ends first.
// An unused UDP mapping would outlive a change of the device's address, as the TCP
// mapping does, and leave the pair no path.
func (e *Endpoint) signalAndFallBack(ctx context.Context, member identity.MemberID, remote wire.Route, signal func() error) (*Conn, error) {
	if !wait.Sleep(ctx, tcpPunchLead) {
		return nil, ctx.Err()
	}
	if err := signal(); err != nil {
		return nil, fmt.Errorf("punch towards %s: %w", remote.Public, err)
	}
	if !wait.Sleep(ctx, tcpPunchTimeout) {
		return nil, ctx.Err()
	}
	return e.punchAndDial(ctx, member, remote, signal)
}

// answerTCPPunch dials remote, but takes the server's side of the handshake.
// tcpPunchTimeout runs until the ClientHello arrives: if both members called Connect,
// their two answers can meet in a connection on which neither sends one.
func (e *Endpoint) answerTCPPunch(ctx context.Context, remote wire.Route) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(tcpPunchTimeout, cancel)
	defer timer.Stop()
	socket, err := e.openSocket(ctx, entries.Answer, remote.Public, true)
	if isPortConflict(err) {
		<-ctx.Done() // The other SYN has probably reached the listener.
	}
	if err != nil {
		return nil, err
	}
	tlsConfig := e.tlsConfig.Clone()
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		timer.Stop()
		return e.selectTLSConfig(hello)
	}
	stream := e.newTCPStream(socket)
	stream.Conn = tls.Server(&stream.batcher, tlsConfig)
	return e.authenticateTCP(ctx, stream, stream.HandshakeContext)
}
