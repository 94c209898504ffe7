package transport

import (
	"context"
	"net/netip"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat"
)

// AdaptRoute replaces DiscoverRoute while no coordinator answers. observed is the source address that standIn sees.
// Only a server's word that it has changed closes the other connections.
func (e *Endpoint) AdaptRoute(ctx context.Context, standIn *Conn, observed netip.Addr) wire.Route {
	isServer := standIn.remote.Role != identity.RoleMember
	_, hasMoved := e.traversal.AdaptRoute(ctx, nat.Observation{StandIn: standIn.remoteAddress, Address: observed.Unmap().WithZone(""), IsServer: isServer})
	e.updatePort443()
	if hasMoved && isServer {
		e.abortConnections(func(conn *Conn) bool { return conn != standIn })
		e.pacer.Reset()
	}
	return e.Route()
}
