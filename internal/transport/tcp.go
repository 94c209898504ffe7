package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"pollen/internal/identity"
)

const (
	// handshakeTimeout allows for a server whose budget delays its answer.
	handshakeTimeout = 20 * time.Second
	// keepAliveInterval keeps the NAT mappings between members open.
	keepAliveInterval = 10 * time.Second
)

// Dial connects over TCP to the node at address, a HOST:PORT. The caller checks
// its role. The source port is the listening port, unless that one is already
// connected to address.
func (e *Endpoint) Dial(ctx context.Context, address string) (conn *Conn, err error) {
	err = e.admitOutbound(ctx, func(ctx context.Context) error {
		socket, err := e.dialHost(ctx, address, canSharePort)
		if isPortConflict(err) {
			socket, err = e.dialHost(ctx, address, false)
		}
		if err != nil {
			return err
		}
		stream := e.newTCPStream(socket)
		stream.Conn = tls.Client(&stream.batcher, e.tlsConfig)
		conn, err = e.authenticateTCP(ctx, stream, stream.HandshakeContext)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return conn, nil
}

// DialServer is Dial for a node that must have role.
func (e *Endpoint) DialServer(ctx context.Context, address string, role identity.Role) (*Conn, error) {
	conn, err := e.Dial(ctx, address)
	if err == nil && conn.remote.Role != role {
		conn.shutDown()
		return nil, fmt.Errorf("%s has the role %s, expected %s", address, conn.remote.Role, role)
	}
	return conn, err
}

// admitOutbound calls connect within the endpoint's limits and lifetime.
func (e *Endpoint) admitOutbound(ctx context.Context, connect func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	if err := e.outbound.acquire(ctx); err != nil {
		return err
	}
	defer e.outbound.release()
	return connect(ctx)
}

// dialHost prefers IPv4, so that a coordinator observes the address that every
// other member can reach.
func (e *Endpoint) dialHost(ctx context.Context, address string, fromListeningPort bool) (*net.TCPConn, error) {
	socket, err := e.openSocket(ctx, "tcp4", address, fromListeningPort)
	if err != nil && !isPortConflict(err) && ctx.Err() == nil {
		var ipv6Err error
		if socket, ipv6Err = e.openSocket(ctx, "tcp6", address, fromListeningPort); !isAddressMissing(ipv6Err) {
			err = ipv6Err
		}
	}
	return socket, err
}

// isAddressMissing reports whether a host has no address of the requested family.
func isAddressMissing(err error) bool {
	return errors.As(err, new(*net.AddrError)) || errors.As(err, new(*net.DNSError))
}

func (e *Endpoint) openSocket(ctx context.Context, network, address string, fromListeningPort bool) (*net.TCPConn, error) {
	source := &net.TCPAddr{}
	if !e.address.Addr().IsUnspecified() {
		source.IP = e.address.Addr().AsSlice()
	}
	dialer := net.Dialer{LocalAddr: source, Timeout: handshakeTimeout, KeepAlive: -1}
	if fromListeningPort {
		source.Port, dialer.Control = int(e.address.Port()), configureSocket
	}
	conn, err := dialer.DialContext(ctx, network, address)
	socket, _ := conn.(*net.TCPConn)
	return socket, err
}

func (e *Endpoint) acceptTCP() {
	acceptConnections(e, e.listener.AcceptTCP, func(socket *net.TCPConn) (*Conn, error) {
		conn, err := e.serveHandshake(e.ctx, socket, e.tlsConfig)
		e.detectDialBack(err)
		return conn, err
	})
}

func (e *Endpoint) serveHandshake(ctx context.Context, socket *net.TCPConn, tlsConfig *tls.Config) (*Conn, error) {
	stream := e.newTCPStream(socket)
	stream.Conn = tls.Server(&stream.batcher, tlsConfig)
	return e.authenticateTCP(ctx, stream, stream.HandshakeContext)
}

// newTCPStream takes ownership of socket. The caller adds the TLS layer.
func (e *Endpoint) newTCPStream(socket *net.TCPConn) *tcpStream {
	stream := &tcpStream{socket: socket, batcher: recordBatcher{sentBytes: &e.sentBytes}}
	if e.config.Meter != nil {
		stream.batcher.Conn = e.config.Meter.WrapTCP(socket)
	} else {
		stream.batcher.Conn = newDirectSocket(socket)
	}
	return stream
}

// authenticateTCP takes ownership of stream and runs its TLS handshake.
func (e *Endpoint) authenticateTCP(ctx context.Context, stream *tcpStream, handshake func(context.Context) error) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	start := time.Now()
	if err := handshake(ctx); err != nil {
		stream.release()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	stream.handshakeDuration = time.Since(start)
	conn, err := e.newConn(stream, stream.ConnectionState(), stream.socket.RemoteAddr())
	if err == nil && conn.isBetweenMembers() {
		// A server would pay for answering probes. A failure shows in the next Receive.
		_ = stream.socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval / 2, Count: 3})
	}
	return conn, err
}
