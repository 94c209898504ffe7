package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/sendqueue"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport/dial"
	"pollen/internal/transport/nat/entries"
)

const (
	// handshakeTimeout allows for a server whose budget delays its answer.
	handshakeTimeout = 20 * time.Second
	// keepAliveInterval keeps the NAT mappings between members open.
	keepAliveInterval = 10 * time.Second
	// partnerTimeout ends a connection to a member whose packets have ceased for that long.
	partnerTimeout = 25 * time.Second
	// serverRetransmissionLimit ends a connection to a server on a path that has begun to drop a member's output.
	serverRetransmissionLimit = 2 * time.Minute
	// registrationIPv6Delay outlasts one lost SYN, so that a coordinator observes the
	// IPv4 address, which every other member can reach.
	registrationIPv6Delay = 1500 * time.Millisecond
)

var errHandshake = errors.New("TLS handshake")

type socketHookKey struct{}

// WithSocketHook returns a context with which Dial and DialServer pass what Conn.NetConn will return to prepare, before the handshake.
func WithSocketHook(ctx context.Context, prepare func(net.Conn)) context.Context {
	return context.WithValue(ctx, socketHookKey{}, prepare)
}

type stepTimeoutKey struct{}

// WithStepTimeout returns a context with which Dial and DialServer allow timeout for the TCP connection, and then timeout plus
// the time that it took for the TLS handshake. Each is a round trip, and behind a full uplink one can take most of timeout.
func WithStepTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, stepTimeoutKey{}, timeout)
}

// startStep applies the timeout of WithStepTimeout, if ctx has one.
func startStep(ctx context.Context, previousStepDuration time.Duration) (context.Context, context.CancelFunc) {
	if timeout, ok := ctx.Value(stepTimeoutKey{}).(time.Duration); ok {
		return context.WithTimeout(ctx, timeout+previousStepDuration)
	}
	return context.WithCancel(ctx)
}

// Dial connects over TCP to the node at address, a HOST:PORT. The caller checks
// its role. A member's source port is its listening port, unless that one is
// already connected to address.
func (e *Endpoint) Dial(ctx context.Context, address string) (*Conn, error) {
	return e.dialHost(ctx, false, address)
}

// DialServer is Dial for a node that must have role. It returns a *VersionError
// only for a node that has proved that role.
func (e *Endpoint) DialServer(ctx context.Context, address string, role identity.Role) (*Conn, error) {
	addresses := []string{address}
	if e.isMember() && role == identity.RoleOrigin {
		addresses = e.listOriginAddresses(address)
	}
	conn, err := e.dialHost(ctx, e.isMember() && role == identity.RoleCoordinator, addresses...)
	e.recordProxyFailure(role, err)
	actualRole := role
	if mismatch, ok := errors.AsType[*VersionError](err); ok {
		actualRole = mismatch.Role
	} else if err == nil && conn.remote.Role != role {
		actualRole = conn.remote.Role
		conn.shutDown()
	}
	if actualRole != role {
		conn, err = nil, fmt.Errorf("%s has the role %s, expected %s", address, actualRole, role)
	}
	if !usesUpdateProtocol(ctx) {
		e.recordServerVersion(serverKey{role, address}, err)
	}
	return conn, err
}

