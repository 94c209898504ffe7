package transport

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/quic-go/quic-go"

	"pollen/internal/platform/host"
)

const (
	// maxPendingStreams bounds the accepted connections whose stream has not started.
	maxPendingStreams = 32
	// initialQUICPacketBytes fits an MTU of 1,280 with either IP header. Path MTU discovery raises it.
	initialQUICPacketBytes = 1200
)

func (e *Endpoint) newQUICConfig() *quic.Config {
	return &quic.Config{
		Versions:              []quic.Version{quic.Version1},
		MaxIdleTimeout:        partnerTimeout,
		KeepAlivePeriod:       keepAliveInterval / 2,
		InitialPacketSize:     initialQUICPacketBytes,
		MaxIncomingStreams:    1,
		MaxIncomingUniStreams: -1,

		InitialConnectionReceiveWindow: initialQUICWindowBytes,
		AllowConnectionWindowIncrease:  e.quicWindows.admitIncrease,
		MaxStreamReceiveWindow:         maxQUICWindowBytes,
		MaxConnectionReceiveWindow:     maxQUICWindowBytes,
	}
}

// listenQUIC runs on first use, through Endpoint.startQUIC.
func (e *Endpoint) listenQUIC() error {
	if e.ctx.Err() != nil {
		return net.ErrClosed
	}
	// quic-go logs a warning if it cannot have 7 MB socket buffers, which no home link needs.
	if err := os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true"); err != nil {
		return err
	}
	// The reset key survives a restart, so partners learn of one from their next packet.
	resetKey := quic.StatelessResetKey(sha256.Sum256(e.config.Identity.Sign("quic stateless reset", nil)))
	e.quic = &quic.Transport{Conn: newQUICSocket(e.udp, e.pacer, e.nat64), StatelessResetKey: &resetKey, ConnContext: e.quicPermits.admitHandshake}
	listener, err := e.quic.Listen(e.tlsConfig, e.newQUICConfig())
	if err != nil {
		return fmt.Errorf("start QUIC: %w", err)
	}
	// The transport discards other datagrams until the first attempt to read one.
	expired, cancel := context.WithCancel(e.ctx)
	cancel()
	_, _, _ = e.quic.ReadNonQUICPacket(expired, nil)
	e.startTask(e.dispatchDatagrams)
	e.startTask(func() { e.acceptQUIC(listener) })
	return nil
}

// acceptQUIC runs until the endpoint closes. quicPermits bounds its rate.
func (e *Endpoint) acceptQUIC(listener *quic.Listener) {
	awaitingStream := newFairPool[netip.Prefix](maxPendingStreams)
	for {
		session, err := listener.Accept(e.ctx)
		if err != nil {
			return
		}
		leavePool := awaitingStream.acquire(getSource(host.ConvertAddress(session.RemoteAddr()).Addr()), 1, (&quicStream{session: session}).release)
		e.tasks.Go(func() {
			conn, err := e.setUpStream(e.ctx, session, session.AcceptStream, (*quic.Stream).Read)
			leavePool()
			if err == nil {
				e.dispatchInbound(conn)
			}
		})
	}
}

func (e *Endpoint) dialQUIC(ctx context.Context, address netip.AddrPort) (*Conn, error) {
	session, err := e.quic.Dial(ctx, net.UDPAddrFromAddrPort(address), e.tlsConfig, e.newQUICConfig())
	if err != nil {
		return nil, fmt.Errorf("QUIC handshake with %s: %w", address, err)
	}
	return e.setUpStream(ctx, session, session.OpenStreamSync, (*quic.Stream).Write)
}

// setUpStream takes ownership of session and obtains its only stream. A stream
// is announced by its first byte, so the dialling side transfers one.
func (e *Endpoint) setUpStream(ctx context.Context, session *quic.Conn,
	obtain func(context.Context) (*quic.Stream, error), transfer func(*quic.Stream, []byte) (int, error),
) (_ *Conn, err error) {
	stream := &quicStream{session: session}
	e.quicWindows.addSession(session.Context(), session)
	if host.ConvertAddress(session.LocalAddr()).Port() == e.address.Port() { // A port search has its own socket.
		stream.socket, _ = e.quic.Conn.(*quicSocket)
	}
	defer time.AfterFunc(handshakeTimeout, stream.release).Stop()
	stream.Stream, err = obtain(ctx)
	if err == nil {
		_, err = transfer(stream.Stream, []byte{0})
	}
	if err != nil {
		stream.release()
		return nil, fmt.Errorf("open QUIC stream: %w", err)
	}
	return e.newConn(stream, session.ConnectionState().TLS, session.RemoteAddr())
}

// quicStream is the only stream of a QUIC connection.
type quicStream struct {
	*quic.Stream
	session *quic.Conn
	socket  *quicSocket // or nil
	// reportedLossCount is the part of the session's lost packets that socket knows. It requires Conn.sendSlot.
	reportedLossCount uint64
}

func (s *quicStream) getKind() pathKind { return pathQUIC }

// The errors below mean that the connection is already closed, which is the goal.

func (s *quicStream) interrupt() { _ = s.SetDeadline(time.Unix(1, 0)) }

func (s *quicStream) drain(deadline time.Time) (err error) {
	if s.Close() == nil && s.SetReadDeadline(deadline) == nil {
		_, err = io.Copy(io.Discard, s)
	}
	return err
}

func (s *quicStream) release() { _ = s.session.CloseWithError(0, "") }
