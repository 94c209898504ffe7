package transport

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// A path can pass a handshake and then drop large packets, or all packets of one protocol. A connection
// has stalled if it timed out, or if the remote node did not answer its close, before it had
// carried data in both directions. The next connection then takes another form (journal/stalled-paths.md).

const (
	// provenBytes in each direction exceed what a socket buffers and a partner sends in advance.
	provenBytes = 128 << 10
	// stallLifetime bounds the cost of taking a dead node for a stalled path: 1% more headers, or QUIC's CPU time.
	stallLifetime = 10 * time.Minute
	// These numbers of TCP stalls in a row change the connections to all nodes. One counts from the start.
	smallSegmentStallCount = 2
	quicStallCount         = 6
	// From fallbackStallCount TCP stalls with one node on, each makes the next kind of path go first.
	fallbackStallCount = 2
)

// pathKind is how a connection reaches its remote node.
type pathKind uint8

// The kinds before pathQUIC are in the order of a dial's attempts.
const (
	pathDirect pathKind = iota
	pathPort443
	pathProxied
	pathProxiedPort443
	pathQUIC
)

func (k pathKind) isProxied() bool { return k == pathProxied || k == pathProxiedPort443 }

// remoteID names a member, or a server by its HOST:PORT.
type remoteID struct {
	member  identity.MemberID
	address string
}

// stall counts the latest stalls over TCP, or over QUIC, with one node. kind is that of the last.
type stall struct {
	kind     pathKind
	count    int
	lastTime time.Time
}

func (s stall) isCurrent() bool { return s.count > 0 && time.Since(s.lastTime) < stallLifetime }

// stallHistory is a member's record of stalled connections. The rate of its connections bounds its size.
type stallHistory struct {
	mutex    sync.Mutex
	byRemote map[remoteID]stall
	// lastTCPStall is the time of the latest of fullSizeCount stalls since a connection with full-size
	// segments has carried data, and of tcpCount since any TCP connection has.
	lastTCPStall            time.Time
	fullSizeCount, tcpCount int
	// lastFallback is the latest handshake with a server that needed another kind of path after a stall. A firewall
	// that resets connections leaves no stall with a member, so only this tells the dials to members.
	lastFallback stall
}

// reset forgets everything, as in another network.
func (h *stallHistory) reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.byRemote, h.lastTCPStall, h.fullSizeCount, h.tcpCount = map[remoteID]stall{}, time.Time{}, 1, 0
	h.lastFallback = stall{}
}

func (h *stallHistory) addStall(remote remoteID, kind pathKind) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.byRemote, func(_ remoteID, other stall) bool { return !other.isCurrent() })
	added := stall{kind, 1, time.Now()}
	if previous := h.byRemote[remote]; (previous.kind == pathQUIC) == (kind == pathQUIC) {
		added.count += previous.count
	}
	h.byRemote[remote] = added
	if kind == pathQUIC {
		h.tcpCount = 0
	} else {
		h.lastTCPStall, h.fullSizeCount, h.tcpCount = added.lastTime, h.fullSizeCount+1, h.tcpCount+1
	}
}

func (h *stallHistory) addHandshake(remote remoteID, kind pathKind) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if kind != pathDirect && h.byRemote[remote].isCurrent() {
		h.lastFallback = stall{kind, 1, time.Now()}
	}
}

func (h *stallHistory) addTCPProof(isFullSize bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tcpCount = 0
	if isFullSize {
		h.fullSizeCount = 0
	}
}

// pathChoice is the form of the next connection to one node.
type pathChoice struct {
	hasSmallSegments, prefersQUIC, prefersPort443 bool
	// firstKind is where the order of the attempts starts.
	firstKind pathKind
}

