package nat

import (
	"errors"
	"net"
	"net/netip"
	"sync"

	"pollen/internal/platform/host"
	"pollen/internal/transport/nat/entries"
)

// socketGroup is a set of UDP sockets that each send request to target and wait for
// response. It is not safe for concurrent use.
type socketGroup struct {
	config            *Config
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

func (t *Traversal) newSocketGroup(target netip.AddrPort, request, response datagramID) *socketGroup {
	return &socketGroup{config: &t.config, target: target, request: request, response: response, hits: make(chan socketHit, portSampleCount)}
}

func (g *socketGroup) addSocket() error {
	if err := g.config.Entries.AdmitFlow(entries.Search, entries.UniqueFlow); err != nil {
		return err
	}
	socket, err := g.config.Host.Network.ListenUDP(g.config.Address.Addr())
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

// repeatRequests sends from every socket again, except at attempt 0.
func (g *socketGroup) repeatRequests(attempt int) error {
	if attempt > 0 {
		for _, socket := range g.sockets {
			g.sendRequest(socket)
		}
	}
	return nil
}

func (g *socketGroup) awaitResponse(socket net.PacketConn) {
	for buffer := make([]byte, DatagramBytes+1); ; {
		length, address, err := socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue // Windows reports an oversized datagram as an error.
		}
		received, _ := decodeDatagram(buffer[:length])
		if source := host.ConvertAddress(address); received.datagramID == g.response && source.Addr() == g.target.Addr() {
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