// dialHost takes the address of a node and, optionally, that of a coordinator that accepts for it.
func (e *Endpoint) dialHost(ctx context.Context, isRegistration bool, addresses ...string) (conn *Conn, err error) {
	remote, ipv6Delay, minDelay := remoteID{address: addresses[0]}, dial.AttemptDelay, time.Duration(0)
	if isRegistration { // The path to the coordinator decides the member's class, so every direct one has its chance.
		ipv6Delay, minDelay = registrationIPv6Delay, registrationIPv6Delay+dial.AttemptDelay
	}
	err = e.admitOutbound(ctx, remote, func(ctx context.Context) error {
		start := time.Now()
		connectContext, cancel := startStep(ctx, 0)
		defer cancel()
		if e.isMember() {
			e.nat64.DiscoverPrefix(connectContext)
		}
		dialer := dial.Dialer{IPv6Delay: ipv6Delay, OpenSocket: e.openServerSocket, LookupIP: e.config.Host.Network.LookupNetIP}
		stream, address, err := e.openStream(connectContext, dialPlan{entries.Server, remote, addresses, dialer.DialTCP, minDelay, isRegistration})
		if err != nil {
			return err
		}
		ctx, cancel = startStep(ctx, time.Since(start))
		defer cancel()
		stream.markServerLink() // A server dials only servers.
		if prepare, ok := ctx.Value(socketHookKey{}).(func(net.Conn)); ok {
			prepare(stream.batcher.Conn)
		}
		tlsConfig := e.tlsConfig
		if address != remote.address {
			tlsConfig = e.cloneTLSConfig(originDialName)
		}
		if e.isMember() {
			tlsConfig = padClientHello(ctx, selectProtocols(ctx, tlsConfig))
		}
		stream.Conn = tls.Client(&stream.batcher, tlsConfig)
		if conn, err = e.authenticateTCP(ctx, stream, stream.HandshakeContext); err == nil {
			conn.path.recordDial(ctx, remote)
			e.stalls.addHandshake(remote, stream.getKind())
		} else if errors.Is(err, errHandshake) && !errors.Is(err, context.Canceled) {
			e.recordStall(remote, stream.getKind()) // A firewall may accept every connection, and answer it itself.
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", remote.address, err)
	}
	return conn, nil
}

// admitOutbound calls connect within the endpoint's limits and lifetime.
func (e *Endpoint) admitOutbound(ctx context.Context, remote remoteID, connect func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	if err := e.dialRate.Wait(ctx); err != nil {
		return err
	}
	if err := e.dialSlots.acquire(ctx); err != nil {
		return err
	}
	defer e.dialSlots.release()
	return connect(e.applySegmentSize(ctx, remote))
}

// openServerSocket uses the listening port only for a member. Two servers that dialed each
// other from theirs at once would get one connection, with a TLS client at both ends.
func (e *Endpoint) openServerSocket(ctx context.Context, address netip.AddrPort) (host.TCPSocket, error) {
	socket, err := e.openSocket(ctx, entries.Server, address, e.isMember())
	if isPortConflict(err) {
		return e.openSocket(ctx, entries.Server, address, false)
	}
	return socket, err
}

// openSocket starts every outbound TCP connection. It uses a free port where the listener's cannot be shared.
func (e *Endpoint) openSocket(ctx context.Context, purpose entries.Purpose, address netip.AddrPort, fromListeningPort bool) (host.TCPSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	source := e.address
	if !fromListeningPort || e.isPortExclusive.Load() {
		source = netip.AddrPortFrom(source.Addr(), 0)
	}
	if err := e.entries.AdmitFlow(purpose, entries.IdentifyFlow("tcp", source.Port(), address)); err != nil {
		return nil, err
	}
	socket, err := e.config.Host.Network.DialTCP(ctx, source, address)
	if source.Port() != 0 && isSharingRefused(err) {
		e.isPortExclusive.Store(true)
		return e.openSocket(ctx, purpose, address, false)
	}
	return socket, err
}

// newTCPStream takes ownership of socket. The caller adds the TLS layer.
func (e *Endpoint) newTCPStream(socket host.TCPSocket) *tcpStream {
	stream := &tcpStream{socket: socket, batcher: recordBatcher{Conn: socket, sentBytes: &e.sentBytes}}
	if e.config.Meter != nil {
		stream.batcher.Conn = e.config.Meter.WrapTCP(socket)
	} else if e.isMember() {
		stream.batcher.Conn = newBatchSocket(socket)
	}
	return stream
}

// authenticateTCP takes ownership of stream and runs its TLS handshake.
func (e *Endpoint) authenticateTCP(ctx context.Context, stream *tcpStream, handshake func(context.Context) error) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	start, roundTrip := time.Now(), sendqueue.ReadWindow(stream.socket).RoundTrip
	if err := handshake(ctx); err != nil {
		stream.release()
		return nil, fmt.Errorf("%w: %w", errHandshake, err)
	}
	stream.handshakeDuration = time.Since(start)
	stream.initialRoundTrip = cmp.Or(roundTrip, stream.handshakeDuration)
	stream.expectBytes(0)
	state := stream.ConnectionState()
	owner, err := e.findOwner(state.ServerName)
	if err != nil {
		stream.release()
		return nil, err
	}
	conn, err := owner.newConn(stream, state, stream.socket.RemoteAddr())
	if err == nil && conn.isBetweenMembers() {
		// Servers get no probes, because the ACKs would use their budget. The next Receive reports a failure.
		_ = stream.socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval / 2, Count: 3})
		// No probe is sent while output is unacknowledged, and Linux retransmits that for 15 minutes.
		setRetransmissionLimit(stream.socket, partnerTimeout)
	} else if err == nil && e.isMember() {
		setRetransmissionLimit(stream.socket, serverRetransmissionLimit)
	} else if err == nil && (conn.remote.Role == identity.RoleOrigin || conn.remote.Role == identity.RoleCoordinator) {
		stream.markServerLink()
	}
	return conn, err
}
