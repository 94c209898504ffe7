package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"github.com/quic-go/quic-go"

	"pollen/internal/protocol/identity"
)

// SearchRequester makes the other member call AnswerSearch with predictedPort. If it
// accepts, the result is its UDP address, with the IP address that a coordinator observed.
type SearchRequester func(ctx context.Context, predictedPort uint16) (netip.AddrPort, error)

// SearchAndDial is Connect for routes that need a port search. ctx should have a deadline.
func (e *Endpoint) SearchAndDial(ctx context.Context, member identity.MemberID, request SearchRequester) (*Conn, error) {
	return e.connectMember(ctx, member, func(ctx context.Context) (*Conn, error) {
		hit, err := e.searchPath(ctx, member, request)
		if err != nil {
			return nil, fmt.Errorf("port search: %w", err)
		}
		tlsConfig := e.tlsConfig.Clone()
		tlsConfig.ServerName = searchDialName
		session, err := quic.Dial(ctx, hit.socket, net.UDPAddrFromAddrPort(hit.source), tlsConfig, newQUICConfig())
		if err != nil {
			return nil, errors.Join(fmt.Errorf("QUIC handshake with %s: %w", hit.source, err), hit.socket.Close())
		}
		context.AfterFunc(session.Context(), func() { hit.socket.Close() })
		return e.setUpStream(ctx, session, session.OpenStreamSync, (*quic.Stream).Write)
	})
}

// searchPath returns a socket that exchanges datagrams with member. The caller must close it.
func (e *Endpoint) searchPath(ctx context.Context, member identity.MemberID, request SearchRequester) (hit socketHit, err error) {
	queueContext, cancel := context.WithTimeout(ctx, searchQueueTimeout)
	defer cancel()
	if e.searchLimits.dialSlots.acquire(queueContext) != nil {
		return hit, errSearchLimit
	}
	defer e.searchLimits.dialSlots.release()
	if !e.CanSearchPorts() {
		return hit, errSearchLimit
	}
	predictedPort := e.predictPort(ctx)
	target, err := request(ctx, predictedPort)
	if err != nil {
		return hit, err
	}
	self := e.config.Identity.Member()
	group := e.newSocketGroup(target, makePunchID(kindOpen, self, member), makePunchID(kindReady, member, self))
	hit, err = runSearchRounds(ctx, e, group.hits, listRoundSizes(predictedPort, socketsPerPredictedRound, socketsPerRound), group.addSocket)
	if err == nil {
		group.sendRequest(hit.socket) // This stops the probes.
	}
	group.closeExcept(hit.socket)
	return hit, err
}

// predictPort returns the port that a sequential NAT has just assigned, or 0.
func (e *Endpoint) predictPort(ctx context.Context) uint16 {
	current := e.location.Load()
	if !current.isSequential {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, unlikelyAnswerTimeout)
	defer cancel()
	return e.observeNewFlow(ctx, current.coordinator).Port()
}

// observeNewFlow returns the address of a new socket as observer sees it, or zero if ctx ends first.
func (e *Endpoint) observeNewFlow(ctx context.Context, observer netip.AddrPort) netip.AddrPort {
	key := rand.Uint64()
	group := e.newSocketGroup(observer, datagramID{kindObserve, key}, datagramID{kindObserved, key})
	defer group.closeExcept(nil)
	hit, _ := repeatUntilDelivery(ctx, group.hits, func(int) error { return group.addSocket() })
	return hit.observed
}

// socketGroup is a set of UDP sockets that each send request to target and wait for
// response. It is not safe for concurrent use.
type socketGroup struct {
	endpoint          *Endpoint
	target            netip.AddrPort
	request, response datagramID
	hits              chan socketHit // Hits beyond its capacity are dropped.
	sockets           []net.PacketConn
	readers           sync.WaitGroup
}

// socketHit is a socket that has received the response. Its group no longer reads it.
type socketHit struct {
	socket net.PacketConn
	// source sent the response, and observed is the address in it.
	source, observed netip.AddrPort
}

func (e *Endpoint) newSocketGroup(target netip.AddrPort, request, response datagramID) *socketGroup {
	return &socketGroup{endpoint: e, target: target, request: request, response: response, hits: make(chan socketHit, 1)}
}

func (g *socketGroup) addSocket() error {
	if len(g.sockets) >= g.endpoint.searchLimits.socketsPerSearch {
		return nil
	}
	socket, err := g.endpoint.config.Host.Network.ListenUDP(g.endpoint.address.Addr())
	if err != nil {
		return err
	}
	g.sockets = append(g.sockets, socket)
	g.sendRequest(socket)
	g.readers.Go(func() { g.awaitResponse(socket) })
	return nil
}

func (g *socketGroup) sendRequest(socket net.PacketConn) {
	_, _ = socket.WriteTo(datagram{datagramID: g.request}.encode(), net.UDPAddrFromAddrPort(g.target)) // A failure counts as packet loss.
}

func (g *socketGroup) awaitResponse(socket net.PacketConn) {
	for received, source := range readDatagrams(socket) {
		if received.datagramID == g.response && source.Addr() == g.target.Addr() {
			select {
			case g.hits <- socketHit{socket, source, received.address}:
			default:
			}
			return
		}
	}
}

// closeExcept closes every socket but kept, which is nil or that of a hit.
func (g *socketGroup) closeExcept(kept net.PacketConn) {
	for _, socket := range g.sockets {
		if socket != kept {
			socket.Close()
		}
	}
	g.readers.Wait()
}
