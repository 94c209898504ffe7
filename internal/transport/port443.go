package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

const (
	// webPort is the one port that nearly every firewall and proxy allows.
	webPort = 443
	// originDialName is the TLS server name with which a member asks a coordinator for the origin in its process.
	originDialName = "origin"
)

var errNoOrigin = errors.New("no origin runs in the coordinator's process")

// exclusiveListener is a host.Network that can listen on a TCP port without sharing it.
type exclusiveListener interface {
	ListenTCP(address string) (net.Listener, error)
}

// SetCoordinators replaces the coordinators of the invitation. Each that is on port 443 also
// accepts connections for an origin on its host. addresses must not be modified.
func (e *Endpoint) SetCoordinators(addresses []string) { e.coordinators.Store(&addresses) }

// listOriginAddresses returns address, and the port 443 of a coordinator on the same host.
func (e *Endpoint) listOriginAddresses(address string) []string {
	name, _, _ := net.SplitHostPort(address) // The dial reports an error.
	if shared := net.JoinHostPort(name, strconv.Itoa(webPort)); shared != address && slices.Contains(*e.coordinators.Load(), shared) {
		return []string{address, shared}
	}
	return []string{address}
}

// findOwner returns the endpoint for which a ClientHello with serverName is meant.
func (e *Endpoint) findOwner(serverName string) (*Endpoint, error) {
	if serverName != originDialName || e.config.FindOrigin == nil {
		return e, nil
	}
	if origin := e.config.FindOrigin(); origin != nil {
		return origin, nil
	}
	return nil, errNoOrigin
}

// selectTLSConfig is the GetConfigForClient of the endpoint.
func (e *Endpoint) selectTLSConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if notice, err := selectUpgradeNotice(hello); notice != nil || err != nil {
		return notice, err
	}
	owner, err := e.findOwner(hello.ServerName)
	if err != nil {
		return nil, err
	}
	return owner.padServerFlight(hello), nil
}

// updatePort443 follows each change of the route: the member listens on port 443 exactly if Route says so.
func (e *Endpoint) updatePort443() {
	if !e.Route().AcceptsPort443 || !e.listenOnPort443() {
		e.replacePort443(nil)
	}
}

// openPort443 reports whether a member listens on port 443 too, and coordinator reaches it there before ctx ends.
func (e *Endpoint) openPort443(ctx context.Context, coordinator *Conn) bool {
	return e.listenOnPort443() && e.requestDialBack(ctx, coordinator, webPort)
}

func (e *Endpoint) listenOnPort443() (isListening bool) {
	if e.listenExclusively == nil || e.address.Port() == webPort {
		return false
	}
	e.mutex.Lock()
	isOpen := e.port443 != nil
	e.mutex.Unlock()
	if !isOpen {
		listener, err := e.listenExclusively(netip.AddrPortFrom(e.address.Addr(), webPort).String())
		if err != nil {
			return false // The port is privileged or in use.
		}
		e.replacePort443(listener)
		e.startTask(func() { e.acceptTCP(listener) })
	}
	return true
}

// replacePort443 closes the member's listener on port 443, and takes ownership of listener, which may be nil.
func (e *Endpoint) replacePort443(listener net.Listener) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.port443 != nil {
		_ = e.port443.Close() // It holds no data.
	}
	if e.port443 = listener; listener != nil && e.ctx.Err() != nil {
		_ = listener.Close()
	}
	setSmallSegments(listener, e.listensWithSmallSegments)
}
