package page

import (
	"context"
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
// maxCount. Refusing new ones would let silent sockets block the page. Those of KeepConnection go last.
type connectionLimit struct {
	maxCount int

	mutex sync.Mutex
	conns []net.Conn // in the order of their last change of state
	kept  sync.Map   // Its keys are the connections of KeepConnection.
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
		index := max(0, slices.IndexFunc(l.conns[:l.maxCount], func(other net.Conn) bool { _, isKept := l.kept.Load(other); return !isKept }))
		evicted = l.conns[index]
		l.conns = slices.Delete(l.conns, index, index+1)
	}
	return evicted
}

// keepConnectionKey is the context key of the function that KeepConnection calls.
type keepConnectionKey struct{}

// deriveContext is the server's ConnContext hook.
func (l *connectionLimit) deriveContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, keepConnectionKey{}, func() (release func()) {
		l.kept.Store(conn, nil)
		return func() { l.kept.Delete(conn) }
	})
}

// KeepConnection protects a long response from the limit of connections until release is called. The caller must have admitted the client.
func KeepConnection(request *http.Request) (release func()) {
	if keep, isLimited := request.Context().Value(keepConnectionKey{}).(func() func()); isLimited {
		return keep()
	}
	return func() {}
}
