package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/uplink"
)

// lingerTimeout is how long a closed connection waits for the remote node to
// receive what was sent and to close its side.
const lingerTimeout = 2 * time.Second

// stream is an authenticated byte stream over TCP or QUIC.
type stream interface {
	io.ReadWriter
	SetReadDeadline(deadline time.Time) error
	// waitForWindow blocks while a large write would only wait in the stream, or until cancel is closed.
	waitForWindow(pacer *uplink.Pacer, cancel <-chan struct{})
	// transmit writes data. Unless flow is nil, it keeps a wait for the congestion window
	// out of the delay that flow measures.
	transmit(data []byte, flow *uplink.Flow) error
	// interrupt makes blocked calls of Read and Write return.
	interrupt()
	// drain ends the outgoing direction, then discards input until the remote
	// node has closed or deadline has passed. It returns the error of that wait.
	drain(deadline time.Time) error
	getKind() pathKind
	// release frees the stream at once.
	release()
}

// Conn is an authenticated connection that carries wire messages. It is safe
// for concurrent use, and the owner must Close it.
type Conn struct {
	Sender
	endpoint      *Endpoint
	stream        stream
	remote        identity.Remote
	remoteAddress netip.AddrPort
	established   time.Time
	serverName    string // tells how the connection was dialled
	isUpdateOnly  bool
	path          pathEvidence
	priority      atomic.Uint32
	flow          *uplink.Flow // nil on a server

	sendSlot semaphore // admits one write at a time
	// admission holds the pacer's record from Admit until the next write of blocks.
	admission atomic.Pointer[uplink.SendRecord]

	receiveMutex  sync.Mutex
	reader        frameReader
	decoder       wire.Decoder
	dialBackCount int
	// isSession is set once a message has arrived that no poll for documents has.
	isSession      bool
	uploadReceipts uploadReceipts
	unknownBytes   *rate.Limiter // nil until an unknown frame arrives

	closeMutex sync.Mutex
	done       chan struct{}
	closeCause error // set before done is closed
}

// newConn takes ownership of a stream whose handshake has completed.
func (e *Endpoint) newConn(stream stream, state tls.ConnectionState, address net.Addr) (conn *Conn, err error) {
	isUpdateOnly := state.NegotiatedProtocol == wire.UpdateProtocol
	if state.NegotiatedProtocol != e.tlsConfig.NextProtos[0] && !isUpdateOnly {
		return nil, e.exchangeVersions(stream, state)
	}
	conn = &Conn{endpoint: e, stream: stream, remoteAddress: e.nat64.UnmapAddress(host.ConvertAddress(address)), established: time.Now(), done: make(chan struct{})}
	conn.sendSlot, conn.isUpdateOnly = make(semaphore, 1), isUpdateOnly
	conn.reader.conn, conn.serverName, conn.path.kind = conn, state.ServerName, stream.getKind()
	conn.remote, err = identity.ParseRemote(state)
	if err == nil {
		if e.isMember() {
			conn.flow = e.pacer.NewFlow(conn.remote.Role == identity.RoleMember)
		}
		if conn.remote.Role == identity.RoleMember {
			conn.decoder.ReserveMemory = conn.reserveFrameMemory
		}
		conn.Sender = streamSender{conn}
		if wrap := e.config.WrapSender; wrap != nil {
			conn.Sender = wrap(conn, conn.Sender)
		}
		err = e.addConn(conn)
	}
	if err != nil {
		stream.release()
		return nil, err
	}
	if err := e.refuseRevokedKey(conn); err != nil {
		return nil, err
	}
	return conn, nil
}

// Remote returns the authenticated identity of the other end.
func (c *Conn) Remote() identity.Remote { return c.remote }

// RemoteAddress returns the source address of the other end's packets.
func (c *Conn) RemoteAddress() netip.AddrPort { return c.remoteAddress }

// NetConn returns the TCP connection as Meter.WrapTCP returned it, or nil for QUIC.
func (c *Conn) NetConn() net.Conn {
	if tcp, ok := c.stream.(*tcpStream); ok {
		return tcp.batcher.Conn
	}
	return nil
}

// HandshakeDuration returns how long the TLS handshake took, which is at least
// one round trip. It is 0 for QUIC.
func (c *Conn) HandshakeDuration() time.Duration {
	if tcp, ok := c.stream.(*tcpStream); ok {
		return tcp.handshakeDuration
	}
	return 0
}

// SetPriority sets the priority of the blocks that a member sends. The default is uplink.Pack.
func (c *Conn) SetPriority(priority uplink.Priority) { c.priority.Store(uint32(priority)) }

// Done returns a channel that Close closes.
func (c *Conn) Done() <-chan struct{} { return c.done }

// BindContext returns a context that also ends with the connection. The caller must cancel it.
func (c *Conn) BindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		select {
		case <-c.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// SetReadDeadline makes Receive fail with os.ErrDeadlineExceeded after deadline.
// The zero time removes the deadline.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	if c.IsClosed() {
		return c.closeCause
	}
	return c.stream.SetReadDeadline(deadline)
}

// Close makes Send and Receive return c.closeCause. It does not block: the
// messages of completed calls of Send are delivered in the background. It may
// be called more than once and always returns nil.
func (c *Conn) Close() error {
	c.shutDown()
	return nil
}

func (c *Conn) shutDown() { c.closeWithCause(net.ErrClosed) }

func (c *Conn) closeWithCause(cause error) {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	if !c.IsClosed() {
		c.closeCause = cause
		close(c.done)
		c.stream.interrupt()
		go c.drainAndRelease()
	}
}

// abortWithCause closes the connection without delivering its unsent data.
func (c *Conn) abortWithCause(cause error) {
	c.closeWithCause(cause)
	c.stream.release()
}

// drainAndRelease keeps the stream open until the remote node closes. Closing a TCP
// socket with unread input, or a QUIC connection, discards unsent output.
func (c *Conn) drainAndRelease() {
	defer c.endpoint.removeConn(c)
	if paced, isPaced := c.NetConn().(PacedConn); isPaced {
		paced.WaitToClose()
	}
	c.receiveMutex.Lock() // An interrupted Receive must return before drain moves the deadline.
	deadline := time.Now().Add(lingerTimeout)
	c.receiveMutex.Unlock()
	c.recordEnd(c.stream.drain(deadline))
	c.stream.release()
}

// IsClosed reports whether this side has closed the connection.
func (c *Conn) IsClosed() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (c *Conn) translateError(err error) error {
	if err == nil {
		return nil
	}
	if c.IsClosed() {
		return c.closeCause
	}
	c.recordError(err)
	return err
}

// isBetweenMembers reports whether both ends have the member role.
func (c *Conn) isBetweenMembers() bool { return c.flow != nil && c.remote.Role == identity.RoleMember }
