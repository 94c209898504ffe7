package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/host"
	"pollen/internal/platform/keyedlimit"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat"
	"pollen/internal/transport/nat/entries"
)

// These bound a server's answers to unauthenticated datagrams.
const (
	observationsPerSecond       = 5000
	sourceObservationsPerSecond = 1000
)

// ErrNetworkChanged is returned by a connection that the endpoint closed after a
// suspend or a change of address. The remote node is not at fault.
var ErrNetworkChanged = fmt.Errorf("the local network changed: %w", net.ErrClosed)

// Route returns the result of the last DiscoverRoute or SetRoute.
// Behind a mandatory proxy it is restricted, whatever was saved.
func (e *Endpoint) Route() wire.Route {
	route := e.traversal.Route()
	if e.config.Proxy.IsMandatory() {
		return wire.Route{Reachability: wire.Restricted, Public: route.Public}
	}
	return route
}

// SetRoute restores a route from before a restart, for use until a coordinator answers.
func (e *Endpoint) SetRoute(route wire.Route) {
	e.traversal.SetRoute(route)
	e.updatePort443()
	e.listenForNeighbors()
}

// listenForNeighbors starts to read datagrams if the route has a local address, which a neighbor confirms before it dials.
func (e *Endpoint) listenForNeighbors() {
	if e.Route().Local.IsValid() {
		_ = e.startQUIC() // It fails only for a closed endpoint.
	}
}

// NetworkChanged returns a channel that is closed when the route must be discovered again.
func (e *Endpoint) NetworkChanged() <-chan struct{} { return e.traversal.NetworkChanged() }

// PostponeRetest calls that method of nat.Traversal.
func (e *Endpoint) PostponeRetest(delay time.Duration) { e.traversal.PostponeRetest(delay) }

// SetPortSearch sets whether the member starts and answers port searches. The default is true.
func (e *Endpoint) SetPortSearch(isEnabled bool) { e.traversal.SetPortSearch(isEnabled) }

// CanSearchPorts reports whether a call of SearchAndDial would have enough router entries now.
func (e *Endpoint) CanSearchPorts() bool { return e.traversal.CanSearch() }

// CountFreeEntries returns the number of router entries that the member may create now for purpose.
func (e *Endpoint) CountFreeEntries(purpose entries.Purpose) int { return e.entries.CountFree(purpose) }

// DiscoverRoute determines how other members reach this one. observed is the
// source address that coordinator sees; the coordinator must be in Receive.
// Comparing its observation with those of otherServers, as HOST:PORT, reveals a
// symmetric NAT.
func (e *Endpoint) DiscoverRoute(ctx context.Context, coordinator *Conn, observed netip.AddrPort, otherServers ...string) wire.Route {
	route, hasMoved := e.traversal.DiscoverRoute(ctx, nat.Registration{
		Coordinator:      coordinator.remoteAddress,
		LocalPort:        host.ConvertAddress(coordinator.NetConn().LocalAddr()).Port(),
		Observed:         observed,
		SharesPort:       !e.isPortExclusive.Load(),
		OtherServers:     otherServers,
		RequestDialBack:  func(ctx context.Context, port uint16) bool { return e.requestDialBack(ctx, coordinator, port) },
		OpenPort443:      func(ctx context.Context) bool { return e.openPort443(ctx, coordinator) },
		IsProxied:        coordinator.path.kind.isProxied(),
		IsProxyMandatory: e.config.Proxy.IsMandatory(),
		IsClosed:         coordinator.IsClosed,
	})
	e.updatePort443()
	e.listenForNeighbors()
	if hasMoved {
		e.abortConnections(func(conn *Conn) bool { return conn != coordinator })
		e.pacer.Reset()
	}
	return route
}

// abortConnections closes the connections for which isDead is true, without delivering their unsent data.
func (e *Endpoint) abortConnections(isDead func(*Conn) bool) {
	for _, conn := range e.listConns() {
		if !isDead(conn) {
			continue
		}
		network := "udp"
		if tcp, ok := conn.stream.(*tcpStream); ok {
			network = "tcp"
			// Retransmissions would block the address pair for minutes. It fails only on a closed socket.
			_ = tcp.socket.SetLinger(0)
		}
		// The router no longer knows the flow, so its last packet takes a new entry.
		_ = e.entries.AdmitFlow(entries.Dial, entries.IdentifyFlow(network, e.address.Port(), conn.remoteAddress))
		conn.abortWithCause(ErrNetworkChanged)
	}
}

// traversalEndpoint implements nat.Endpoint.
type traversalEndpoint struct{ *Endpoint }

func (e traversalEndpoint) WriteDatagram(data []byte, target netip.AddrPort) {
	if e.startQUIC() == nil {
		_, _ = e.quic.WriteTo(data, net.UDPAddrFromAddrPort(target)) // Some targets have no route.
	}
}

func (e traversalEndpoint) CountPartnerWrites() uint64 { return e.partnerWriteCount.Load() }

func (e traversalEndpoint) AbortConnections() {
	e.abortConnections(func(*Conn) bool { return true })
	e.stalls.reset()
	e.pacer.Reset()
}

func (e traversalEndpoint) AbortIPv6Paths() {
	e.abortConnections(func(conn *Conn) bool {
		return conn.NetConn() == nil && e.nat64.MapAddress(conn.remoteAddress).Addr().Is6()
	})
}

// dispatchDatagrams runs on a member once QUIC owns its UDP socket.
func (e *Endpoint) dispatchDatagrams() {
	buffer := make([]byte, nat.DatagramBytes+1)
	for {
		length, source, err := e.quic.ReadNonQUICPacket(e.ctx, buffer)
		if err != nil {
			return
		}
		e.traversal.HandleDatagram(buffer[:length], host.ConvertAddress(source))
	}
}

// answerObservations runs on a server until the endpoint closes.
func (e *Endpoint) answerObservations() {
	total := rate.NewLimiter(observationsPerSecond, observationsPerSecond)
	sources := keyedlimit.New[netip.Prefix](sourceObservationsPerSecond, sourceObservationsPerSecond)
	nat.ServeObservations(e.config.Host.Network, e.udp, func(source netip.Addr) bool {
		return sources.AllowEvent(getSource(source)) && total.Allow() && e.chargeDatagram(nat.DatagramBytes)
	})
}

func (e *Endpoint) chargeDatagram(payloadBytes int) bool {
	return e.config.Meter == nil || e.config.Meter.ChargeDatagram(payloadBytes)
}
