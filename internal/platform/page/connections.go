package page

import (
	"net"
	"net/http"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
)

const (
	// minConnectionCount covers the six connections that a browser opens to one server.
	minConnectionCount = 8
	maxConnectionCount = 128
	// serverCount is the number of HTTP servers of a member, which share one part of the descriptor limit.
	serverCount = 2
)

// connectionLimit closes an HTTP server's least recently used connection beyond
// maxCount. Refusing new ones would let silent sockets block the page.
type connectionLimit struct {
	maxCount int

	mutex sync.Mutex
	conns []net.Conn // in the order of their last change of state
}

func newConnectionLimit() *connectionLimit {
	return &connectionLimit{maxCount: max(disk.LimitOpenFiles(serverCount*maxConnectionCount)/serverCount, minConnectionCount)}
}

// recordState is the server's ConnState hook.
func (l *connectionLimit) recordState(conn net.Conn, state http.ConnState) {
	evicted := l.updateOrder(conn, state)
	if evicted != nil {
		evicted.Close()
	}
}

func (l *connectionLimit) updateOrder(conn net.Conn, state http.ConnState) (evicted net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conns = slices.DeleteFunc(l.conns, func(other net.Conn) bool { return other == conn })
	if state != http.StateClosed && state != http.StateHijacked {
		l.conns = append(l.conns, conn)
	}
	if len(l.conns) > l.maxCount {
		evicted, l.conns = l.conns[0], l.conns[1:]
	}
	return evicted
}
