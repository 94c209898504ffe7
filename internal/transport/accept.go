package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/host"
	"pollen/internal/platform/keyedlimit"
	"pollen/internal/platform/wait"
)

const (
	// acceptsPerSecond bounds the segments that a server pays for before any handshake.
	acceptsPerSecond = 20_000
	// acceptRetryInterval follows a failed accept, such as one without a free descriptor.
	acceptRetryInterval = 100 * time.Millisecond
	// minPoolTurnover is the least time in which replies replace all of awaitingFinished.
	// It exceeds a round trip, so that many nodes connecting at once do not evict each other.
	minPoolTurnover = 500 * time.Millisecond
	// maxHandshakeBytes bounds the input before authentication. A node sends about 1 kB.
	maxHandshakeBytes = 4 << 10
)

// inboundLimits bounds the TCP sockets that are not authenticated yet. A socket
// passes through the fields in order. While it waits for the remote node it is in a
// pool, where it can be evicted and delays nobody. Only while it waits for this node
// does it hold a slot, and only those delay the next accept.
type inboundLimits struct {
	awaitingHello    *fairPool[netip.Prefix]
	sourceRates      *keyedlimit.Limiter[netip.Prefix]
	replySlots       semaphore
	replyRate        *rate.Limiter
	awaitingFinished *fairPool[netip.Prefix]

	// firstReservedDescriptor starts the range that is left to files and dials.
	firstReservedDescriptor int
}

func newInboundLimits(limits Limits, descriptorLimit int) *inboundLimits {
	return &inboundLimits{
		awaitingHello:           newFairPool[netip.Prefix](limits.PendingSockets),
		sourceRates:             keyedlimit.New[netip.Prefix](limits.SourceHandshakesPerSecond, limits.PendingSockets),
		replySlots:              make(semaphore, limits.Handshakes),
		replyRate:               rate.NewLimiter(rate.Limit(float64(limits.PendingSockets)/minPoolTurnover.Seconds()), limits.Handshakes),
		awaitingFinished:        newFairPool[netip.Prefix](limits.PendingSockets),
		firstReservedDescriptor: descriptorLimit - min(descriptorLimit/descriptorShareDivisor, maxReservedDescriptors),
	}
}

// freeDescriptor closes a pending socket, and reports whether there was one.
func (l *inboundLimits) freeDescriptor() bool {
	return l.awaitingHello.evictAbove(0) || l.awaitingFinished.evictAbove(0)
}

// acceptTCP runs until the endpoint or listener closes. While the CPU or the budget is
// overloaded, new connections wait in the listener's backlog.
func (e *Endpoint) acceptTCP(listener net.Listener) {
	waiting := newBacklog(listener, e.config.Meter)
	if waiting.meter != nil {
		defer wait.StartTask(e.ctx, func(ctx context.Context) { chargeHalfOpenRequests(ctx, waiting.listener, waiting.meter) })()
	}
	e.acceptFromBacklog(listener, waiting)
}

func (e *Endpoint) acceptFromBacklog(listener net.Listener, waiting *backlog) {
	accepts := rate.NewLimiter(acceptsPerSecond, e.config.Limits.PendingSockets)
	defer waiting.dropAll()
	for accepts.Wait(e.ctx) == nil && waiting.waitForSlot(e.ctx, e.inbound.replySlots) == nil {
		runtime.Gosched() // Established sessions run before the next handshake starts.
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if (err != nil || !e.startHandshake(socket, waiting)) && !e.inbound.freeDescriptor() {
			wait.Sleep(e.ctx, acceptRetryInterval)
		}
	}
}

// startHandshake takes ownership of socket, and reports whether the descriptor limit has allowed its handshake.
func (e *Endpoint) startHandshake(socket net.Conn, waiting *backlog) bool {
	hasClient := waiting.recordAccept(socket)
	stream := e.newTCPStream(socket.(host.TCPSocket))
	if !hasClient {
		stream.release()
		return true
	}
	if countLowerDescriptors(socket) >= e.inbound.firstReservedDescriptor {
		stream.release()
		_ = e.recordRefusal() // CheckCapacity returns it.
		return false
	}
	ctx, cancel := context.WithTimeout(e.ctx, handshakeTimeout)
	handshake := &inboundHandshake{
		limits: e.inbound, stream: stream, cancel: cancel,
		source: getSource(host.ConvertAddress(socket.RemoteAddr()).Addr()),
		reader: &handshakeReader{Conn: &stream.batcher, remainingBytes: maxHandshakeBytes},
	}
	if handshake.isUrgent = waiting.urgentAccepts != nil && waiting.urgentAccepts.Allow(); handshake.isUrgent {
		stream.markUrgentHandshake()
	}
	handshake.leavePool = e.inbound.awaitingHello.acquire(handshake.source, 1, handshake.closeSocket)
	e.tasks.Go(func() {
		conn, err := e.authenticateTCP(ctx, stream, func(ctx context.Context) error { return handshake.run(ctx, e.tlsConfig) })
		handshake.leavePool()
		cancel()
		if err == nil {
			conn.endpoint.dispatchInbound(conn)
		} else if header, ok := errors.AsType[recordHeaderError](err); ok {
			e.dialBacks.DeliverValue(header, struct{}{})
		}
	})
	return true
}

// inboundHandshake takes one socket through inboundLimits.
type inboundHandshake struct {
	limits    *inboundLimits
	source    netip.Prefix
	stream    *tcpStream
	reader    *handshakeReader
	cancel    context.CancelFunc
	leavePool func()
	// isUrgent skips the limits of replies, which all sources share.
	isUrgent bool
}

func (h *inboundHandshake) closeSocket() {
	h.cancel()
	h.stream.release()
}

func (h *inboundHandshake) run(ctx context.Context, config *tls.Config) error {
	defer context.AfterFunc(ctx, h.stream.release)()
	if err := h.reader.loadRecord(); err != nil {
		return err
	}
	if err := h.limits.sourceRates.WaitForTokens(ctx, h.source, 1); err != nil {
		return err
	}
	if h.isUrgent { // It stays in awaitingHello.
		h.reader.beforeLoad = func() {}
	} else {
		h.leavePool()
		if err := h.limits.replySlots.acquire(ctx); err != nil {
			return err
		}
		finishReply := sync.OnceFunc(func() {
			h.leavePool = h.limits.awaitingFinished.acquire(h.source, 1, h.closeSocket)
			h.limits.replySlots.release()
		})
		defer finishReply()
		if err := h.limits.replyRate.Wait(ctx); err != nil {
			return err
		}
		h.reader.beforeLoad = finishReply
	}
	defer h.reader.removeLimit()
	h.stream.Conn = tls.Server(h.reader, config)
	return h.stream.Handshake()
}