// choosePath takes the zero remoteID for a node that is not known yet.
func (h *stallHistory) choosePath(remote remoteID) (choice pathChoice) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.lastTCPStall) < stallLifetime {
		choice = pathChoice{hasSmallSegments: h.fullSizeCount >= smallSegmentStallCount, prefersQUIC: h.tcpCount >= quicStallCount}
	}
	if h.lastFallback.isCurrent() && !h.lastFallback.kind.isProxied() {
		choice.prefersPort443 = true
	} else if h.lastFallback.isCurrent() && remote.member != 0 { // A registration through the proxy would make the member restricted.
		choice.firstKind = pathProxied
	}
	if last := h.byRemote[remote]; last.isCurrent() {
		choice.hasSmallSegments, choice.prefersQUIC = true, last.kind != pathQUIC
		if last.kind != pathQUIC && last.count >= fallbackStallCount {
			choice.firstKind, choice.prefersPort443 = (last.kind+1)%pathQUIC, false
		}
	}
	return choice
}

// applySegmentSize returns the context for the TCP dials to remote.
func (e *Endpoint) applySegmentSize(ctx context.Context, remote remoteID) context.Context {
	e.updateListeners()
	// A redial can start before the linger of the last connection has shown its stall.
	isLingering := false
	if e.isMember() && remote.address != "" {
		for _, conn := range e.listConns() {
			isLingering = isLingering || (conn.IsClosed() && conn.path.getRemote(conn) == remote)
		}
	}
	if isLingering || e.stalls.choosePath(remote).hasSmallSegments {
		return host.WithSmallSegments(ctx)
	}
	return ctx
}

func (e *Endpoint) recordStall(remote remoteID, kind pathKind) {
	if e.isMember() {
		e.stalls.addStall(remote, kind)
		e.updateListeners()
	}
}

// updateListeners sets the segment size of the connections that other members dial.
func (e *Endpoint) updateListeners() {
	if !e.isMember() {
		return
	}
	isSmall := e.stalls.choosePath(remoteID{}).hasSmallSegments
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isSmall != e.listensWithSmallSegments {
		e.listensWithSmallSegments = isSmall
		setSmallSegments(e.listener, isSmall)
		setSmallSegments(e.port443, isSmall)
	}
}

// pathEvidence is what one connection has shown about its path.
type pathEvidence struct {
	kind pathKind
	// dial is nil unless this node has dialled.
	dial                  atomic.Pointer[dialRecord]
	isProven, hasTimedOut atomic.Bool
	// These count from the last proof.
	sentBytes, receivedBytes atomic.Int64
}

type dialRecord struct {
	remote     remoteID
	isFullSize bool
}

// recordDial takes the result of applySegmentSize. Only the side that dials knows the size that it announced.
func (p *pathEvidence) recordDial(ctx context.Context, remote remoteID) {
	p.dial.Store(&dialRecord{remote, !host.HasSmallSegments(ctx)})
}

func (p *pathEvidence) getRemote(conn *Conn) remoteID {
	if dial := p.dial.Load(); dial != nil {
		return dial.remote
	}
	return remoteID{member: conn.remote.Member}
}

func (c *Conn) countReceived(byteCount int) {
	p := &c.path
	if p.receivedBytes.Add(int64(byteCount)) < provenBytes || p.sentBytes.Load() < provenBytes {
		return
	}
	p.receivedBytes.Store(0)
	p.sentBytes.Store(0)
	p.isProven.Store(true)
	if dial := p.dial.Load(); p.kind != pathQUIC {
		c.endpoint.stalls.addTCPProof(dial != nil && dial.isFullSize)
	}
}

// recordError takes the error of a read or a write.
func (c *Conn) recordError(err error) {
	networkErr, ok := errors.AsType[net.Error](err)
	if !ok || errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	// A server resets a connection whose output stays unacknowledged.
	isEarlyReset := c.remote.Role != identity.RoleMember && c.path.receivedBytes.Load() < wire.BlockSize
	if networkErr.Timeout() || isEarlyReset {
		c.path.hasTimedOut.Store(true)
	}
}

// recordEnd takes the result of stream.drain.
func (c *Conn) recordEnd(drainErr error) {
	if !c.path.isProven.Load() && (c.path.hasTimedOut.Load() || errors.Is(drainErr, os.ErrDeadlineExceeded)) {
		c.endpoint.recordStall(c.path.getRemote(c), c.path.kind)
	}
}
